//go:build !linux

package devcluster

import "syscall"

func makeChildAttributes() *syscall.SysProcAttr { return nil }
