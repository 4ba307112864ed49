package check

import (
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// freezeLimit is the longest gap between frames that is never a freeze.
const freezeLimit = 200 * time.Millisecond

// viewer is all that is kept of one viewer. As events stream by it judges each
// frame alone, and boils the rest down to a few runs and stints. Promises that
// span time are judged from those at the end.
type viewer struct {
	*scenario.Viewer
	paths    []path
	behind   *link // that of its edge, if it has no relays
	backbone *netem.Spec

	mu          sync.Mutex
	watches     []watch
	runs        []run
	losses      Times // when a lost packet would excuse a freeze that began
	wire        wire
	connections connections
	ages        histogram
	payload     units.Bytes
	plot        plot
	tallies     tallies

	warmPayload units.Bytes // the part of payload that AllTime counts

	terms
	picture
	found findings
}

// watch is the time for which a viewer asked for one camera.
type watch struct {
	Span
	camera *camera
	routes []*route
	ways   Steps[way] // the best
}

// run is frames that were delivered one after the other, with none missing and
// no long gap, on one layer and from one session.
type run struct {
	watch       int
	layer       int
	source      source
	first, last frame
	drag        float64 // of the gaps between them, for smoothness
}

// source is one session with one relay.
type source struct {
	relay   int
	session uint64
}

type frame struct {
	delivered, captured time.Duration
	encoding
}

// request notes a join or a hop, or with no camera a leave.
func (v *viewer) request(at time.Duration, c *camera) {
	if n := len(v.watches); n > 0 {
		v.watches[n-1].To = min(v.watches[n-1].To, at)
	}
	if c != nil {
		v.watches = append(v.watches, watch{Span: Span{at, forever}, camera: c})
	}
}

// endWatches closes the last watch. A viewer of whom the record says nothing
// is held to the scenario, and so has waited all its time in vain.
func (v *viewer) endWatches(cameras []*camera) {
	if len(v.watches) == 0 {
		for _, w := range v.Watches {
			v.request(w.At, cameras[w.Camera])
		}
	}
	if n := len(v.watches); n > 0 {
		v.request(max(v.Leave, v.watches[n-1].From), nil)
	}
}

func (v *viewer) deliver(e record.Delivery) {
	decodable, fresh := &v.tallies[Decodable], &v.tallies[Fresh]
	decodable.Checked++
	current := len(v.watches) - 1
	if current < 0 || e.At > v.watches[current].To {
		decodable.fail(e.At, "was handed a frame while it was not watching")
		return
	}
	camera := v.watches[current].camera
	capture := camera.find(e.Stamp)
	layer := capture.layerOf(e.Size, e.Digest)
	if layer == NoPicture {
		decodable.fail(e.At, "was handed %d bytes stamped %d, which are no frame that %s captured lately", e.Size, e.Stamp, camera.Name)
		return
	}
	f := frame{e.At, capture.at, capture.layers[layer]}
	age := f.delivered - f.captured
	fresh.Checked++
	if age > v.oldest() {
		fresh.fail(e.At, "was handed a frame of layer %d that was %s old", layer, brief(age))
	}
	v.ages.add(age)
	v.plot.age(e.At, age)

	switch last := v.lastRun(); {
	case last != nil && f.captured <= last.last.captured:
		decodable.fail(e.At, "was handed a frame captured %s before the one that it had last", brief(last.last.captured-f.captured))
	case v.follows(layer, f) || f.keyframe:
	case last == nil || last.watch != current:
		decodable.fail(e.At, "began with a delta frame")
	default:
		decodable.fail(e.At, "was handed delta frame %d of layer %d after frame %d of layer %d", f.number, layer, last.last.number, last.layer)
	}
	v.take(e.Stamp, layer, source{e.Relay, e.Session}, f)
}

func (v *viewer) lastRun() *run {
	if len(v.runs) == 0 {
		return nil
	}
	return &v.runs[len(v.runs)-1]
}

// follows reports whether a frame of the camera being watched is the next after the last one delivered.
func (v *viewer) follows(layer int, f frame) bool {
	last := v.lastRun()
	return last != nil && v.watches[last.watch].camera == v.watches[len(v.watches)-1].camera && last.layer == layer && f.number == last.last.number+1
}

// take adds a frame of the camera being watched to the viewer's runs.
func (v *viewer) take(stamp uint32, layer int, from source, f frame) {
	current, last := len(v.watches)-1, v.lastRun()
	camera := v.watches[current].camera
	if v.payload += f.bytes(); f.delivered > v.watches[0].From+warmUp {
		v.warmPayload += f.bytes()
	}
	v.wire.shown(camera, stamp)
	if v.follows(layer, f) && last.watch == current && last.source == from && f.delivered-last.last.delivered <= freezeLimit {
		last.drag += camera.drag(f.delivered - last.last.delivered)
		last.last = f
	} else {
		v.runs = append(v.runs, run{watch: current, layer: layer, source: from, first: f, last: f})
	}
}

// watchAt returns the watch in force at t, or the nearest one.
func (v *viewer) watchAt(t time.Duration) *watch {
	i := len(v.watches) - 1
	for i > 0 && v.watches[i].From > t {
		i--
	}
	return &v.watches[i]
}

func (e encoding) bytes() units.Bytes { return units.Bytes(e.size) }
