package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestAppendQueueFormsGroups(t *testing.T) {
	type arrival struct {
		runKey    string
		successor Successor
		priority  Priority
	}
	extent := func(runKey string) arrival { return arrival{runKey: runKey, successor: SuccessorExpected} }
	for name, testCase := range map[string]struct {
		arrivals []arrival
		expected string
	}{
		"blob without a run":           {[]arrival{{}}, "[0s:1]"},
		"repair":                       {[]arrival{{"a", SuccessorExpected, PriorityRepair}}, "[0s:1]"},
		"single part":                  {[]arrival{{runKey: "a"}}, "[0s:1]"},
		"stalled upload":               {[]arrival{extent("a"), extent("a")}, "[300ms:2]"},
		"short upload":                 {[]arrival{extent("a"), {runKey: "a", successor: SuccessorNone}}, "[0s:2]"},
		"whole and partial run":        {[]arrival{extent("a"), extent("a"), extent("a"), extent("a"), extent("a")}, "[0s:4 300ms:1]"},
		"partial run and another blob": {[]arrival{extent("a"), {}}, "[0s:1 300ms:1]"},
		"concurrent uploads":           {[]arrival{extent("a"), {runKey: "b"}, {runKey: "a"}}, "[0s:3]"},
		"full group":                   {make([]arrival, 17), "[0s:16 0s:1]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := &newDevice(newEnvironment(Options{Directory: "/disk", IndexDirectory: "/flash"})).appender.queue
			for _, next := range testCase.arrivals {
				put := &Operation{Key: []byte(next.runKey), Blob: PreparedBlob{RunKeyLength: 1, Successor: next.successor}}
				queue.addRequest(&appendRequest{operations: []*Operation{put}, byteCount: 1 << 20, priority: next.priority})
			}
			var groups []string
			for start := time.Now(); len(queue.requests) > 0; {
				requestCount := len(queue.waitForGroup(queue.requests[0]))
				groups = append(groups, fmt.Sprint(time.Since(start), ":", requestCount))
			}
			if fmt.Sprint(groups) != testCase.expected {
				t.Errorf("%s: times and sizes of groups=%v, expected %s", name, groups, testCase.expected)
			}
		})
	}
}

func TestAppendQueueHoldsRunThatGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &newDevice(newEnvironment(Options{Directory: "/disk", IndexDirectory: "/flash"})).appender.queue
		addExtent := func() *appendRequest {
			put := &Operation{Key: []byte("a"), Blob: PreparedBlob{RunKeyLength: 1, Successor: SuccessorExpected}}
			request := &appendRequest{operations: []*Operation{put}, byteCount: 1 << 20}
			queue.addRequest(request)
			return request
		}
		for index := range 3 {
			time.AfterFunc(time.Duration(index+1)*250*time.Millisecond, func() { addExtent() })
		}
		if requestCount := len(queue.waitForGroup(addExtent())); requestCount != 4 {
			t.Errorf("request_count=%d, expected the whole run of 4", requestCount)
		}
	})
}
