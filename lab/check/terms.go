package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// deadline is the greatest age at which a frame may be delivered.
	deadline = 400 * time.Millisecond
	// settling is how long nothing may change before a link is steady.
	settling = 30 * time.Second
	// pictureLimit is the longest wait for a picture that no relay fault explains.
	pictureLimit = 2 * time.Second
)

// terms is what the scenario asks of the system for one viewer. Nothing that
// the system did has a part in it.
type terms struct {
	watching  Times
	feasible  Times
	steady    Times
	counted   Times // feasible, less the moments after an upset
	impaired  Times // loss or cross traffic on either path
	harsh     Times // a trace or heavy loss on either path
	contested Times // cross traffic or a trace on either path
	falls     []time.Duration
	excused   [Causes]Times // not counted, by cause; they may overlap

	capacity Steps[units.Bitrate]
	target   Steps[int]
	// Each of these is indexed by layer.
	belowTarget [maxLayers]Times
	belowHeld   [maxLayers]Times // below the target that held throughout the last 30 s
	aboveFair   [maxLayers]Times // above the highest required layer
	oversized   [maxLayers]Times // forbidden by the viewer's own links
}

// upsets collects the changes of one path, a viewer's or a camera's.
type upsets struct {
	unsettled Times           // the link is not steady
	falls     []time.Duration // of capacity
	returns   []time.Duration // from an outage
}

// note takes the path's next piece. before is its state until then, and moved
// says whether the two call for different layers.
//
// A neighbour's join or leave is a change only if it moves a layer. The same
// goes for whether a second of a trace is a fall: counting every dip would
// leave out three quarters of the time, and most of it for no reason.
func (u *upsets) note(piece Span, before, now pathState, churn, moved bool) {
	t := piece.From
	if moved || now.capacity != before.capacity && !churn {
		u.unsettled.add(t, t+settling)
	}
	if now.capacity < before.capacity && !now.down && (moved || !churn && !now.harsh) {
		u.falls = append(u.falls, t)
	}
	if before.down && !now.down {
		u.returns = append(u.returns, t)
	}
}

// noteUplink is note for a path that carries all of a camera's layers.
func (u *upsets) noteUplink(ld ladder, piece Span, before, now pathState, churn bool) {
	u.note(piece, before, now, churn, ld.carried(now.capacity) != ld.carried(before.capacity))
	if now.harsh || now.greedy || ld.carried(now.least) != ld.carried(now.most) {
		u.unsettled.add(piece.From, piece.To+settling)
	}
}

// uplinkTerms is what the scenario says of one camera's uplink.
type uplinkTerms struct {
	upsets
	states  Steps[pathState]
	carries [maxLayers]Times // by layer: the uplink has carried a higher one for 30 s
}

func (c *camera) workOutTerms(end time.Duration) {
	u := &c.uplink
	before := c.bestUplink(0).at(0)
	for piece := range cut(Span{0, end}, slices.Concat(c.paths...).moments()) {
		best := c.bestUplink(piece.From)
		now := best.at(piece.From)
		u.states.set(piece.From, now)
		u.noteUplink(c.ladder, piece, before, now, best.churned(piece.From))
		before = now
	}
	for layer := range u.carries {
		higher := func(s pathState) bool { return c.ladder.carried(s.capacity) > layer }
		u.carries[layer] = u.states.where(higher).heldFor(settling)
	}
}

