package simulation

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
)

func TestFullBacklogDrainsWhileWritesContinue(t *testing.T) {
	const maxBacklog = 300
	for _, testCase := range []struct {
		name string
		// One call of the receiver takes callDelay, and up to 48 events are in calls.
		callDelay, writeInterval time.Duration
		drains                   bool
	}{
		{"receiver is faster", 2 * time.Second, time.Second, true},
		{"writes are faster", 6 * time.Second, 50 * time.Millisecond, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			s := eventScenario{scenario: newScenario(t, ring.Hot)}
			r := s.addReceiver("slow", "", maxBacklog)
			bucket := s.createBucket("notifying", s.makeNotificationDocuments())
			putKey := func(index int) {
				s.requireCode(s.putObject(catalog.MakeObjectKey(bucket, fmt.Sprint("key-", index)), 16, object.PutInput{}), "")
			}
			s.world.RunFor(3 * time.Second)
			r.isDown = true
			s.runTask(func() { sched.ForEach(s.Process, maxBacklog+10, 16, putKey) })
			s.world.RunFor(5 * time.Second)
			r.isDown, r.callDelay = false, testCase.callDelay
			s.runTask(func() {
				for index := range int(45 * time.Second / testCase.writeInterval) {
					putKey(maxBacklog + 10 + index)
					s.Sleep(testCase.writeInterval)
				}
			})
			if status := s.fetchQueueStatus(r); (status.EventCount < maxBacklog/2) != testCase.drains || r.duplicateCount > 0 {
				t.Errorf("status=%+v duplicate_count=%d, expected drains=%v and no repetition", status, r.duplicateCount, testCase.drains)
			}
			r.callDelay = 0
			s.runUntil(deliveryTimeout, func() error { return cmp.Or(r.checkGapsCoverMissingEvents(), s.checkQueuesAreErased()) })
		})
	}
}
