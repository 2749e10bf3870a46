package cli

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

func setSlack() {
	slack, _ := time.ParseDuration(os.Getenv("X_SLACK"))
	if slack == 0 {
		return
	}
	if _, _, e := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0); e != 0 {
		panic(e)
	}
	if os.Getenv("X_ALL") != "" {
		return
	}
	var locked sync.WaitGroup
	locked.Add(16)
	for range 16 {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, 50000, 0)
			locked.Done()
			locked.Wait()
		}()
	}
	locked.Wait()
}
