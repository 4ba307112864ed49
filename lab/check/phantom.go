package check

import "time"

// aftermath is how long after a relay has lagged a demotion is put down to it:
// time for late reports to be read, and for a keyframe to be made and sent.
const aftermath = 3 * time.Second

// judgePhantoms holds no_phantom.
func (v *viewer) judgePhantoms(faults *faults) {
	exposed := v.lagged(faults).and(v.steady)
	if v.reading == original {
		exposed = exposed.less(v.regaining)
	}
	tally := v.cases(NoPhantom)
	tally.checked += int64(len(exposed))
	for _, c := range v.changes {
		if exposed.has(c.at) && c.after.layer < v.lowestCalledFor(c) {
			tally.fail(c.at, "was demoted from layer %d to %d while a relay on its path lagged", c.before.layer, c.after.layer)
		}
	}
}

// lagged returns the time in which a relay on the path lagged, with its aftermath.
func (v *viewer) lagged(faults *faults) Times {
	var lagged Times
	for _, f := range faults.lagging {
		for t := f.From; t < f.To && v.watching.search(t) < len(v.watching); t += time.Second {
			if v.meets(f, t) {
				lagged = append(lagged, Span{t, min(f.To, t+time.Second) + aftermath + v.watchAt(t).camera.keyframeWait()})
			}
		}
	}
	return union(lagged)
}

// lowestCalledFor returns how far down a change may go for a reason other than
// a relay's lag. Without one, that is the layer which it leaves.
func (v *viewer) lowestCalledFor(c change) int {
	layer, hopped := c.before.layer, c.after.watch != c.before.watch
	if v.reading == original {
		if hopped || len(v.forbidden[layer].within(c.at-aftermath, c.at)) > 0 {
			return base
		}
		return layer
	}
	forbidden := len(v.forbidden[layer].within(c.before.last.delivered, c.at+1)) > 0
	if forbidden || hopped && v.watches[c.after.watch].camera.carried(c.at) < layer {
		layer = min(layer, v.target.At(c.at))
	}
	if safe, restarted := v.safeLayers[c.after]; restarted {
		layer = min(layer, safe)
	}
	return layer
}
