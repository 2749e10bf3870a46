//go:build !linux

package cpuload

import "errors"

// SetTimerSlack does nothing on this operating system.
func SetTimerSlack() {}

func readSystemTimes() (cpuTimes, error) { return cpuTimes{}, errors.ErrUnsupported }
