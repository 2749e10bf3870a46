package devcluster

import "syscall"

// makeChildAttributes makes the kernel end the child if this process is killed.
func makeChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
