package check

import "time"

// At most maxChanges changes of layer may lie within changeWindow of steady time.
const (
	maxChanges   = 4
	changeWindow = 300 * time.Second
)

// judgeLayer holds right_layer. A frozen viewer is on no layer at all.
func (v *viewer) judgeLayer() {
	var hops Times
	for _, w := range v.watches {
		hops.add(w.From, w.From+grace+w.camera.keyframeWait())
	}
	judged := v.steady.and(v.feasible).less(hops, v.regaining, v.blamed)
	if len(judged) == 0 {
		return
	}
	tally := v.cases(RightLayer)
	tally.checked++
	wrong := judged.less(v.onLayer(func(layer int) Times { return union(v.belowTarget[layer], v.forbidden[layer]) }))
	if 100*wrong.length() <= judged.length() {
		return
	}
	low := wrong.less(v.onLayer(func(layer int) Times { return v.belowTarget[layer] }), v.frozen())
	frozen, worst := wrong.and(v.frozen()), wrong.longest()
	tally.fail(worst.From, "was wrong for %s of %s of steady time (%s): %s too low, %s forbidden, %s frozen; the longest stretch began here with %s and lasted %s",
		brief(wrong.length()), brief(judged.length()), percent(wrong.length(), judged.length()),
		brief(low.length()), brief(wrong.length()-low.length()-frozen.length()), brief(frozen.length()),
		layerName(v.layers.At(worst.From)), brief(worst.Length()))
}

// steadyChanges returns the changes of layer in steady time. A hop between
// cameras whose uplinks call for different layers forces one, which is left out.
func (v *viewer) steadyChanges() (changes []change) {
	forgiven := 0
	for _, c := range v.changes {
		hop := v.watches[c.after.watch].From
		forced := c.after.watch > forgiven && c.at < hop+grace && v.target.At(hop) != v.target.At(hop-1) &&
			v.watches[c.after.watch].camera.carried(hop) != v.watches[c.after.watch-1].camera.carried(hop)
		if forced {
			forgiven = c.after.watch
		} else if v.steady.has(c.at) {
			changes = append(changes, c)
		}
	}
	return changes
}

// carried returns the highest layer that a camera's uplink carries at t.
func (c *camera) carried(t time.Duration) int {
	return c.ladder.carried(c.uplink.states.At(t).capacity)
}

// judgeChanges holds steady. The window slides over steady time alone, so an
// unsteady spell between two changes does not part them.
func (v *viewer) judgeChanges() {
	if len(v.steady) == 0 {
		return
	}
	tally, changes := v.cases(Steady), v.steadyChanges()
	tally.checked++
	for i := maxChanges; i < len(changes); i++ {
		first, c := changes[i-maxChanges], changes[i]
		if apart := v.steady.within(first.at, c.at).length(); apart < changeWindow {
			tally.fail(c.at, "went from layer %d to %d: its fifth change in %s of steady time, from %s on",
				c.before.layer, c.after.layer, brief(apart), brief(first.at))
		}
	}
}
