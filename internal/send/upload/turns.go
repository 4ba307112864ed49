package upload

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
)

// The pulls to one relay share a link. Were each to probe it alone, all would find the same room, and take it together.

const (
	// TurnEvery is how often TakeTurns is to be called. A probe fits in it.
	TurnEvery = 700 * time.Millisecond
	// A pull climbs only if the link also has room for so much of what the others send: their keyframes need it.
	headroom = 0.2
	// What it has proved lapses when they have grown by so much. None climbs while all take fullAt of the bottleneck.
	grown, fullAt = 1.1, 0.7
	// The headroom covers one pull in perTurn climbing at once.
	perTurn = 12
	// A pull that has climbed keeps its turn until its viewers have had time to follow.
	followTime = TurnEvery
	// A load that climbs led to, and the link then failed under, stands in for the bottleneck for so long, unless that grows.
	overloadMemory = time.Minute
)

// turn is what a pull's governor knows of the others. The zero turn is that of a sender that has its link to itself.
type turn struct {
	waiting    bool
	headroom   units.Bitrate
	provedWith units.Bitrate // the least of that since the estimator began
	// outranked says that others carry more layers, and should shed first.
	outranked                   bool
	last, climbed, shed, spared units.Instant

	total, overload, bottleneck units.Bitrate // what all sent at the last call, and at the last overload; the bottleneck then
	overloadAt                  units.Instant
}

// TakeTurns says which of the pulls to one relay may climb next: those with fewest layers, in rotation.
// It reports whether their link has shown a limit, and so needs another call.
func TakeTurns(now units.Instant, pulls []*Sender) (limited bool) {
	pulls = slices.DeleteFunc(pulls, func(s *Sender) bool { return s.Layers() == 0 })
	var total units.Bitrate
	var layers media.LayerSet
	var climbed, shed units.Instant
	var together int
	var video, told units.Bitrate
	for _, s := range pulls {
		video += s.carries(now, true)
		if link := s.pull.link; link != nil {
			told, layers, together = max(told, min(link.Rate, mostBeside)), layers|link.Layers, max(together, link.Turns)
		}
	}
	wide := together > 1 || Wide(now, pulls, max(video, told)) // probes that go together would each ask for more than the last
	turns := max(1+len(pulls)/perTurn, together)
	for _, s := range pulls {
		g := s.governor
		total, layers, limited = total+s.carries(now, wide), layers|s.Layers(), limited || s.Limited()
		if climbed, shed = max(climbed, g.turn.climbed), max(shed, g.turn.shed); now.Sub(g.turn.climbed) < followTime || g.estimator.Searching() {
			turns--
		}
	}
	total = max(total, told)
	slices.SortFunc(pulls, func(a, b *Sender) int {
		return cmp.Or(a.governor.carried()-b.governor.carried(), cmp.Compare(a.governor.turn.last, b.governor.turn.last), cmp.Compare(a.Session, b.Session))
	})
	for _, s := range pulls {
		g, t, link := s.governor, &s.governor.turn, &s.flight.bottleneck
		if now.Sub(shed) < TurnEvery && climbed > max(t.overloadAt, now.Add(-overloadMemory)) {
			t.overload, t.bottleneck, t.overloadAt = max(t.total, total), link.rate(), now
		}
		t.total, t.headroom, t.outranked = total, (total - s.carries(now, wide)).Times(headroom), layers>>g.carried() != 0
		t.provedWith = min(t.provedWith, t.headroom)
		switch {
		case g.estimator.Searching():
		case turns <= 0, s.State(now).Withheld == 0, s.awaitsLink(now), len(pulls) > 1 && total > t.limit(now, link).Times(fullAt):
			t.waiting = true
		default:
			if turns, t.waiting, t.last = turns-1, false, now; t.headroom > t.provedWith.Times(grown) { // the room that it found may have been taken
				g.estimator, g.cluster, t.provedWith, s.flight.Pacer = bwe.NewUplinkEstimator(), probe.Cluster{}, t.headroom, send.Pacer{}
			}
		}
	}
	return limited
}

// carries returns what a pull delivers. On a wide link its probes are left out. They would pass
// for a load that has grown, and two pulls would void each other's proofs in turn.
func (s *Sender) carries(now units.Instant, wide bool) units.Bitrate {
	if !wide {
		return s.flight.Gauge.Received()
	}
	return min(s.flight.Gauge.Received(), needsOf(only(s.camera.Ladder(now), s.Layers()))[media.MaxLayers].mean)
}

// spares reports whether a shortage is left to those others, as it is for a moment.
func (t *turn) spares(now units.Instant) bool {
	if now.Sub(t.spared) > 2*catchUp {
		t.spared = now
	}
	return t.outranked && now.Sub(t.spared) < mostStrain
}

// limit returns the most that the link is known to carry, for all its pulls.
func (t *turn) limit(now units.Instant, link *bottleneck) units.Bitrate {
	if now.Sub(t.overloadAt) < overloadMemory && link.floor() < t.bottleneck.Times(1/fullAt) {
		return min(t.overload, link.ceiling())
	}
	return link.ceiling()
}

// Limited reports whether a pull carries video on a link that has shown a limit.
func (s *Sender) Limited() bool { return s.governed() && s.Layers() != 0 }
