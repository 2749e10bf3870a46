package simtest

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestMain(m *testing.M) { RunDeterministicTests(m) }

func TestDeterministicTestsRunAtLowPriority(t *testing.T) {
	for _, thread := range testutil.MustSucceed(os.ReadDir("/proc/self/task")) {
		// The system call returns 20 minus the niceness.
		priority := testutil.MustSucceed(syscall.Getpriority(syscall.PRIO_PROCESS, testutil.MustSucceed(strconv.Atoi(thread.Name()))))
		if 20-priority < niceness {
			t.Errorf("thread_id=%s has niceness=%d, expected at least %d", thread.Name(), 20-priority, niceness)
		}
	}
}
