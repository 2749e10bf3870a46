//go:build !linux

package cpuload

import (
	"errors"
	"time"
)

const isSupported = false

// SetTimerSlack does nothing on this operating system.
func SetTimerSlack() {}

func readCPUTime() time.Duration { return 0 }

func sleepWithProcessor(time.Duration) {}

type pollTrigger struct{}

func newPollTrigger() (*pollTrigger, error) { return nil, errors.ErrUnsupported }

func (*pollTrigger) pollNetwork() error { return errors.ErrUnsupported }

func (*pollTrigger) close() {}
