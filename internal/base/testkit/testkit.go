// Package testkit is what the tests of several packages share.
package testkit

import (
	"testing"
	"time"
)

// Must returns the value, for a step of set-up that has no reason to fail.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Poll is how a test waits on the real clock.
type Poll struct{ Every, Patience time.Duration }

// Until returns once holds is true, and fails the test when patience runs out.
func (p Poll) Until(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for tick, limit := time.Tick(p.Every), time.After(p.Patience); !holds(); {
		select {
		case <-tick:
		case <-limit:
			t.Fatalf("never happened: %s", what)
		}
	}
}
