package trace

import (
	"context"
	"runtime/pprof"
	"sync"
	"unsafe"

	"ringstore/internal/base/sched"
)

// The layers below the gateway take no context, so a goroutine finds its Timeline by the address of its profiler labels.
// The goroutines that it starts inherit those. The runtime keeps both accessors for other modules: go.dev/issue/67401.

//go:linkname getLabels runtime/pprof.runtime_getProfLabel
func getLabels() unsafe.Pointer

//go:linkname setLabels runtime/pprof.runtime_setProfLabel
func setLabels(labels unsafe.Pointer)

// timelinesByLabels maps an unsafe.Pointer to the *Timeline of a request in progress.
var timelinesByLabels sync.Map

func (t *Timeline) attachGoroutine() {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("traced", "s3")))
	t.labels = getLabels()
	timelinesByLabels.Store(t.labels, t)
}

func (t *Timeline) detachGoroutine() {
	timelinesByLabels.Delete(t.labels)
	setLabels(nil)
}

// findTimeline returns that of the calling goroutine, or nil.
func findTimeline() *Timeline {
	labels := getLabels()
	if labels == nil {
		return nil
	}
	value, _ := timelinesByLabels.Load(labels)
	timeline, _ := value.(*Timeline)
	return timeline
}

// runDetached keeps the goroutines that task starts from belonging to the caller's request.
func runDetached(task func()) { runWithLabels(nil, task) }

func runWithLabels(labels unsafe.Pointer, task func()) {
	defer setLabels(getLabels())
	setLabels(labels)
	task()
}

// WrapRuntime returns runtime, except that a task belongs to the request that has started it although it runs on a reused goroutine.
func (r *Recorder) WrapRuntime(runtime sched.Runtime) sched.Runtime {
	return &tracedRuntime{runtime, r}
}

type tracedRuntime struct {
	sched.Runtime
	recorder *Recorder
}

func (t *tracedRuntime) Go(task func()) {
	if !t.recorder.isActive.Load() || findTimeline() == nil {
		t.Runtime.Go(task)
		return
	}
	labels := getLabels()
	runDetached(func() { t.Runtime.Go(func() { runWithLabels(labels, task) }) })
}
