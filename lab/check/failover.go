package check

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

const (
	failoverLimit = 3 * time.Second  // from a fault to a keyframe
	recovered     = time.Second      // unfrozen after that keyframe
	grace         = 10 * time.Second // from a fault or a hop to being on target
	proven        = 2 * time.Second  // unfrozen on a layer, before one may restart on it
)

// failover is one interruption by relay faults: the freezes from the first
// until the picture has lasted a second.
type failover struct {
	faults  []Fault // the first, and each that restarted the clock
	freezes []*freeze
	// relapse says that the picture had lasted on a path round the same fault, and that the link explains this freeze.
	// Its length is then for base_flows to judge. The layer that follows it is judged as after any failover.
	relapse bool
}

func (f *failover) clock() Fault  { return f.faults[len(f.faults)-1] }
func (f *failover) last() *freeze { return f.freezes[len(f.freezes)-1] }

// findFailovers lays each freeze at the door of a relay fault, if one is to blame.
func (v *viewer) findFailovers(faults *faults) {
	for i := range v.freezes {
		fz := &v.freezes[i]
		n, from := len(v.failovers), fz.From
		if n == 0 || v.failovers[n-1].last().watch != fz.watch || fz.From >= v.failovers[n-1].last().To+recovered {
			cause, found := v.causeOf(fz.Span, fz.watch, faults)
			if !found || v.shrugsOff(fz, cause) {
				continue
			}
			again := n > 0 && v.failovers[n-1].last().watch == fz.watch && v.failovers[n-1].clock() == cause
			explained := v.lostAround(fz) || v.contested.has(fz.From)
			v.failovers = append(v.failovers, failover{faults: []Fault{cause}, relapse: again && explained && fz.bypasses(cause)})
			if cause.From > fz.From+fz.limit {
				from = cause.From // it was frozen already, and that much is its own doing
			}
		}
		fo := &v.failovers[len(v.failovers)-1]
		fo.freezes = append(fo.freezes, fz)
		if fz.before == nil || fz.after == nil || fz.before.source != fz.after.source || fz.To > fo.freezes[0].From+pictureLimit {
			fo.relapse = false // it moved again, or went on freezing, so its recovery was none
		}
		for _, f := range faults.breaking {
			if f.From > fo.clock().From && f.From < fz.To && v.onNewPath(f, fo) && !v.late(fo, f.From) {
				if len(fo.freezes) == 1 && fo.clock().From+recovered < fz.From && f.From <= fz.From+fz.limit {
					fo.faults = nil // the picture outlived those, so they earn no grace
				}
				if fo.relapse && f.From > fz.From+fz.limit {
					from = f.From // it was frozen already, and base_flows judges that much
				}
				fo.faults, fo.relapse = append(fo.faults, f), false
			}
		}
		v.blamed.addIf(!fo.relapse, Span{from, fz.To})
	}
	var regaining Times
	for _, fo := range v.failovers {
		regaining = append(regaining, Span{fo.faults[0].From, fo.clock().From + grace + fo.last().watch.camera.keyframeWait()})
	}
	for before, after := range v.moves {
		w := &v.watches[after.watch]
		if cause, found := v.causeOf(Span{before.last.delivered, after.first.delivered}, w, faults); found {
			regaining = append(regaining, Span{cause.From, cause.From + grace + w.camera.keyframeWait()})
		}
	}
	v.regaining = union(regaining)
}

// bypasses reports whether the picture had left the side that a cut took from its relay.
// If not, this freeze may be the cut's real failover, and the one before only a loss.
func (f *freeze) bypasses(cut Fault) bool {
	switch cut.Side {
	case record.Viewers:
		return f.before != nil && !cut.hits(func(relay int) bool { return relay == f.before.source.relay })
	case record.Cameras:
		return !cut.hits(func(relay int) bool { return f.watch.camera.publishesTo(relay, f.From) })
	}
	return false
}

// shrugsOff reports whether a stream flowed through a faulty relay before a
// freeze, and went on through it afterwards. Then that fault did not stop it.
func (v *viewer) shrugsOff(fz *freeze, f Fault) bool {
	return fz.before != nil && fz.after != nil && fz.resumes() &&
		fz.before.last.captured > f.From && f.has(fz.To) && v.meets(f, fz.To)
}

// onNewPath reports whether a further fault hit the path that a failover is
// heading for. A relay that is still out is not on it. One that is only cut off
// from its viewers is on it if it has the camera; one cut off from another side,
// if the viewer has been shown a frame captured since.
func (v *viewer) onNewPath(f Fault, fo *failover) bool {
	if f.Do == record.Split {
		return v.meets(f, f.From)
	}
	return f.hits(func(relay int) bool { return v.crosses(relay, f.From) && !fo.hasPutOut(relay, f) })
}

// hasPutOut reports whether the failover's own faults keep a relay off the path, when f hits it.
func (fo *failover) hasPutOut(relay int, f Fault) bool {
	return slices.ContainsFunc(fo.faults, func(old Fault) bool {
		if !old.hits(func(hit int) bool { return hit == relay }) || !old.has(f.From) {
			return false
		}
		switch old.Side {
		case record.All, f.Side:
			return true
		case record.Viewers:
			return !fo.last().watch.camera.publishesTo(relay, f.From)
		}
		shown := fo.last().before
		return shown == nil || shown.last.captured <= old.From
	})
}

// moves yields the runs on either side of each change of relay within a watch.
func (v *viewer) moves(yield func(before, after *run) bool) {
	for i := 1; i < len(v.runs); i++ {
		before, after := &v.runs[i-1], &v.runs[i]
		if before.watch == after.watch && before.source.relay != after.source.relay && !yield(before, after) {
			return
		}
	}
}

