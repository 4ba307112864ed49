package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/agenda"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// outlet is a camera's viewers on one loop. On the camera's own they read its video as it is.
// On any other they read a copy, which shares the packets, and is sent anew whenever there are more.
type outlet struct {
	task     agenda.Task // of one that is remote; the camera's serves the other
	r        *Relay
	camera   *camera
	video    *media.Camera
	watchers []*watcher // those that have a feed
	audience int        // viewers' sessions, standbys too
	round    round
	delayed  bool // some viewer has asked for a delayed picture, if only once

	// A remote one's copy.
	serial         uint64
	behind         bool // its loop does not run, so copies would only pile up
	local, flowing bool
	readings       readings
	asked          units.Instant // the last question about the clock that it has passed on
}

// cameraCopy is a camera at one instant.
type cameraCopy struct {
	serial         uint64
	video          media.Camera
	local, flowing bool
}

func (o *outlet) remote() bool { return o.r != o.camera.r }

// watchersOf returns those of a camera's that have their feeds on this loop.
func (r *Relay) watchersOf(c *camera) []*watcher {
	if o := r.outlets[c]; o != nil {
		return o.watchers
	}
	return nil
}

// camerasHere returns the cameras that have an outlet on this loop, by name.
func (r *Relay) camerasHere() []*camera {
	return slices.SortedFunc(maps.Keys(r.outlets), func(a, b *camera) int { return cmp.Compare(a.name, b.name) })
}

// enter counts a viewer's session on a loop, and returns its outlet.
func (c *camera) enter(now units.Instant, r *Relay) *outlet {
	o := r.outlets[c]
	if o == nil {
		o = &outlet{r: r, camera: c, video: new(media.Camera), local: c.local(now), flowing: c.flowing(now)}
		o.task.Run = o.advance
		r.agenda.Bind(&o.task)
		c.remotes, r.outlets[c] = append(c.remotes, o), o
	}
	o.count(+1)
	return o
}

// leave undoes enter.
func (o *outlet) leave() {
	if o.count(-1); o.audience == 0 && o.remote() {
		o.r.agenda.End(&o.task)
		o.camera.remotes = without(o.camera.remotes, o)
		delete(o.r.outlets, o.camera)
	}
}

func (o *outlet) count(n int) {
	o.r.weight -= o.weight()
	o.audience += n
	o.camera.audience += n
	o.r.audience += n
	o.r.weight += o.weight()
}

// add takes a watcher that has got its feed.
func (o *outlet) add(w *watcher) {
	w.place, o.watchers = len(o.watchers), append(o.watchers, w)
}

func (o *outlet) remove(w *watcher) {
	last := o.watchers[len(o.watchers)-1]
	o.watchers[w.place], last.place = last, w.place
	if o.watchers = o.watchers[:len(o.watchers)-1]; o.round.left > 0 {
		o.round.begin(0, len(o.watchers)) // the last may have moved to a place that has been passed
	}
}

func (c *camera) copy(now units.Instant) *cameraCopy {
	c.lastCopy++
	return &cameraCopy{c.lastCopy, c.video.Share(now), c.local(now), c.flowing(now)}
}

// tellRemotes sends the camera to the other loops on which it is watched.
func (c *camera) tellRemotes(now units.Instant) {
	var latest *cameraCopy
	for _, o := range c.remotes {
		if len(o.watchers) == 0 || o.behind {
			continue
		} else if latest == nil {
			latest = c.copy(now)
		}
		sent := latest
		c.r.config.Post(o.r.index, func(now units.Instant) { o.take(now, sent) })
	}
}

// reviewRemotes brings them all up to date, so that none reads an older copy again. It needs Control.
func (c *camera) reviewRemotes(now units.Instant) {
	c.video.Reclaim()
	for _, o := range c.remotes {
		o.behind = now.Sub(o.r.lag.due) > media.Deadline
		if o.local, o.flowing = c.local(now), c.flowing(now); len(o.watchers) > 0 {
			o.refresh(now)
		}
	}
}

// refresh needs Control.
func (o *outlet) refresh(now units.Instant) {
	if o.remote() {
		o.take(now, o.camera.copy(now))
	}
}

// take adopts a copy, unless a later one has overtaken it, and wakes those for whom it has news.
func (o *outlet) take(now units.Instant, c *cameraCopy) {
	if c.serial < o.serial {
		return
	}
	var grown media.LayerSet
	for l := range c.video.Tracks {
		if c.video.Tracks[l].Head() != o.video.Tracks[l].Head() {
			grown = grown.With(media.Layer(l))
		}
	}
	o.readings.wanted = o.video.Readings.Wanted
	o.serial, *o.video, o.local, o.flowing = c.serial, c.video, c.local, c.flowing
	if o.video.Readings.Wanted = o.readings.wanted; o.readings.answered(o.video) {
		o.wakeReaders(now)
	}
	if grown != 0 {
		o.round.begin(grown, len(o.watchers))
		o.r.agenda.Set(&o.task, now)
	}
}

func (o *outlet) advance(now units.Instant) units.Instant {
	if c, wanted := o.camera, o.video.Readings.Wanted; wanted != o.asked {
		o.asked = wanted
		o.atHome(now, func(now units.Instant) {
			c.video.Readings.Wanted = max(c.video.Readings.Wanted, wanted)
			c.askThrough(now)
		})
	}
	if o.serve(now); o.round.left > 0 {
		return now
	}
	return units.Never
}

// askThrough is camera.askThrough, from any loop.
func (o *outlet) askThrough(now units.Instant) {
	if !o.remote() {
		o.camera.askThrough(now)
	} else if o.video.Readings.Wanted != o.asked {
		o.r.agenda.Set(&o.task, now) // once, for all who ask in this turn
	}
}

// atHome runs f on the camera's own loop.
func (o *outlet) atHome(now units.Instant, f func(now units.Instant)) {
	if o.remote() {
		o.r.config.Post(o.camera.r.index, f)
	} else {
		f(now)
	}
}

// isLocal and isFlowing are the camera's local and flowing, from any loop.
func (o *outlet) isLocal(now units.Instant) bool {
	return o.local || !o.remote() && o.camera.local(now)
}

func (o *outlet) isFlowing(now units.Instant) bool {
	return o.flowing || !o.remote() && o.camera.flowing(now)
}
