package drill

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	// eventGap ends a run of frames or of packets. The checker calls the same a freeze, and a silence.
	eventGap = 200 * time.Millisecond
	// lateAge is the age from which a packet is listed.
	lateAge = 400 * time.Millisecond
	// framesKept is how many of a camera's frames can be found again: over 5 s of three layers.
	framesKept = 512
)

// events passes a run's record on, and writes what happened to each viewer as a few lines: see docs/reference/lab.md.
// A verdict says how many froze. These say who, when and on which relay, at a thousandth of the record's size.
type events struct {
	record.Sink
	scenario *scenario.Scenario
	cameras  []frames
	viewers  []viewing

	mu  sync.Mutex
	out io.Writer
}

// frames is a camera's newest, in a ring.
type frames struct {
	mu   sync.Mutex
	ring [framesKept]record.Capture
	next int
}

// viewing is what a viewer is getting now.
type viewing struct {
	mu      sync.Mutex
	camera  int
	picture spell
	sent    map[uint64]*spell // by session
	late    uint32            // the stamp of the frame that was last listed as late
}

// spell is a time without a gap, in which frames of one layer, or a session's packets, came from one relay.
type spell struct {
	first, last  time.Duration
	relay, layer int
}

func newEvents(out io.Writer, s *scenario.Scenario, to record.Sink) *events {
	e := &events{Sink: to, scenario: s, out: out, cameras: make([]frames, len(s.Cameras)), viewers: make([]viewing, len(s.Viewers))}
	for i := range e.viewers {
		e.viewers[i].sent = map[uint64]*spell{}
	}
	return e
}

// write adds a line. It does nothing without events.
func (e *events) write(what string, at time.Duration, client string, details ...any) {
	if e == nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	fmt.Fprintln(e.out, append([]any{what, at.Milliseconds(), client}, details...)...)
}

func (f *frames) find(matches func(*record.Capture) bool) (record.Capture, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := f.next - 1; i >= max(0, f.next-framesKept); i-- {
		if c := &f.ring[i%framesKept]; matches(c) {
			return *c, true
		}
	}
	return record.Capture{}, false
}

// Capture implements record.Sink.
func (e *events) Capture(c record.Capture) {
	e.Sink.Capture(c)
	f := &e.cameras[c.Camera]
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ring[f.next%framesKept] = c
	f.next++
}

// Watch implements record.Sink.
func (e *events) Watch(w record.Watch) {
	e.Sink.Watch(w)
	if w.Camera == record.NoCamera {
		return
	}
	v := &e.viewers[w.Viewer]
	v.mu.Lock()
	defer v.mu.Unlock()
	v.camera = w.Camera
	e.write("watch", w.At, e.scenario.Viewers[w.Viewer].Name, e.scenario.Cameras[w.Camera].Name)
}

// Deliver implements record.Sink.
func (e *events) Deliver(d record.Delivery) {
	e.Sink.Deliver(d)
	v := &e.viewers[d.Viewer]
	v.mu.Lock()
	defer v.mu.Unlock()
	frame, found := e.cameras[v.camera].find(func(c *record.Capture) bool { return c.Digest == d.Digest })
	if !found {
		return
	}
	if p := v.picture; p.last == 0 || d.At-p.last > eventGap || p.relay != d.Relay || p.layer != frame.Layer {
		e.endPicture(d.Viewer)
		v.picture = spell{first: d.At, relay: d.Relay, layer: frame.Layer}
	}
	v.picture.last = d.At
}

// Send implements record.Sink.
func (e *events) Send(s record.Send) {
	e.Sink.Send(s)
	if s.Kind == record.Ask {
		return
	}
	v := &e.viewers[s.Viewer]
	v.mu.Lock()
	defer v.mu.Unlock()
	sent := v.sent[s.Session]
	if sent == nil || s.At-sent.last > eventGap {
		e.endSent(s.Viewer, sent)
		sent = &spell{first: s.At, relay: s.Relay}
		v.sent[s.Session] = sent
	}
	sent.last = s.At
	if s.Kind != record.Video && s.Kind != record.Repair || s.Stamp == v.late {
		return
	}
	if frame, found := e.cameras[s.Camera].find(func(c *record.Capture) bool { return c.Stamp == s.Stamp }); found && s.At-frame.At >= lateAge {
		v.late = s.Stamp
		e.write("late", s.At, e.scenario.Viewers[s.Viewer].Name, s.Relay, s.Stamp, frame.At.Milliseconds())
	}
}

func (e *events) endPicture(viewer int) {
	if p := e.viewers[viewer].picture; p.last > 0 {
		e.write("picture", p.first, e.scenario.Viewers[viewer].Name, p.relay, p.last.Milliseconds(), p.layer)
	}
}

func (e *events) endSent(viewer int, s *spell) {
	if s != nil {
		e.write("sent", s.first, e.scenario.Viewers[viewer].Name, s.relay, s.last.Milliseconds())
	}
}

// finish writes the spells that have not ended.
func (e *events) finish() {
	for i := range e.viewers {
		v := &e.viewers[i]
		v.mu.Lock()
		e.endPicture(i)
		for _, s := range v.sent {
			e.endSent(i, s)
		}
		v.mu.Unlock()
	}
}
