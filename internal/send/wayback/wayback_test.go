package wayback_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	ms, second = time.Millisecond, time.Second
	mbps       = units.Mbps
	start      = units.Instant(time.Hour)
	// The session joins once others' queues have had time to build.
	joinsAt = 30 * second
)

// session is a sender with no video and its receiver, in steps of a millisecond.
type session struct {
	*wayback.Bound
	now   units.Instant
	links []netem.Link // from the sender outward
	gauge path.Gauge

	framing   units.Bytes
	pingClock time.Duration // how far the Pings' clock is from the reports'
	gainsPPM  time.Duration // how fast the receiver's clock runs ahead
	flying    []path.Sample
	padding   units.Bytes
	// credit is the newest Ping's, and excess the most by which any was credited beyond the truth.
	credit, excess time.Duration
	// The receiver keeps the sender's clock. The ages that it judges frames by have been too low by judged at worst, and those that it states by stated.
	keeper         control.Timekeeper
	judged, stated time.Duration
}

// receiverClock is how far ahead the receiver's clock is.
const receiverClock = 17 * time.Minute

func newSession(seed uint64, specs ...netem.Spec) *session {
	s := &session{Bound: wayback.New(2, 0), now: start.Add(joinsAt), gauge: path.NewGauge()}
	for _, spec := range specs {
		s.links = append(s.links, netem.New(spec, start, seed))
	}
	return s
}

func (s *session) receiverReads(at units.Instant) time.Duration {
	return time.Duration(at) + receiverClock + at.Sub(start)*s.gainsPPM/1e6
}

func (s *session) send(size units.Bytes) {
	size += s.framing
	sample, at := path.Sample{Sent: path.Sent{At: s.now, Size: uint16(size)}}, s.now
	for _, l := range s.links {
		if fate := l.Forward.Enter(at, netem.Packet{Size: size}); fate.Verdict == netem.Delivered {
			at = fate.Arrives
		} else {
			sample.Lost = true
			break
		}
	}
	sample.Arrived = s.receiverReads(at)
	s.flying, s.padding = append(s.flying, sample), s.padding+size
}

func (s *session) run(d time.Duration) *session {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(ms) {
		if tick := s.now.Sub(start); tick%(50*ms) == 0 {
			s.hear(tick%(250*ms) == 0)
			s.send(65) // as a feed with no picture does, to draw reports
		}
		s.Test(s.now, &s.gauge, 0)
		s.Send(s.now, s.send)
	}
	return s
}

// hear takes the report, and perhaps the Ping, that reach the sender now.
func (s *session) hear(ping bool) {
	back := s.links[0].Reverse.Enter(s.now, netem.Packet{}).Arrives.Sub(s.now)
	left, reported := s.receiverReads(s.now.Add(-back)), 0
	for i, sample := range s.flying {
		if !sample.Lost && sample.Arrived <= left {
			reported = i + 1
		}
	}
	if samples := s.flying[:reported]; reported > 0 {
		s.Report(s.now, samples, &s.gauge)
		s.gauge.Take(s.now, s.now, samples)
		s.flying = s.flying[reported:]
	}
	if ping {
		s.credit = s.Credit(s.now, control.StampAt(units.Instant(left+s.pingClock)))
		s.excess = max(s.excess, s.credit-back)
		s.answer(units.Instant(left))
	}
}

// answer gives the receiver a Pong, and has it date a frame that left with that.
func (s *session) answer(asked units.Instant) {
	const wayThere = 250 * ms
	stamp, arrived := media.Timestamp(0).Add(s.now.Sub(start)), units.Instant(s.receiverReads(s.now.Add(wayThere)))
	s.keeper.Hear(arrived, control.Pong{Echo: control.StampAt(asked), Clock: stamp, HasClock: true, WayBack: s.credit})
	captured, _ := s.keeper.Date(arrived, stamp)
	short := wayThere - arrived.Sub(captured)
	s.judged, s.stated = max(s.judged, short), max(s.stated, short-s.keeper.WayBack(arrived))
}