func (v *viewer) workOutTerms() {
	if len(v.watches) == 0 {
		return
	}
	join := v.watches[0].From
	own := upsets{unsettled: Times{{join, join + settling}}}
	var fromCameras upsets
	var belowRequired, carried [maxLayers]Times
	var starts []time.Duration
	first := v.bestOffer(&v.watches[0], join)
	before := first.down
	_, before.private = v.together(first, join)
	for i := range v.watches {
		w := &v.watches[i]
		ld, uplink, trunk := w.camera.ladder, &w.camera.uplink, v.bestOffer(w, w.From).trunk
		for piece := range cut(w.Span, v.moments(w)) {
			best := v.bestOffer(w, piece.From)
			now, up, taken := best.down, best.up, cmp.Or(best.route, &route{})
			var whole units.Bitrate
			whole, now.private = v.together(best, piece.From)
			w.ways.set(piece.From, best.way)
			own.noteUplink(ld, piece, trunk, best.trunk, taken.trunk.churned(piece.From))
			required := ld.required(now.capacity, now.noisy)
			moved := required != ld.required(before.capacity, before.noisy) ||
				ld.allowed(now.private) != ld.allowed(before.private) || ld.flows(now.capacity) != ld.flows(before.capacity)
			own.note(piece, before, now, taken.onward.then(v.paths[best.own]).churned(piece.From), moved)
			if now.harsh || now.greedy || ld.swings(now) {
				own.unsettled.add(piece.From, piece.To+settling)
			}
			before, trunk = now, best.trunk

			target := w.camera.target(up, now)
			v.capacity.set(piece.From, now.capacity)
			v.target.set(piece.From, target)
			if cause, infeasible := w.camera.obstacle(up, now); infeasible {
				v.excused[cause].add(piece.From, piece.To)
			}
			v.impaired.addIf(now.impaired || up.impaired || v.backbone.Loss.Rate > 0, piece)
			v.harsh.addIf(now.harsh || up.harsh, piece)
			v.contested.addIf(now.contested || up.contested, piece)
			for layer := range ld {
				belowRequired[layer].addIf(layer < min(required, ld.carried(trunk.capacity)), piece)
				v.belowTarget[layer].addIf(layer < target, piece)
				v.aboveFair[layer].addIf(layer > ld.required(whole, now.noisy), piece)
				v.oversized[layer].addIf(layer > ld.allowed(now.private), piece)
			}
		}
		v.watching.add(w.From, w.To)
		starts = append(starts, w.From)
		fromCameras.adopt(&uplink.upsets, w.Span)
		for layer := range carried {
			carried[layer] = union(carried[layer], uplink.carries[layer].within(w.From, w.To))
		}
	}
	for layer := range v.belowHeld {
		v.belowHeld[layer] = belowRequired[layer].heldFor(settling).and(carried[layer])
	}
	v.falls = append(own.falls, fromCameras.falls...)
	v.steady = v.watching.less(own.unsettled, fromCameras.unsettled)
	v.feasible = v.watching.less(v.excused[:AfterJoin]...)
	v.excused[AfterJoin], v.excused[AfterHop] = following(starts[:1], pictureLimit), following(starts[1:], pictureLimit)
	v.excused[AfterOutage], v.excused[AfterFall] = following(append(own.returns, fromCameras.returns...), pictureLimit), following(v.falls, pictureLimit)
	v.counted = v.watching.less(v.excused[:]...)
}

// moments returns the times at which any way from a watch's camera may change.
func (v *viewer) moments(w *watch) []time.Duration {
	moments := slices.Concat(slices.Concat(w.camera.paths, v.paths)...).moments()
	for _, r := range w.routes {
		moments = append(moments, r.moments...)
	}
	return moments
}

// adopt adds those of a camera's upsets that a viewer meets while watching it.
func (u *upsets) adopt(from *upsets, during Span) {
	u.unsettled = union(u.unsettled, from.unsettled.within(during.From, during.To))
	for _, t := range from.falls {
		if during.has(t) {
			u.falls = append(u.falls, t)
		}
	}
	for _, t := range from.returns {
		if during.has(t) {
			u.returns = append(u.returns, t)
		}
	}
}

// obstacle returns why not even an ideal sender could deliver the base layer on time, if so.
func (c *camera) obstacle(up, down pathState) (cause Cause, infeasible bool) {
	keyframe := c.ladder[base].Times(c.KeyframeRatio).In(c.FrameTime())
	switch {
	case up.down || down.down:
		return Outage, true
	case !c.ladder.flows(up.capacity) || !c.ladder.flows(down.capacity):
		return LowCapacity, true
	}
	return LongDelay, up.delay+down.delay+up.crossing(keyframe)+down.crossing(keyframe) > deadline
}