// causeOf returns the first kill, pause or cut on the viewer's path that can
// have caused a gap. A one-way cut stops the picture only when a lease runs
// out, so the gap may start well after the fault.
func (v *viewer) causeOf(gap Span, w *watch, faults *faults) (Fault, bool) {
	for _, f := range faults.breaking {
		if f.From >= gap.To || gap.From >= min(f.From+failoverLimit, f.To+recovered) {
			continue
		}
		// The relay must still have been on the path, and not left long before.
		// The last frame may have set out a deadline before the gap began.
		onPath := v.meets(f, max(f.From, w.From, gap.From-deadline)) || v.meets(f, max(f.From, gap.From))
		if onPath && f.To > w.From {
			return f, true
		}
	}
	return Fault{}, false
}

// late reports whether, by until, a failover had left a feasible viewer frozen
// for too long. One who joins or becomes feasible meanwhile has its usual 2 s.
func (v *viewer) late(fo *failover, until time.Duration) bool {
	w := fo.last().watch
	for _, feasible := range v.feasible.within(w.From, w.To) {
		due := max(fo.clock().From+failoverLimit, feasible.From+pictureLimit) + w.camera.keyframeWait()
		for _, fz := range fo.freezes {
			if end := min(fz.To, feasible.To, until); !fo.relapse && end > due && end > fz.From+fz.limit {
				return true
			}
		}
	}
	return false
}

// judgeFailovers holds failover's time limits, and returns how long each took.
func (v *viewer) judgeFailovers() (took []time.Duration) {
	tally := v.cases(Failover)
	for i := range v.failovers {
		fo := &v.failovers[i]
		fault, last := fo.clock(), fo.last()
		late := v.late(fo, forever)
		if late || !fo.relapse && last.after != nil && v.feasible.covers(fault.From, last.To) {
			took = append(took, last.To-fault.From)
		}
		if len(v.feasible.within(fault.From, last.To)) == 0 {
			continue
		}
		tally.checked++
		due := fault.From + grace + last.watch.camera.keyframeWait()
		interrupted := due > last.watch.To || !v.feasible.covers(fault.From, due) ||
			i+1 < len(v.failovers) && v.failovers[i+1].faults[0] != fo.faults[0] && v.failovers[i+1].faults[0].From < due
		onTarget := v.onLayer(func(layer int) Times {
			if v.reading == original && !v.belowTarget[layer].covers(fault.From, due) {
				return v.belowHeld[layer] // a target that moved was owed only as far as it had held
			}
			return v.belowTarget[layer]
		})
		switch {
		case late && last.after == nil:
			tally.fail(fault.From, "never had a picture again after the %s", fault)
		case late:
			tally.fail(fault.From, "had no lasting picture until %s after the %s", brief(last.To-fault.From), fault)
		case !fo.relapse && last.after != nil && !last.after.first.keyframe:
			tally.fail(last.To, "went on without a keyframe after the %s had frozen it", fault)
		case !interrupted && len(onTarget.within(last.To, due+1)) == 0:
			tally.fail(due, "was on %s, with layer %d its target, %s after the %s",
				layerName(v.layers.At(due)), v.target.At(due), brief(due-fault.From), fault)
		}
	}
	return took
}

// judgeRestarts holds safe_restart. It applies to every picture that a fault
// had stopped, and to every change of relay but a drain's seamless one, or a planned move.
func (v *viewer) judgeRestarts(faults *faults) {
	v.safeLayers = map[*run]int{}
	for _, fo := range v.failovers {
		for i, fz := range fo.freezes {
			if fz.before == nil || fz.after == nil || fz.resumes() || i > 0 && fz.before.source == fz.after.source {
				continue
			}
			atFault := fz.before
			if r := v.runAt(fo.faults[0].From); r != nil {
				atFault = r
			}
			v.judgeRestart(fz.after, atFault.layer)
		}
	}
	for before, after := range v.moves {
		if _, judged := v.safeLayers[after]; judged || faults.draining(before.source.relay, before.last.delivered) && v.seamless(before, after) {
			continue
		}
		if !faults.planned || !v.plannedMove(before, after, faults) {
			v.judgeRestart(after, before.layer)
		}
	}
}

// seamless reports whether one run followed another unfrozen. A slow camera's frames
// may be further apart than a freeze is long, so then none may be missing either.
func (v *viewer) seamless(before, after *run) bool {
	return after.first.delivered-before.last.delivered <= freezeLimit ||
		before.layer == after.layer && after.first.number == before.last.number+1 &&
			!slices.ContainsFunc(v.freezes, func(f freeze) bool { return f.after == after })
}

// resumes reports whether the same session went on with the very next frame:
// the picture was held up, and nothing restarted.
func (f *freeze) resumes() bool {
	return f.before.source == f.after.source && f.before.layer == f.after.layer && f.after.first.number == f.before.last.number+1
}

func (v *viewer) judgeRestart(first *run, atFault int) {
	tally, at := v.cases(SafeRestart), first.first.delivered
	tally.checked++
	lasted := base
	for span, layer := range v.layers.Spans(at) {
		if layer >= base && span.Length() >= proven {
			lasted = layer
		}
	}
	v.safeLayers[first] = min(lasted, atFault)
	switch {
	case first.layer > lasted:
		tally.fail(at, "restarted on layer %d, though layer %d was the last to run for 2 s", first.layer, lasted)
	case first.layer > atFault:
		tally.fail(at, "restarted on layer %d, though it was on layer %d at the fault", first.layer, atFault)
	case v.steady.has(at) && v.forbidden[first.layer].has(at):
		tally.fail(at, "restarted on layer %d, which its link forbids", first.layer)
	}
}
