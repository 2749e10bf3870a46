//go:build !linux

package devcluster

import "syscall"

// MakeChildAttributes returns nil: only Linux can end a child with its parent.
func MakeChildAttributes() *syscall.SysProcAttr { return nil }