func link(capacity units.Bitrate, there, back time.Duration, queue netem.Queue, cross ...netem.Cross) netem.Spec {
	return netem.Spec{Lane: netem.Lane{Capacity: capacity, Jitter: 2 * ms, Queue: queue, Cross: cross}, Delay: there, Asymmetry: back - there}
}

var (
	deep   = netem.Queue{Size: 600 * ms}
	reno   = netem.Cross{Kind: netem.TCP, Flows: 2}
	narrow = netem.Spec{Lane: netem.Lane{Capacity: 10 * mbps}}
)

func TestAPathWithRoomIsCreditedAThirdOfItsRoundTripAndNoMoreThanItsWayBack(t *testing.T) {
	lossy := link(10*mbps, 200*ms, 100*ms, deep)
	lossy.Loss = netem.Loss{Rate: 0.02}
	for name, spec := range map[string]netem.Spec{
		"thin":        link(mbps/2, 200*ms, 100*ms, deep),
		"ordinary":    link(10*mbps, 200*ms, 100*ms, deep),
		"unlimited":   link(0, 200*ms, 100*ms, deep),
		"lossy":       lossy,
		"shaped":      link(5*mbps, 200*ms, 100*ms, netem.Queue{Kind: netem.Shaper, Burst: 40 * ms}),
		"policed":     link(5*mbps, 200*ms, 100*ms, netem.Queue{Kind: netem.Policer, Size: 100 * ms}),
		"deep bucket": link(5*mbps, 200*ms, 100*ms, netem.Queue{Kind: netem.Policer, Size: 400 * ms}),
		"partly used": link(10*mbps, 200*ms, 100*ms, deep, netem.Cross{Kind: netem.CBR, Rate: 3 * mbps}),
	} {
		for seed := range uint64(5) {
			if s := newSession(seed, spec).run(20 * second); s.credit < 90*ms || s.excess > 0 {
				t.Errorf("%s, seed %d: credited %v, and at worst %v too much; the way back takes 100ms", name, seed, s.credit, s.excess)
			}
		}
	}
}

func TestAQueueThatHasStoodSinceBeforeTheJoinIsNotCredited(t *testing.T) {
	for name, specs := range map[string][]netem.Spec{
		"kept by TCP":              {link(10*mbps, 20*ms, 20*ms, deep, reno)},
		"on a fast link":           {link(150*mbps, 20*ms, 20*ms, deep, reno)},
		"ahead of a narrower link": {link(100*mbps, 20*ms, 20*ms, deep, reno), narrow},
		"full to the brim":         {link(50*mbps, 20*ms, 20*ms, netem.Queue{}, netem.Cross{Kind: netem.CBR, Rate: 51 * mbps})},
	} {
		for seed := range uint64(5) {
			if s := newSession(seed, specs...).run(time.Minute); s.excess > 0 {
				t.Errorf("%s, seed %d: credited %v more than the way back takes", name, seed, s.excess)
			}
		}
	}
}

func TestAShorterRouteLosesTheCreditThoughAQueueHidesIt(t *testing.T) {
	const moves = joinsAt + 10*second
	spec := link(10*mbps, 150*ms, 150*ms, netem.Queue{}, netem.Cross{Kind: netem.CBR, Rate: 30 * mbps, From: moves - 200*ms})
	spec.Routes = []netem.Route{{At: moves, Delay: 10 * ms, ReverseDelay: 10 * ms}}
	s := newSession(1, spec).run(9 * second)
	if s.credit == 0 {
		t.Fatal("there was no credit to lose")
	}
	if s.run(time.Minute); s.excess > 0 {
		t.Errorf("credited %v more than the new way back takes", s.excess)
	}
}

func TestALongerRouteKeepsNoMoreThanItHasProved(t *testing.T) {
	spec := link(10*mbps, 100*ms, 100*ms, deep)
	spec.Routes = []netem.Route{{At: joinsAt + 10*second, Delay: 200 * ms, ReverseDelay: 100 * ms}}
	if s := newSession(1, spec).run(5 * time.Minute); s.credit < 90*ms || s.excess > 0 {
		t.Errorf("credited %v in the end, and at worst %v too much; the way back takes 100ms", s.credit, s.excess)
	}
}

