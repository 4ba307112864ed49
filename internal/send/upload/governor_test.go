package upload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	ms    = time.Millisecond
	start = units.Instant(time.Hour)
	step  = 40 * ms // between reports
	video = 5 * units.Mbps
)

func TestWhatIsAShortage(t *testing.T) {
	const never, forever = time.Duration(0), 10 * time.Second
	for _, tc := range []struct {
		rule      string
		delivered float64 // as a share of the video
		queue     time.Duration
		broke     bool
		link      symptoms
		from, to  time.Duration // when it must be called one
	}{
		{"a keyframe's queue is none", 1, 100 * ms, false, symptoms{}, never, never},
		{"a fall is one at once", 0.5, 150 * ms, false, symptoms{}, leastFull, 400 * ms},
		{"so is a fall behind a short queue", 0.5, 20 * ms, false, symptoms{overflowing: true}, leastFull, 400 * ms},
		{"a queue that never drains is one in the end", 1, 150 * ms, false, symptoms{}, mostStrain, 1600 * ms},
		{"and an overflow that goes on", 1, 0, false, symptoms{overflowing: true}, mostStrain, 1600 * ms},
		{"and a link with nothing to spare", 1, 0, false, symptoms{marginal: true}, mostStrain, 1600 * ms},
		{"frames that go stale hide a fall, and count for more", 1, 0, true, symptoms{}, step, 200 * ms},
		{"other cameras' queue is cured by shedding", 0.5, 150 * ms, false, symptoms{queue: ofOthers}, leastFull, 400 * ms},
		{"what may be TCP's slow start is waited out", 0.5, 280 * ms, false, symptoms{queue: maybeOfTCP}, slowStart, 1400 * ms},
		{"and its queue counts for less", 1, 150 * ms, false, symptoms{queue: maybeOfTCP}, 2400 * ms, 2600 * ms},
		{"TCP's queue is none", 0.9, 200 * ms, false, symptoms{queue: ofTCP}, never, never},
		{"nor are its drops", 1, 50 * ms, false, symptoms{queue: ofTCP, overflowing: true, loss: 0.1}, never, never},
		{"unless they are beyond repair", 1, 50 * ms, false, symptoms{queue: ofTCP, overflowing: true, loss: 0.3}, mostStrain, 1600 * ms},
		{"or the queue leaves no frame on time", 1, 320 * ms, false, symptoms{queue: ofTCP}, mostStrain, 1600 * ms},
	} {
		var s shortage
		called := never
		for at := step; at < forever && called == never; at += step {
			r := reading{delivery: delivery{video.Times(tc.delivered).In(step), step}, queue: tc.queue}
			if _, short := s.observe(r, load{spare: 300 * ms, broke: tc.broke}, need{mean: video, least: video}, tc.link); short {
				called = at
			}
		}
		if called < tc.from || called > tc.to {
			t.Errorf("%s: called after %v, want %v to %v", tc.rule, called, tc.from, tc.to)
		}
	}
}

func TestWhoseQueueItIs(t *testing.T) {
	type verdict struct{ queued, mayBeTCP, gaveWay bool }
	const calm, changeOfLoad = 0, -1
	for _, tc := range []struct {
		rule       string
		bottleneck units.Bitrate   // after the first second, in which it is 20 Mbps
		queues     []time.Duration // for a second each
		want       verdict
	}{
		{"on a tight link it is our own", 6 * units.Mbps, []time.Duration{calm, 100 * ms}, verdict{}},
		{"out of a calm on a wide one it may be TCP's", 20 * units.Mbps, []time.Duration{calm, 100 * ms}, verdict{true, true, false}},
		{"but not if the link has fallen", 10 * units.Mbps, []time.Duration{calm, 100 * ms}, verdict{true, false, false}},
		{"nor if it was there from the start", 20 * units.Mbps, []time.Duration{100 * ms, 100 * ms}, verdict{true, false, false}},
		{"TCP's falls by itself", 20 * units.Mbps, []time.Duration{calm, 100 * ms, 40 * ms, 100 * ms}, verdict{true, true, true}},
		{"and does not rise past where it fell", 20 * units.Mbps, []time.Duration{calm, 100 * ms, 40 * ms, 150 * ms}, verdict{true, true, false}},
		{"a fall after a shed is our own doing", 20 * units.Mbps, []time.Duration{calm, 100 * ms, changeOfLoad, 100 * ms, 40 * ms}, verdict{true, false, false}},
		{"it is forgotten once it has gone", 20 * units.Mbps, []time.Duration{calm, 100 * ms, 40 * ms, calm}, verdict{}},
	} {
		var c crossTraffic
		now, bottleneck := start, 20*units.Mbps
		for _, queue := range tc.queues {
			if queue == changeOfLoad {
				c.loadChanged(now)
				continue
			}
			for end := now.Add(time.Second); now < end; now = now.Add(step) {
				c.observe(now, queue, 40*ms, bottleneck, video)
			}
			bottleneck = tc.bottleneck
		}
		if got := (verdict{c.queued, c.mayBeTCP(bottleneck), c.gaveWay}); got != tc.want {
			t.Errorf("%s: %+v, want %+v", tc.rule, got, tc.want)
		}
	}
}

