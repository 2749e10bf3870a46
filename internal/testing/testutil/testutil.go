// Package testutil holds the assertions that the tests of several packages share.
package testutil

import (
	"fmt"
	"testing"
	"time"
)

const maxPollInterval = 100 * time.Millisecond

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// MustSucceed returns value, and panics if err is not nil.
func MustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// SetTimeout ends the process if the test still runs after timeout. It is for a test whose calls block if the code is wrong.
func SetTimeout(t testing.TB, timeout time.Duration) {
	timer := time.AfterFunc(timeout, func() { panic(fmt.Sprintf("test=%s is blocked: timeout=%v", t.Name(), timeout)) })
	t.Cleanup(func() { timer.Stop() })
}

// WaitUntil polls isDone on the real clock, and ends the test if timeout passes first.
func WaitUntil(t testing.TB, timeout time.Duration, description string, isDone func() bool) {
	t.Helper()
	for start := time.Now(); !isDone(); time.Sleep(min(time.Millisecond+time.Since(start)/20, maxPollInterval)) {
		if time.Since(start) > timeout {
			t.Fatalf("timeout=%v while waiting until %s", timeout, description)
		}
	}
}