func TestOneProofLastsWhileThePathStaysAsItWas(t *testing.T) {
	s := newSession(1, link(10*mbps, 150*ms, 150*ms, deep)).run(10 * second)
	before := s.padding
	if s.run(5 * time.Minute); s.credit == 0 || s.padding-before > 65*20*300 {
		t.Errorf("credited %v, after %d more bytes of padding", s.credit, s.padding-before)
	}
}

func TestPingsOnAnotherClockGetNoCreditAndCostNoPadding(t *testing.T) {
	s := newSession(1, link(10*mbps, 150*ms, 150*ms, deep))
	s.pingClock = -5 * second
	if s.run(10 * second); s.credit != 0 || s.padding > 65*20*10 {
		t.Errorf("credited %v, after %d bytes of padding", s.credit, s.padding)
	}
}

func TestAnAsymmetryIsNoneOrAtLeastOne(t *testing.T) {
	for a, valid := range map[wayback.Asymmetry]bool{0: true, 1: true, 2.5: true, 0.5: false, -2: false, 1e9: false} {
		if err := a.Validate(); (err == nil) != valid {
			t.Errorf("%v: %v", a, err)
		}
	}
}

func TestACarriersFramingDoesNotCostTheCredit(t *testing.T) {
	s := newSession(1, link(10*mbps, 200*ms, 100*ms, deep))
	s.Bound, s.framing = wayback.New(2, 12), 12
	if s.run(5*second).credit == 0 {
		t.Error("nothing was credited")
	}
}

func TestARouteThatShortensALittleBehindAQueueLosesAsMuchCredit(t *testing.T) {
	const fills = joinsAt + 10*second
	spec := link(10*mbps, 200*ms, 100*ms, netem.Queue{}, netem.Cross{Kind: netem.CBR, Rate: 11 * mbps, From: fills})
	spec.Jitter, spec.Routes = 0, []netem.Route{{At: fills + 9*second, Delay: 188 * ms, ReverseDelay: 94 * ms}}
	s := newSession(1, spec).run(9 * second)
	if s.credit == 0 {
		t.Fatal("there was no credit to lose")
	}
	if s.run(time.Minute); s.excess > 0 {
		t.Errorf("credited %v more than the new way back takes", s.excess)
	}
}

// The least delay then lags behind, and no packet has it, though there is no queue.
func TestACreditOutlastsClocksThatPartFasterThanTheLeastDelayCreeps(t *testing.T) {
	for _, jitter := range []time.Duration{0, 2 * ms} {
		spec := link(10*mbps, 200*ms, 100*ms, deep)
		spec.Jitter = jitter
		s := newSession(1, spec)
		s.gainsPPM = 700
		if s.run(2 * time.Minute); s.credit < 85*ms || s.excess > 0 {
			t.Errorf("with %v of jitter: credited %v in the end, and at worst %v too much; the way back takes 100ms", jitter, s.credit, s.excess)
		}
	}
}

// A queue grows as slowly as the way back shortens. Every stamp is then just what it would be
// on a path that stays as it was, between clocks that drift.
func TestNoAgeIsStatedThatWasNotProved(t *testing.T) {
	const from = joinsAt + 10*second
	spec := link(20*mbps, 100*ms, 130*ms, deep, netem.Cross{Kind: netem.CBR, Rate: 20 * mbps, From: from})
	for less := ms; less <= 80*ms; less += ms {
		spec.Routes = append(spec.Routes, netem.Route{At: from + 2000*less, Delay: 100 * ms, ReverseDelay: 130*ms - less})
	}
	if s := newSession(1, spec).run(3 * time.Minute); s.stated > 0 || s.judged > 10*ms {
		t.Errorf("an age was stated %v too low, and judged %v too low", s.stated, s.judged)
	}
	healthy := newSession(1, link(20*mbps, 100*ms, 130*ms, deep))
	if healthy.gainsPPM = 500; healthy.run(3*time.Minute).credit < 60*ms || healthy.judged > 0 {
		t.Errorf("between clocks that drift, %v was credited, and an age was judged %v too low", healthy.credit, healthy.judged)
	}
}
