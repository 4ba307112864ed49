package upload

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

const (
	// A layer is worth sending down to the rate of the one below it. Its encoder may go to deepestTrim of that
	// for a moment, in a fade or while viewers move up from the lower layer.
	deepestTrim = 0.5
	// An encoder is told of a new rate only if that differs by leastTrim.
	leastTrim = 1.03
	// Relays are told the most that a layer could have taken in the last one or two statedFor. So a viewer
	// who has room for that has room for every rise of a link that varies, and does not change layers with each.
	statedFor = 15 * time.Second
)

// trim fits the rates of a camera's encoders into what its uplink allows. The lower layers come first, so
// it is the highest one that is sent that gives way. The zero trim is that of encoders whose rates are fixed.
type trim struct {
	on     bool
	layers [media.MaxLayers]trimmedLayer
}

type trimmedLayer struct {
	rate  units.Bitrate // that it is set to, or would be if it were sent; zero is its declared rate
	keyed units.Bitrate // the same, at its last keyframe

	most  [2]units.Bitrate // that it could take, in this span and the one before
	since units.Instant
}

// AllowTrim says, after Declare, that the encoders above the base take the rates that Rates gives.
// Such an uplink has the estimator of a viewer's link.
func (s *Source) AllowTrim() { s.trim.on, s.governor.estimator = true, bwe.NewEstimator() }

// Rates returns what each encoder is to be set to. One whose layer is not being sent has its declared rate.
func (s *Source) Rates(now units.Instant) (rates [media.MaxLayers]units.Bitrate) {
	for l := range rates {
		rates[l] = s.rest.layers[l].declared
		sent := l < s.governor.sending(now) && !s.rest.resting.Has(media.Layer(l))
		if trimmed := s.trim.layers[l].rate; trimmed != 0 && sent {
			rates[l] = trimmed
		}
	}
	return rates
}

// Trimmed reports whether any of those is under its declared rate.
func (s *Source) Trimmed(now units.Instant) bool {
	for l, rate := range s.Rates(now) {
		if rate < s.rest.layers[l].declared {
			return true
		}
	}
	return false
}

// fit sets the rates, so that the layers that flow keep to the uplink's allowance while a new packet would wait so long.
func (s *Source) fit(now units.Instant, wait time.Duration) {
	ladder, a := s.untrimmed(now), &s.governor.allowance
	sent := needsOf(flowing(ladder))
	base, below := sent[1].mean, sent[1].mean
	for i := 1; i < len(ladder); i++ {
		l, rung, declared := &s.trim.layers[i], ladder[i], s.rest.layers[i].declared
		within := func(room units.Bitrate) units.Bitrate {
			return min(max(payloadOf(room, rung.Interval), s.rest.layers[i-1].declared.Times(deepestTrim)), declared)
		}
		own, all := onWire(rung.Rate, rung.Interval), sent[s.governor.carried()].mean
		if rung.Resting {
			all += own
		}
		l.set(within(a.rate(all, wait)-below), declared)
		// A viewer who moves up to it may let the layer below rest, and it then takes that one's room too.
		l.couldTake(now, within(a.rate(base+own, wait)-base))
		if rung.Live && !rung.Resting {
			below += onWire(l.present(rung, declared).Rate, rung.Interval)
		}
	}
}

func (l *trimmedLayer) set(rate, declared units.Bitrate) {
	switch {
	case rate == declared:
		l.rate = 0
	case rate > l.rate.Times(leastTrim) || rate.Times(leastTrim) < l.rate:
		l.rate = rate
	}
}

func (l *trimmedLayer) couldTake(now units.Instant, rate units.Bitrate) {
	if now.Sub(l.since) > statedFor {
		l.most, l.since = [2]units.Bitrate{0, l.most[0]}, now
	}
	l.most[0] = max(l.most[0], rate, l.rate)
}

// present returns a rung as its encoder is set now. The meter takes seconds to follow that.
func (l *trimmedLayer) present(rung media.Rung, declared units.Bitrate) media.Rung {
	if l.rate == 0 || declared == 0 {
		return rung
	}
	const still = 0.5 // of the rate: a meter that reads less is not merely behind
	rung.Keyframe = units.Bytes(float64(rung.Keyframe) * float64(l.rate) / float64(cmp.Or(l.keyed, declared)))
	current := rung.Current()
	rung.Rate, rung.Unused = l.rate, 0
	if current < l.rate.Times(still) {
		rung.Unused = l.rate - current
	}
	return rung
}

// asTold returns a ladder of present rates as relays are to be told of it.
func (s *Source) asTold(ladder media.Ladder) media.Ladder {
	for i := range ladder {
		if l, rung := &s.trim.layers[i], &ladder[i]; l.rate != 0 {
			most := max(l.most[0], l.most[1])
			rung.Keyframe = units.Bytes(float64(rung.Keyframe) * float64(most) / float64(rung.Rate))
			rung.Rate, rung.Unused = most, most-rung.Current()
			// A relay takes any Unused for a still scene, and would go on by the higher rate that it was told before.
			if rung.Resting || most < rung.Current().Times(worthRising) {
				rung.Unused = 0
			}
		}
	}
	return ladder
}

// ladder returns what the camera has to offer, at the rates that its encoders are set to.
func (s *Source) ladder(now units.Instant) media.Ladder {
	ladder := s.untrimmed(now)
	for i := range ladder {
		ladder[i] = s.trim.layers[i].present(ladder[i], s.rest.layers[i].declared)
	}
	return ladder
}

// span returns that of the camera's layers.
func (s *Source) span(now units.Instant) span {
	ladder := s.untrimmed(now)
	r := span{full: needsOf(ladder), fullSent: needsOf(flowing(ladder))}
	r.thinnest, r.thinnestSent = r.full, r.fullSent
	for i := 1; i < len(ladder); i++ {
		thin, l := ladder, s.trim.layers[i]
		l.rate = s.rest.layers[i-1].declared
		thin[i] = l.present(ladder[i], s.rest.layers[i].declared)
		r.thinnest[i+1], r.thinnestSent[i+1] = needsOf(thin)[i+1], needsOf(flowing(thin))[i+1]
	}
	return r
}

// payloadOf is the inverse of onWire.
func payloadOf(rate units.Bitrate, interval time.Duration) units.Bitrate {
	return (rate - (send.Header / 2).Over(interval)).Times(wire.MaxPayload / float64(wire.MaxPayload+send.Header))
}
