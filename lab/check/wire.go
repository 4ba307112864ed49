package check

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/record"
)

const (
	// silence is the gap between packets that ends a stint or a hop.
	silence = 200 * time.Millisecond
	// oneWrite is how far apart the packets of one system call may be seen.
	oneWrite = time.Millisecond
	// maxStaleWrites bounds the writes that wait to hear of a pause that excuses them.
	maxStaleWrites = 1024
)

// wire is what relays sent to one viewer.
type wire struct {
	stints []stint
	asks   []hop  // the times in which a delayed viewer asked a relay, from, for video
	latest source // of the last packet
	stale  staleWrites
	bytes  Bytes
	newest uint8
	stamps [64]uint32    // of the recent frames; apart from them, since each new frame looks through all
	recent [64]sentFrame // a ring
}

// stint is a time in which one session sent without a silence.
type stint struct {
	source
	first, last time.Duration
}

// sentFrame is what has been spent on one frame.
type sentFrame struct {
	camera   *camera
	source   source // that sent it last
	shown    bool
	captured time.Duration
	spent    units.Bytes
}

func (w *wire) send(e *record.Send, c *camera, oldest time.Duration) {
	from := source{e.Relay, e.Session}
	i := len(w.stints) - 1
	for i >= 0 && w.stints[i].source != from {
		i--
	}
	previous := -forever
	if i >= 0 {
		previous = w.stints[i].last
	}
	if e.At-previous > silence {
		w.stints = append(w.stints, stint{from, e.At, e.At})
	} else {
		w.stints[i].last = e.At
	}
	w.latest = from
	switch e.Kind {
	case record.Sealed:
		w.bytes.Sealed += e.Size
		return
	case record.Resent:
		w.bytes.Repair += e.Size
		return
	case record.Padding:
		w.bytes.Padding += e.Size
		return
	case record.Repair:
		w.bytes.Repair += e.Size
	default:
		w.bytes.Video += e.Size
	}
	f := w.frame(c, e.Stamp)
	if f == nil {
		w.newest = (w.newest + 1) % uint8(len(w.recent))
		f = &w.recent[w.newest]
		w.retire(f)
		w.stamps[w.newest], *f = e.Stamp, sentFrame{camera: c, captured: c.find(e.Stamp).at}
	}
	f.spent, f.source = f.spent+e.Size, from
	w.stale.sent(e.At, previous, f.captured, oldest, e.Relay, record.NoRelay)
}

func (w *wire) frame(c *camera, stamp uint32) *sentFrame {
	for back := range uint8(len(w.recent)) {
		if i := (w.newest - back) % uint8(len(w.recent)); w.stamps[i] == stamp && w.recent[i].camera == c {
			return &w.recent[i]
		}
	}
	return nil
}

func (w *wire) shown(c *camera, stamp uint32) {
	if f := w.frame(c, stamp); f != nil {
		f.shown = true
	}
}

func (w *wire) retire(f *sentFrame) {
	if !f.shown {
		w.bytes.Late += f.spent
	}
}

// close retires the frames whose deadline had passed by end.
func (w *wire) close(end time.Duration) {
	for i := range w.recent {
		if w.recent[i].captured+deadline < end {
			w.retire(&w.recent[i])
		}
	}
}

// staleWrites finds the writes in which a relay sent a frame past its deadline.
type staleWrites struct {
	packets int64 // all that were looked at
	writes  []staleWrite
	further int64 // beyond maxStaleWrites, and excused by nothing
}

type staleWrite struct {
	at, previous time.Duration // of this write, and of the packet before it
	age          time.Duration
	relay, to    int
}

func (s *staleWrites) sent(at, previous, captured, oldest time.Duration, relay, to int) {
	s.packets++
	if at-captured < oldest {
		return
	}
	for i := len(s.writes) - 1; i >= 0 && at-s.writes[i].at <= oneWrite; i-- {
		if s.writes[i].relay == relay && s.writes[i].to == to {
			return
		}
	}
	if len(s.writes) == maxStaleWrites {
		s.further++
		return
	}
	s.writes = append(s.writes, staleWrite{at, previous, at - captured, relay, to})
}

// judge holds the wire's half of fresh, under each reading.
func (s *staleWrites) judge(found *findings, tally *Tally, faults *faults) {
	// The promise sets no time on this write. This is enough for a process to
	// be scheduled, and too little for it to have begun on new work.
	const waking = 100 * time.Millisecond
	tally.Checked += s.packets
	tally.Violations += s.further
	for r, excusing := range [readings][]record.Action{original: {record.Pause, record.Stall}, stricter: {record.Pause}} {
		fresh := &found[r][Fresh]
		for _, w := range s.writes {
			woke := faults.woke(w.relay, w.at, excusing...)
			switch {
			case w.previous < woke && w.at-woke <= waking:
			case w.age > memory:
				fresh.fail(w.at, "relay %d sent a frame that was not captured lately", w.relay)
			default:
				fresh.fail(w.at, "relay %d sent a frame that was already %s old", w.relay, brief(w.age))
			}
		}
	}
}
