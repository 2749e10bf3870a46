//go:build !linux

package sched

import "time"

// BootNow implements Runtime with the wall clock, which counts suspensions but can be set back.
func (System) BootNow() time.Time { return time.Now().Round(0) }
