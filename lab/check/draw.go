package check

import (
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

// clearing is how long after a hop the screen may go on with the camera before.
// The request takes a moment to reach the page, and the page the screen.
const clearing = 100 * time.Millisecond

// draw judges a picture on a browser's screen. The frames that the browser
// decoded and never showed leave no event. But a picture is intact only if
// none is missing before it, so they are taken as delivered along with it.
func (v *viewer) draw(e record.Draw, cameras []*camera) {
	decodable, fresh := &v.tallies[Decodable], &v.tallies[Fresh]
	decodable.Checked++
	current := len(v.watches) - 1
	if current < 0 || e.At > v.watches[current].To {
		decodable.fail(e.At, "drew a picture while it was not watching")
		return
	}
	camera, last := v.watches[current].camera, v.lastRun()
	switch {
	case !e.Intact:
		decodable.fail(e.At, "drew a damaged picture")
		return
	case cameras[e.Camera] == camera:
	case e.At-v.watches[current].From <= clearing && v.watches[max(0, current-1)].camera == cameras[e.Camera] && (last == nil || last.watch < current):
		return
	default:
		decodable.fail(e.At, "drew a picture of %s, having asked for %s", cameras[e.Camera].Name, camera.Name)
		return
	}
	var had uint32 // the number of the frame on the screen, if it is of this stream
	if last != nil && last.watch == current && last.layer == e.Layer {
		had = last.last.number
	}
	decoded := camera.decodedFor(e.Stamp, e.Layer, had)
	if len(decoded) == 0 {
		decodable.fail(e.At, "drew a picture stamped %d, which is no frame that %s captured lately", e.Stamp, camera.Name)
		return
	}
	first, drawn := decoded[0], decoded[len(decoded)-1]
	if drawn.layers[e.Layer].number == had {
		return // the same picture again, which thaws nothing
	}
	if last != nil && first.at <= last.last.captured {
		decodable.fail(e.At, "went back to a frame captured %s before the one that it had last", brief(last.last.captured-first.at))
	}
	age := e.At - drawn.at
	if fresh.Checked++; age > v.oldest() {
		// It may have reached the decoder in time, which was once all that was asked.
		late := Violation{At: e.At.Seconds(), Saw: "drew a frame that was " + brief(age) + " old", Stricter: true}
		if fresh.Stricter++; len(fresh.Examples) < examplesPerClient {
			fresh.Examples = append(fresh.Examples, late)
		}
	}
	v.ages.add(age)
	v.plot.age(e.At, age)
	for _, c := range decoded {
		v.take(c.stamp, e.Layer, v.wire.sender(camera, c.stamp), frame{e.At, c.at, c.layers[e.Layer]})
	}
}

// decodedFor returns, oldest first, the captures that a decoder needs to show
// one: those since a keyframe, or since the frame of that layer that it had.
func (c *camera) decodedFor(stamp uint32, layer int, had uint32) (needed []capture) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for back := range c.captures {
		slot := c.captures[(c.newest-back+len(c.captures))%len(c.captures)]
		e := slot.layers[layer]
		if e.number == 0 || needed == nil && slot.stamp != stamp {
			continue
		}
		if needed = append([]capture{slot}, needed...); e.keyframe || had > 0 && e.number <= had+1 {
			break
		}
	}
	return needed
}

// sender returns the session that last sent part of a frame, which a screen
// cannot tell. If its packets were sealed, it is the session that last sent any.
func (w *wire) sender(c *camera, stamp uint32) source {
	if f := w.frame(c, stamp); f != nil {
		return f.source
	}
	return w.latest
}
