package blob

import (
	"time"

	"ringstore/internal/base/sched"
)

// pipeline runs tasks concurrently and returns their results in the order of their starts.
type pipeline[Result any] struct {
	runtime sched.Runtime
	pending []*sched.Queue[Result]
}

func (p *pipeline[Result]) startTask(task func() Result) {
	queue := sched.NewQueue[Result](p.runtime)
	p.pending = append(p.pending, queue)
	p.runtime.Go(func() { queue.Push(task()) })
}

// drainTo passes the oldest results to consume until at most pendingCount tasks remain.
func (p *pipeline[Result]) drainTo(pendingCount int, consume func(Result) error) error {
	for len(p.pending) > pendingCount {
		result, _ := p.pending[0].Pop(time.Time{})
		p.pending = p.pending[1:]
		if err := consume(result); err != nil {
			return err
		}
	}
	return nil
}