func TestAPolicerHoldsThePaceOnlyWhileItIsBelieved(t *testing.T) {
	p, later := policer{rate: video, at: start}, start.Add(10*time.Second)
	if got := p.limit(later, video); got < video.Times(1.05) || got > video.Times(1.15) {
		t.Errorf("10 s after it was met it is %v, want a tenth more than %v", got, video)
	}
	if p.limit(start, 2*video) != video || p.limit(later, 2*video) != unbounded {
		t.Error("one that twice as much video has passed for long was only a dip")
	}
	if p.doubt(time.Second); p.limit(start, video) < video.Times(1.2) {
		t.Errorf("after holding video back for a second to no purpose, it is still %v", p.rate)
	}
}

func TestTheBottleneckRulesAProbeOutButNotForEver(t *testing.T) {
	g := newGovernor(rand.New(rand.NewPCG(1, 1)))
	f := flight{bottleneck: measured(units.Mbps)}
	if got := g.reach(start, &f); got != units.Mbps {
		t.Errorf("on 1 Mbps it would probe up to %v", got)
	}
	if f.bottleneck.scatter = 1; g.reach(start, &f) != 2*units.Mbps {
		t.Errorf("under heavy jitter it would probe up to %v", g.reach(start, &f))
	}
	if got := g.reach(start.Add(ruledOutFor+step), &f); got != unbounded {
		t.Errorf("packet pairs alone still hold it to %v", got)
	}
}

// measured returns a bottleneck that packet pairs have shown to have that rate.
func measured(rate units.Bitrate) bottleneck { return bottleneck{bytes: float64(rate) / 8, seconds: 1} }

// overflowingAt returns the losses of a link that has been overflowing at that rate for a second.
func overflowingAt(rate units.Bitrate) losses {
	return losses{overflowing: true, from: start.Add(-time.Second), to: start, passed: rate.In(time.Second)}
}

// onLink returns a sender whose uplink has that rate, and nothing else on it.
func onLink(rate units.Bitrate) (*Sender, *governor) {
	s := Publish(Config{}, NewSource(media.VP8, rand.New(rand.NewPCG(1, 1))))
	s.flight.bottleneck, s.flight.Gauge.Noise = measured(rate), 0
	return s, &s.source.governor
}

// addTCP has TCP keep a short queue on the uplink, as it has for a minute.
func addTCP(g *governor) {
	g.estimate.Elastic, g.others = true, crossTraffic{queued: true, queue: 50 * ms, since: start.Add(-time.Minute)}
}

func TestADeepQueueIsTCPsOnlyOnceItHasGivenWay(t *testing.T) {
	_, g := onLink(20 * units.Mbps)
	addTCP(g)
	if g.others.queue = 200 * ms; g.besideTCP() {
		t.Error("one that has only ever risen is taken for TCP's")
	}
	if g.others.gaveWay = true; !g.besideTCP() {
		t.Error("one that has fallen is not")
	}
}

func TestBesideTCPTheTargetIsAShareAndNothingIsProbed(t *testing.T) {
	s, g := onLink(20 * units.Mbps)
	addTCP(g)
	if target, _ := g.target(start, &s.flight, 0); target < 8*units.Mbps || target > 10*units.Mbps || g.reach(start, &s.flight) != 0 {
		t.Errorf("the target is %v, and it would probe up to %v", target, g.reach(start, &s.flight))
	}
}

func TestAnOverflowWithNoQueueIsAPolicerAndAProbesIsNoShortage(t *testing.T) {
	for _, probing := range []bool{false, true} {
		s, g := onLink(100 * units.Mbps)
		if s.flight.losses = overflowingAt(video); probing {
			g.cluster.ID = 1
		}
		g.measure(start.Add(-time.Second), reading{}, &s.flight, &load{})
		if g.symptoms(start, &s.flight, need{mean: video, least: video}).marginal {
			t.Error("one overflow, which may be chance, makes the link marginal")
		}
		g.measure(start, reading{}, &s.flight, &load{})
		got := g.symptoms(start, &s.flight, need{mean: video, least: video})
		if g.policer.rate != video || got.overflowing == probing || got.marginal == probing {
			t.Errorf("probing %v: a policer of %v, and %+v", probing, g.policer.rate, got)
		}
	}
}

