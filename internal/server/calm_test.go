package server_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/feed"
	"github.com/steadycast/steadycast/internal/overview"
	"github.com/steadycast/steadycast/internal/testkit"
)

// A relay that is kept from its core has no room, so viewers are sent elsewhere, and its camera may leave it.
// All that is right. So where a test names the relay that must serve, it has a witness of the host.

// witness returns a way to ask whether the host has since stood still for as long as a relay would notice.
func (f *firm) witness() (starved func() bool) {
	const every = 5 * time.Millisecond
	var stalled atomic.Bool
	last := time.Now()
	repeat(f.T, every, func(now time.Time) {
		if now.Sub(last) >= every+feed.Late {
			stalled.Store(true)
		}
		last = now
	})
	return stalled.Load
}

// holds requires a check to pass at once, unless the host has been starved. It must then pass as a whole on some later try.
func (f *firm) holds(starved func() bool, check func() []error) {
	f.Helper()
	err := errors.Join(check()...)
	for end := time.Now().Add(patience / 2); err != nil && starved() && time.Now().Before(end); err = errors.Join(check()...) {
		time.Sleep(time.Second)
	}
	if err == nil {
		return
	}
	if starved() && slices.ContainsFunc(f.overview(f.relays[0]).Relays, func(r overview.Relay) bool { return r.Room <= 0 }) {
		testkit.Unjudged(f.T, err)
	}
	f.Error(err)
}
