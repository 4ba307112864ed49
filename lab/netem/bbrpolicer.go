package netem

import (
	"math"

	"github.com/steadycast/steadycast/internal/base/units"
)

// bbrPolicer is how BBR spots a policer, whose bucket makes a path look faster
// than it is: two intervals in a row with heavy loss, and the same delivery rate.
// For a while it then sends at that rate, and does not probe.
type bbrPolicer struct {
	rate     float64 // packets a second: of the last such interval, or of the policer
	detected bool

	sampling        bool
	began           units.Instant
	rounds          int
	delivered, lost float64
}

// learn takes a sample, and reports whether it is time to try for more again.
func (p *bbrPolicer) learn(a ackSample) (expired bool) {
	const (
		leastRounds, mostRounds = 4, 16 // of an interval
		heavyLoss               = 50. / 256
		believedRounds          = 48
	)
	if a.newRound {
		p.rounds++
	}
	p.delivered, p.lost = p.delivered+1, p.lost+a.lost
	switch {
	case p.detected:
		if expired = p.rounds >= believedRounds; expired {
			*p = bbrPolicer{}
		}
	case !p.sampling: // until the first loss, the bucket has not run dry
		*p = bbrPolicer{sampling: a.lost > 0, began: a.now}
	case p.rounds > mostRounds:
		*p = bbrPolicer{}
	case p.rounds >= leastRounds && a.lost > 0 && p.lost >= heavyLoss*p.delivered:
		rate := p.delivered / a.now.Sub(p.began).Seconds()
		if math.Abs(rate-p.rate) <= p.rate/8 {
			*p = bbrPolicer{rate: (rate + p.rate) / 2, detected: true}
		} else {
			*p = bbrPolicer{rate: rate, sampling: true, began: a.now}
		}
	}
	return expired
}
