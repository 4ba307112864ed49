package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// Diary tells one viewer's story as text, for whoever must find out why a
// promise broke. It is a record.Sink, and its Observe is for Options.
type Diary struct {
	scenario *scenario.Scenario
	viewer   int
	cameras  map[int]bool // those that the viewer will watch

	mu       sync.Mutex
	captures map[uint32]record.Capture // by digest
	ticks    []tick
	notes    []note
	last     record.Delivery
	layer    int
}

// tick is what happened in one observeEvery.
type tick struct {
	sent          [record.Padding + 1]units.Bytes
	frames        int
	lost, dropped int // packets of its own or its cameras': at random, and otherwise
	oldest        time.Duration
	opinion       string // of a relay, at its end
}

type note struct {
	at   time.Duration
	text string
}

// NewDiary returns the diary of the viewer of that name.
func NewDiary(s *scenario.Scenario, name string) (*Diary, error) {
	i := slices.IndexFunc(s.Viewers, func(v scenario.Viewer) bool { return v.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("%s has no viewer %q; write a group's name and a number from 0, as in office-0", s.Name, name)
	}
	d := &Diary{
		scenario: s, viewer: i, cameras: map[int]bool{}, captures: map[uint32]record.Capture{},
		ticks: make([]tick, s.Duration/observeEvery+2), layer: -1,
	}
	for _, w := range s.Viewers[i].Watches {
		d.cameras[w.Camera] = true
	}
	for _, r := range s.Viewers[i].Rebinds {
		d.note(r.At, "its address changes to %v", r.Address)
	}
	d.describe(&s.Viewers[i].Client)
	for c := range d.cameras {
		d.describe(&s.Cameras[c].Client)
	}
	return d, nil
}

func (d *Diary) describe(c *scenario.Client) {
	for _, i := range c.Path {
		link := &d.scenario.Links[i]
		spec, name := &link.Spec, c.Name+"'s link "+link.Name
		d.note(0, "%s: %v, one way %v, queue %v", name, spec.StartingCapacity(),
			spec.Delay.Round(time.Millisecond), spec.Queue.Size.Round(time.Millisecond))
		for _, step := range spec.Steps {
			d.note(step.At, "%s goes to %v", name, step.Capacity)
		}
		for _, outage := range spec.Outages {
			d.note(outage.At, "%s is out for %v", name, outage.For)
		}
	}
}

func (d *Diary) note(at time.Duration, format string, args ...any) {
	d.notes = append(d.notes, note{at, "* " + fmt.Sprintf(format, args...)})
}

// write calls f with the tick in which at falls, if the event is of interest.
func (d *Diary) write(wanted bool, at time.Duration, f func(*tick)) {
	if wanted {
		d.mu.Lock()
		defer d.mu.Unlock()
		f(&d.ticks[min(int((at+observeEvery-1)/observeEvery), len(d.ticks)-1)])
	}
}

// Capture implements record.Sink.
func (d *Diary) Capture(e record.Capture) {
	d.write(d.cameras[e.Camera], e.At, func(*tick) { d.captures[e.Digest] = e })
}

// Carry implements record.Sink.
func (d *Diary) Carry(record.Carry) {}

// Status implements record.Sink. Observe is told more.
func (d *Diary) Status(record.Status) {}

// Draw implements record.Sink. No simulated viewer has a screen.
func (d *Diary) Draw(record.Draw) {}

// Send implements record.Sink.
func (d *Diary) Send(e record.Send) {
	if e.Kind == record.Resent {
		e.Kind = record.Repair
	}
	d.write(e.Viewer == d.viewer && e.Kind != record.Ask, e.At, func(t *tick) { t.sent[e.Kind] += e.Size })
}

// Drop implements record.Sink.
func (d *Diary) Drop(e record.Drop) {
	d.write(e.Viewer == d.viewer || d.cameras[e.Camera], e.At, func(t *tick) {
		if e.Random {
			t.lost++
		} else {
			t.dropped++
		}
	})
}

// Watch implements record.Sink.
func (d *Diary) Watch(e record.Watch) {
	d.write(e.Viewer == d.viewer && e.Camera != record.NoCamera, e.At, func(*tick) {
		d.note(e.At, "asks for %s", d.scenario.Cameras[e.Camera].Name)
		d.last, d.layer = record.Delivery{At: e.At}, -1
	})
}

// Fault implements record.Sink.
func (d *Diary) Fault(e record.Fault) {
	d.write(true, e.At, func(*tick) {
		d.note(e.At, "%s of relay %d %s", e.Do, e.Relay, map[bool]string{false: "begins", true: "ends"}[e.Over])
	})
}

// Deliver implements record.Sink.
func (d *Diary) Deliver(e record.Delivery) {
	d.write(e.Viewer == d.viewer, e.At, func(t *tick) {
		const freeze = 200 * time.Millisecond
		frame := d.captures[e.Digest]
		age := e.At - frame.At
		t.frames, t.oldest = t.frames+1, max(t.oldest, age)
		if gap := e.At - d.last.At; gap > freeze {
			d.note(e.At, "FROZEN for %v", gap.Round(time.Millisecond))
		}
		if frame.Layer != d.layer || e.Relay != d.last.Relay {
			d.note(e.At, "LAYER %d from relay %d", frame.Layer, e.Relay)
		}
		if frame.Keyframe {
			d.note(e.At, "keyframe of %d bytes, %v old", e.Size, age.Round(time.Millisecond))
		}
		d.last, d.layer = e, frame.Layer
	})
}

// Observe takes a relay's view of a viewer.
func (d *Diary) Observe(at time.Duration, viewer, relay int, s relays.ViewerState) {
	d.write(viewer == d.viewer, at, func(t *tick) {
		t.opinion = max(t.opinion, fmt.Sprintf(" | relay %d layer %d capacity %v target %v trend %.1f/%.1f queue %.0fms rtt %.0fms loss %.1f%%: %v",
			relay, s.Layer, s.Capacity, s.Target, s.TrendMs, s.ThresholdMs, s.QueueMs, s.RTTMs, 100*s.Loss, s.Why))
	})
}

// Print writes the diary in order of time. Lines with a star are events; the
// others sum up the quarter second before: video, repair and padding sent, and
// packets lost at random and to queues or outages.
func (d *Diary) Print(w io.Writer) {
	lines := slices.Clone(d.notes)
	for i, t := range d.ticks {
		if t != (tick{}) {
			kbps := func(kind record.Kind) units.Bitrate { return t.sent[kind].Over(observeEvery) / units.Kbps }
			lines = append(lines, note{time.Duration(i) * observeEvery, fmt.Sprintf("sent %4d+%dr+%dp kbps, lost %d+%dq, got %d frames, oldest %3dms%s",
				kbps(record.Video), kbps(record.Repair), kbps(record.Padding), t.lost, t.dropped, t.frames, t.oldest.Milliseconds(), t.opinion)})
		}
	}
	slices.SortFunc(lines, func(a, b note) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.text, b.text)) })
	for _, line := range lines {
		fmt.Fprintf(w, "%8.3f %s\n", line.at.Seconds(), line.text)
	}
}
