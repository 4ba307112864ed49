package check

import (
	"time"
)

// score is one viewer's share of the figures.
type score struct {
	viewer *viewer

	watched, counted time.Duration
	good, frozen     time.Duration // of counted
	tooLow, tooHigh  time.Duration // of counted, by the layer shown
	smooth           time.Duration // counted, times its smoothness
	longestBad       Span
	firstFrames      []time.Duration
	toTargets        []time.Duration
	failovers        []time.Duration
	bystanders       Bystanders
}

// judge holds every promise that concerns one viewer alone, and scores it.
func (v *viewer) judge(faults *faults) score {
	v.findFailovers(faults)
	s := score{viewer: v, watched: v.watching.length(), counted: v.counted.length(), failovers: v.judgeFailovers()}
	s.bystanders = v.asBystander(faults)
	v.judgeDeliveredFeed()
	v.judgeSentFeed(faults)
	v.judgeRestarts(faults)
	v.judgeLayer()
	v.judgeChanges()
	v.judgeFlow()
	v.judgeBystanding(faults)
	v.judgePhantoms(faults)

	good := v.counted.and(v.onLayer(func(layer int) Times {
		return union(v.belowHeld[layer], v.forbidden[layer].and(v.steady))
	}))
	s.good, s.frozen = good.length(), v.counted.and(v.frozen()).length()
	for _, m := range v.misses {
		if good.has(m.at) {
			s.good = max(0, s.good-m.cost)
		}
	}

	s.smooth = time.Duration(v.smoothness() * float64(s.counted))

	shown := union(v.on[:]...)
	s.tooLow = v.counted.and(shown).less(v.onLayer(func(layer int) Times { return v.belowHeld[layer] })).length()
	s.tooHigh = v.counted.and(shown).less(good).length() - s.tooLow
	s.longestBad = v.counted.less(good).longest()

	onTarget := v.onLayer(func(layer int) Times { return v.belowTarget[layer] })
	for _, w := range v.watches {
		s.firstFrames = appendWait(s.firstFrames, w, shown, pictureLimit)
		s.toTargets = appendWait(s.toTargets, w, onTarget, settling)
	}
	return s
}

// appendWait appends how long a watch waited for the first instant of until. One
// that ended first has waited all its time, unless that was too short to tell.
func appendWait(waits []time.Duration, w watch, until Times, telling time.Duration) []time.Duration {
	if came := until.within(w.From, w.To); len(came) > 0 {
		return append(waits, came[0].From-w.From)
	}
	if w.Length() >= telling {
		return append(waits, w.Length())
	}
	return waits
}

func (s *score) goodShare() float64   { return ratio(float64(s.good), float64(s.counted)) }
func (s *score) frozenShare() float64 { return ratio(float64(s.frozen), float64(s.counted)) }

func ratio(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}
