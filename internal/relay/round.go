package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// slice is how many viewers are handed new video at a time.
const slice = 32

// round hands a camera's new video to its viewers, a slice at a time. For a crowd
// that takes most of the time between two frames, and whatever falls due meanwhile,
// such as a probe's next packet, must not wait for the last of them.
type round struct {
	layers media.LayerSet // that have grown
	left   int            // watchers that have yet to see that
	next   int            // those below this place come first
}

// begin has all of so many watchers visited, going on from where the last round has got to.
func (r *round) begin(layers media.LayerSet, watchers int) {
	if r.left == 0 {
		*r = round{}
	}
	r.layers, r.left = r.layers|layers, watchers
}

// take returns the next slice.
func (r *round) take(watchers []*watcher) []*watcher {
	if r.next == 0 || r.next > len(watchers) {
		r.next = len(watchers)
	}
	n := min(slice, r.left, r.next)
	r.next, r.left = r.next-n, min(r.left, len(watchers))-n
	return watchers[r.next:][:n]
}

// serve wakes the next slice's watchers who are sending a layer that has grown. They
// are taken from the end, because one that closes is replaced by the last.
func (o *outlet) serve(now units.Instant) {
	if o.round.left == 0 {
		return
	}
	watchers, grown := o.round.take(o.watchers), o.round.layers
	for _, w := range watchers {
		prefetch.Of(w)
	}
	shell, _ := o.r.shell.(session.Prefetcher)
	for _, w := range watchers {
		if w.demand.Layers&grown == 0 {
			continue
		}
		if shell != nil {
			shell.Prefetch(w.id)
		}
		w.feed.Prefetch()
	}
	for _, w := range slices.Backward(watchers) {
		if w.demand.Layers&grown != 0 {
			w.run(now)
		}
	}
}
