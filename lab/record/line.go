package record

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/scenario"
)

// event is one line of a record, parsed and waiting for its turn.
type event struct {
	at   time.Duration
	tell func(Sink)
}

// fields reads a line's fields in turn, and keeps the first thing wrong with them.
type fields struct {
	rest string
	err  error
}

func (f *fields) word() (word string) {
	word, f.rest, _ = strings.Cut(f.rest, " ")
	return word
}

func (f *fields) number(name string, least, most int64) int64 {
	word := f.word()
	n, err := strconv.ParseInt(word, 10, 64)
	if err != nil || n < least || n > most {
		if f.err == nil {
			f.err = fmt.Errorf("%s is %q; it must be a whole number from %d to %d", name, word, least, most)
		}
		return least
	}
	return n
}

func (f *fields) index(name string, least, count int) int {
	return int(f.number(name, int64(least), int64(count-1)))
}

func (f *fields) any(name string) int64     { return f.number(name, math.MinInt64, math.MaxInt64) }
func (f *fields) uint32(name string) uint32 { return uint32(f.number(name, 0, math.MaxUint32)) }
func (f *fields) flag(name string) bool     { return f.number(name, 0, 1) == 1 }
func (f *fields) size() units.Bytes         { return units.Bytes(f.uint32("size")) }
func (f *fields) kind() Kind                { return Kind(f.number("kind", int64(Video), int64(Ask))) }

func oneOf[T ~string](f *fields, name string, choices ...T) T {
	word := T(f.word())
	if !slices.Contains(choices, word) && f.err == nil {
		f.err = fmt.Errorf("%s is %q; it must be one of %q", name, word, choices)
	}
	return word
}

// parse reads one event, and makes sure that the scenario has all that it names.
func parse(line string, s *scenario.Scenario) (event, error) {
	const margin = time.Hour // for setting up before a run, and clearing up after
	f := &fields{rest: line}
	name := f.word()
	at := time.Duration(f.number("time", int64(-margin), int64(s.Duration+margin)))
	camera := func() int { return f.index("camera", 0, len(s.Cameras)) }
	viewer := func() int { return f.index("viewer", 0, len(s.Viewers)) }
	relay := func(least int) int { return f.index("relay", least, s.Relays) }
	var tell func(Sink)
	switch name {
	case "capture":
		c := camera()
		if f.err != nil {
			break
		}
		e := Capture{at, c, f.index("layer", 0, len(s.Cameras[c].Layers)), f.uint32("stamp"), f.flag("keyframe"), f.size(), f.uint32("digest")}
		tell = func(to Sink) { to.Capture(e) }
	case "carry":
		e := Carry{at, camera(), relay(NoRelay), relay(0), f.kind(), f.uint32("stamp"), f.size()}
		tell = func(to Sink) { to.Carry(e) }
	case "send":
		e := Send{at, viewer(), relay(0), uint64(f.any("session")), camera(), f.kind(), f.uint32("stamp"), f.size(), 0}
		if f.rest != "" {
			e.Connection = f.index("connection", 1, MaxConnections)
		}
		tell = func(to Sink) { to.Send(e) }
	case "drop":
		e := Drop{at, f.index("viewer", NoViewer, len(s.Viewers)), f.index("camera", NoCamera, len(s.Cameras)), relay(NoRelay), f.flag("random")}
		if (e.Viewer == NoViewer) == (e.Camera == NoCamera) && f.err == nil {
			f.err = errors.New("it must name a viewer or a camera, and have -1 for the other")
		}
		tell = func(to Sink) { to.Drop(e) }
	case "watch":
		e := Watch{at, viewer(), f.index("camera", NoCamera, len(s.Cameras))}
		tell = func(to Sink) { to.Watch(e) }
	case "deliver":
		e := Delivery{at, viewer(), relay(0), uint64(f.any("session")), f.uint32("stamp"), f.size(), f.uint32("digest")}
		tell = func(to Sink) { to.Deliver(e) }
	case "draw":
		e := Draw{at, viewer(), f.flag("intact"), camera(), f.index("layer", 0, media.MaxLayers), f.uint32("stamp")}
		tell = func(to Sink) { to.Draw(e) }
	case "status":
		e := Status{at, viewer(), units.Bitrate(f.any("capacity")), units.Bitrate(f.any("target")),
			time.Duration(f.any("trend")), time.Duration(f.any("threshold"))}
		tell = func(to Sink) { to.Status(e) }
	case "fault":
		e := Fault{At: at, Relay: relay(NoRelay), Over: f.flag("over"),
			Do:        oneOf(f, "action", Kill, Pause, Isolate, Stall, SlowFeedback, Degrade, Drain, ControlDown, Split),
			From:      oneOf(f, "side", All, Viewers, Cameras, Cluster),
			Direction: oneOf(f, "direction", Both, Inbound, Outbound)}
		if f.rest != "" && len(s.Zones) > 0 || e.Do == Split {
			e.Zone = oneOf(f, "zone", s.Places()...)
		}
		tell = func(to Sink) { to.Fault(e) }
	default:
		return event{}, fmt.Errorf("%.20q is no kind of event; see docs/reference/record.md", name)
	}
	if f.err == nil && f.rest != "" {
		f.err = fmt.Errorf("%.20q is left over", f.rest)
	}
	if f.err != nil {
		return event{}, fmt.Errorf("%s: %w", name, f.err)
	}
	return event{at, tell}, nil
}
