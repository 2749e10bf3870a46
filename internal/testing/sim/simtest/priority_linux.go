package simtest

import (
	"os"
	"strconv"
	"syscall"
)

// niceness gives a thread 1/28 of the weight of a normal one.
const niceness = 15

// lowerPriority sets the niceness of each thread, because Linux has none for a process. Later threads inherit it.
func lowerPriority() error {
	// The second pass finds the threads that the runtime has started during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			// This fails only if the thread has ended, or already has a lower priority.
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, threadID, niceness)
		}
	}
	return nil
}