func TestAShedThatIsNotUrgentGivesNotice(t *testing.T) {
	for harmless, want := range map[bool]int{true: 3, false: 2} {
		s, g := onLink(video)
		rungs := selector.Needs{{Live: true}, {Live: true}, {Live: true}}
		s.flight.Gauge.Take(start, start, []path.Sample{{Sent: path.Sent{At: start}, Lost: true}})
		if g.shed(start, &selector.Input{Needs: &rungs}, &s.flight, harmless); s.flight.Gauge.Loss.Recent() != 0 {
			t.Error("the losses of the layer that has gone are held against the rest")
		}
		if g.sending(start) != want || g.sending(start.Add(notice)) != 2 {
			t.Errorf("harmless %v: %d layers are sent at first, and %d later", harmless, g.sending(start), g.sending(start.Add(notice)))
		}
	}
}

func TestThePaceAndTheRoomForInsurance(t *testing.T) {
	const mbps = float64(units.Mbps)
	for _, tc := range []struct {
		rule       string
		link       func(*flight, *governor) // on 20 Mbps, with 5 of video
		pace, room float64
		even       bool
	}{
		{"an ample link takes twice the video, in bursts", func(*flight, *governor) {}, 10, 4, false},
		{"a queue is better kept here", func(f *flight, _ *governor) { f.bottleneck = measured(6 * units.Mbps) }, 6, 0.4, false},
		{"but too narrow a link must show", func(f *flight, _ *governor) { f.bottleneck = measured(units.Mbps) }, 5.15, 0, false},
		{"and one that is just enough must drain", func(f *flight, _ *governor) { f.bottleneck, f.queue = measured(5100*units.Kbps), 30*ms }, 5, 0, false},
		{"a policer's bucket is kept for keyframes", func(_ *flight, g *governor) { g.policer = policer{rate: 8 * units.Mbps, at: start} }, 8, 1.1, true},
		{"an overflow is not fed", func(f *flight, _ *governor) { f.losses = overflowingAt(7 * units.Mbps) }, 7, 4, true},
		{"TCP's queue is nearly full", func(_ *flight, g *governor) { addTCP(g) }, 7.5, 4, true},
		{"a limit that the estimator has met leaves less room", func(_ *flight, g *governor) { g.estimate.Limited, g.estimate.Likely = true, video }, 10, 0, false},
		{"neighbours under strain leave none", func(_ *flight, g *governor) { g.others.queued, g.shortage.strain = true, step }, 10, 0, false},
		{"a fall is followed before packet pairs show it", func(f *flight, _ *governor) {
			for n := range time.Duration(50) { // sent at 10 Mbps, and served at 6.25
				sent := start.Add(n * ms)
				f.Gauge.Take(sent, sent, []path.Sample{{Sent: path.Sent{At: sent, Size: 1250}, Arrived: n * 1600 * time.Microsecond}})
				f.Gauge.Noise = 0
			}
		}, 6.25, 4, false},
	} {
		s, g := onLink(20 * units.Mbps)
		tc.link(&s.flight, g)
		pace, room, even := float64(s.pace(start, video))/mbps, float64(s.room(start, video))/mbps, s.dropsBursts(start, video)
		if math.Abs(pace-tc.pace) > 0.05 || math.Abs(room-tc.room) > 0.05 || even != tc.even {
			t.Errorf("%s: a pace of %.2f, even %v, and room for %.2f Mbps", tc.rule, pace, even, room)
		}
	}
}

func TestAProbeEndsWhenVideoIsHeldBack(t *testing.T) {
	s, g := onLink(video)
	g.cluster = probe.Cluster{ID: 1, Rate: video, Until: start.Add(time.Second), Packet: 1000}
	s.Out, s.lanes, s.flight.LastSent = nowhere{}, []lane{{}}, start
	s.flight.Gauge.Queue = time.Second
	addTCP(g)
	if s.sendPaced(start, &media.Ladder{}, video); s.flight.Pacer.Train().ID != 0 {
		t.Error("it goes on into a queue of a second")
	}
}

type nowhere struct{}

func (nowhere) Send(session.ID, []byte, []byte) {}

func TestOnePacketPairSaysLittle(t *testing.T) {
	var b bottleneck
	for _, s := range []path.Sample{
		{Sent: path.Sent{At: start, Size: 1200}},
		{Sent: path.Sent{At: start, Size: 200}, Arrived: ms},
		{Sent: path.Sent{At: start.Add(step), Size: 1200}, Arrived: step},
	} {
		b.add(&s)
	}
	if rate := 1600 * units.Kbps; b.rate() != rate || b.ceiling() < rate.Times(1.1) || b.floor() > rate.Times(0.9) {
		t.Errorf("%v, between %v and %v", b.rate(), b.floor(), b.ceiling())
	}
}

func TestTheForecastGoesByWhatIsInFlightAndNotByAQueueThatHasDrained(t *testing.T) {
	f := flight{queue: 150 * ms, recent: delivery{62_500, time.Second}} // 500 kbps
	f.Gauge.Queue, f.Gauge.Lag = 150*ms, 60*ms
	for range 5 {
		f.Ledger.Add(path.Sent{At: start, Size: 1250})
	}
	if got := f.wait(start, false); got != 40*ms {
		t.Errorf("a wait of %v behind 100 ms of packets, of which 60 ms are only unreported", got)
	}
}
