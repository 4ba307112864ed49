package ingest

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A plain WHIP sender answers no Ping, but most repeat a packet when asked,
	// and that takes a round trip too.
	echoEvery  = time.Second
	mostEchoes = 16 // awaited at once
	rttMemory  = 5 * time.Second
	// leastTrip is the least that is counted before a sender has repeated anything.
	leastTrip = 50 * time.Millisecond
	// ffmpeg reads one packet for each frame that it sends. If those are always this far apart, an echo times that and not the link.
	slowFrames = 220 * time.Millisecond
)

// trip bounds the time that a foreign publisher's quickest packet took to get here.
type trip struct {
	handshake time.Duration // its round trip, or a quicker ICE check's, which stands in until there is an echo
	askedAt   units.Instant
	awaited   []echo

	// Round trips: the last, the least, and the least lately beyond a standing backlog, which is counted anyway.
	last, ever time.Duration
	lately     units.Least
	rtt        units.Least // as they came

	departures departures
}

type echo struct {
	of    *stream
	seq   uint16
	asked units.Instant
}

func (t *trip) ask(now units.Instant, st *stream, seq uint16) {
	t.askedAt, t.awaited = now, append(t.awaited[max(0, len(t.awaited)+1-mostEchoes):], echo{st, seq, now})
}

// abandon stops waiting for the echoes of a stream that its sender has paused. Chromium repeats nothing of a
// layer that is off, and may repeat its last packets unasked once it is on again. That would time the pause.
func (t *trip) abandon(st *stream) {
	t.awaited = slices.DeleteFunc(t.awaited, func(e echo) bool { return e.of == st })
}

// hear reports whether a packet is one that was asked for.
func (t *trip) hear(arrived units.Instant, st *stream, seq uint16, standing time.Duration) bool {
	i := slices.IndexFunc(t.awaited, func(e echo) bool { return e.of == st && e.seq == seq })
	if i < 0 {
		return false
	}
	rtt := arrived.Sub(t.awaited[i].asked)
	if b := &st.stranger.timebase; b.seen > 1 && !b.quick {
		rtt = min(rtt, max(t.handshake, leastTrip))
	} else if rtt > quiet && arrived.Sub(b.arrived) > quiet { // on a slow way, the frames that were sent before it would have come first
		t.abandon(st)
		return false
	}
	t.departures.sawEcho(arrived, t.awaited[i].asked)
	t.awaited = slices.Delete(t.awaited, 0, i+1)
	// A browser also repeats packets unasked, as padding. So it takes two in a row to show a short way.
	if !t.lately.Known() {
		t.last, t.ever = t.handshake, max(rtt, t.handshake)
	}
	borneOut := max(rtt, t.last)
	t.last, t.ever = rtt, min(t.ever, borneOut)
	t.lately.Add(arrived, borneOut-standing, rttMemory)
	t.rtt.Add(arrived, rtt, rttMemory)
	return true
}

func (t *trip) most() time.Duration {
	if !t.lately.Known() {
		return max(t.handshake, leastTrip)
	}
	lately := t.lately.Value()
	if unqueued, ok := t.departures.trip(); ok {
		lately = min(lately, unqueued)
	}
	return max(t.ever, lately)
}

// least returns the shortest round trip that has been borne out. No queue is part of it.
func (t *trip) least() time.Duration {
	if !t.lately.Known() {
		return t.handshake
	}
	return min(t.ever, t.handshake)
}
