package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

const (
	initialWindow = 10 // segments, by RFC 6928
	// warmFor is how long a Proof keeps a connection warm: until its viewer has waited out a lease.
	warmFor = 1200 * time.Millisecond
	// A viewer's word is taken up to these, so that it can ask for no more packets than video would take.
	mostPackets, longestRTTMs = 500, 500
	// A feed bears a wait of shortestWarmup as it would any small queue. Fillers would only
	// risk a loss, which halves the window.
	shortestWarmup = 50 * time.Millisecond
	// longestWarmup leaves a failover time for the rest of its 3 s.
	longestWarmup = time.Second
)

// warmup opens the congestion window of a standby's TCP connection before its video begins.
//
// A connection that has carried only Pongs may send ten segments a round trip. Video that
// starts on it waits for slow start, comes late, and makes the link look full. But the
// window counts segments and not bytes. So the standby sends as many packets a second as the
// viewer has been getting, and empty ones: a tenth of the video's bytes, which fits beside it.
//
// It goes by the clock and not by the kernel's count, since the window may be a proxy's.
type warmup struct {
	gap          time.Duration // between fillers
	opens, until units.Instant // when the window should be open, and how long to keep it so
	next         units.Instant
}

// expect begins or prolongs it. A viewer sends its standby a Proof when it may soon need it.
func (u *warmup) expect(now units.Instant, p control.Proof) {
	if now >= u.until {
		if p.PacketRate <= 0 {
			return
		}
		gap := time.Second / time.Duration(min(p.PacketRate, mostPackets))
		takes := slowStart(gap, time.Duration(min(max(p.RTTMs, 0), longestRTTMs))*time.Millisecond)
		if takes <= shortestWarmup {
			return
		}
		*u = warmup{gap: gap, opens: now.Add(min(takes, longestWarmup)), next: now}
	}
	u.until = now.Add(warmFor)
}

// slowStart returns how long a new window takes to hold a round trip of packets that are gap apart.
func slowStart(gap, roundTrip time.Duration) (takes time.Duration) {
	for holds := initialWindow * gap; holds < roundTrip; holds *= 2 {
		takes += roundTrip
	}
	return takes
}

// warm sends the filler that is due, and returns when more will be.
func (w *watcher) warm(now units.Instant) units.Instant {
	u := &w.warmup
	if now >= u.until || w.retired || w.feed != nil && w.feed.Begun() {
		return units.Never
	}
	if now >= u.next {
		u.next = max(u.next.Add(u.gap), now.Add(u.gap/2)) // two at once would share a segment
		w.r.send(w.id, control.KindFiller, control.Query{})
	}
	return u.next
}
