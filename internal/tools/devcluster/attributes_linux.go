package devcluster

import "syscall"

// MakeChildAttributes makes the kernel end the child if this process is killed.
func MakeChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
