package devcluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

func openLockFile(path string, acquire func(descriptor uintptr) error) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := acquire(file.Fd()); err != nil {
		return nil, errors.Join(fmt.Errorf("lock path=%q: %w", path, err), file.Close())
	}
	return file, nil
}

func acquireExclusiveLock(path string) (*os.File, error) {
	return openLockFile(path, func(descriptor uintptr) error {
		return syscall.Flock(int(descriptor), syscall.LOCK_EX|syscall.LOCK_NB)
	})
}

// AcquireProcessLock holds a shared lock on path until the file is closed or the process exits. The kernel
// names the holder of a lock, so Cluster.Stop finds a process that a script has restarted, and never
// signals a reused process ID.
func AcquireProcessLock(path string) (*os.File, error) {
	return openLockFile(path, func(descriptor uintptr) error {
		return syscall.FcntlFlock(descriptor, syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK})
	})
}

// stopLockHolders ends every process that has called AcquireProcessLock(path).
func stopLockHolders(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var signaledPID int
	for start := time.Now(); time.Since(start) < 2*stopTimeout; time.Sleep(10 * time.Millisecond) {
		lock := syscall.Flock_t{Type: syscall.F_WRLCK}
		// The ID is not positive if the holder is in another PID namespace.
		if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK || lock.Pid <= 0 {
			return err
		}
		// The next iteration shows whether a signal had its effect.
		if pid := int(lock.Pid); time.Since(start) > stopTimeout {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		} else if pid != signaledPID {
			signaledPID = pid
			_ = syscall.Kill(pid, syscall.SIGTERM)
			_ = syscall.Kill(pid, syscall.SIGCONT)
		}
	}
	return fmt.Errorf("pid=%d still holds path=%q after SIGKILL", signaledPID, path)
}
