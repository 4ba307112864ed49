package netem

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	start = units.Instant(time.Hour)
	ms    = time.Millisecond
	size  = 1250 // bytes: 10,000 bits
)

// trip is one packet's, in time since the start.
type trip struct {
	flow          uint32
	sent, arrived time.Duration
	Fate
}

type trips []trip

// offer sends evenly spaced packets for a time, one flow at each rate.
func offer(p *Pipe, length time.Duration, rates ...units.Bitrate) trips {
	var all trips
	for flow, rate := range rates {
		for at := time.Duration(0); at < length; at += rate.TimeFor(size) {
			all = append(all, trip{flow: uint32(flow), sent: at})
		}
	}
	slices.SortStableFunc(all, func(a, b trip) int { return int(a.sent - b.sent) })
	settle := func(i uint64, fate Fate) { all[i].Fate, all[i].arrived = fate, fate.Arrives.Sub(start) }
	release := func(until units.Instant) {
		for p.Due() < until {
			if tag, fate, ok := p.Leave(p.Due()); ok {
				settle(tag, fate)
			}
		}
	}
	for i, t := range all {
		release(start.Add(t.sent))
		settle(uint64(i), p.Enter(start.Add(t.sent), Packet{Size: size, Flow: t.flow, Tag: uint64(i)}))
	}
	release(units.Never)
	return all
}

func forward(lane Lane, delay time.Duration) *Pipe {
	return New(Spec{Lane: lane, Delay: delay}, start, 1).Forward
}

func (all trips) where(keep func(trip) bool) trips {
	return slices.DeleteFunc(slices.Clone(all), func(t trip) bool { return !keep(t) })
}

func (all trips) between(from, until time.Duration) trips {
	return all.where(func(t trip) bool { return t.Verdict == Delivered && from <= t.arrived && t.arrived < until })
}

func (all trips) mbps(from, until time.Duration) float64 {
	return float64(units.Bytes(size*len(all.between(from, until))).Over(until-from)) / float64(units.Mbps)
}

func (all trips) share(is func(trip) bool) float64 {
	return float64(len(all.where(is))) / float64(len(all))
}

func (all trips) delayMillis() (mean, deviation float64) {
	for _, t := range all {
		d := float64(t.arrived-t.sent) / float64(ms)
		mean, deviation = mean+d/float64(len(all)), deviation+d*d/float64(len(all))
	}
	return mean, math.Sqrt(max(0, deviation-mean*mean))
}

func (all trips) inOrder() bool {
	return slices.IsSortedFunc(all, func(a, b trip) int { return int(a.arrived - b.arrived) })
}

// bursts counts the runs of dropped packets.
func (all trips) bursts() (count float64) {
	for i := 1; i < len(all); i++ {
		if dropped(all[i]) && !dropped(all[i-1]) {
			count++
		}
	}
	return count
}

func dropped(t trip) bool { return t.Verdict != Delivered }

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if t.Logf("%s: %.4g", what, got); !(math.Abs(got-want) <= within) {
		t.Errorf("%s is %.4g, want %.4g ± %.2g", what, got, want, within)
	}
}

func TestAnIdleLinkTakesItsDelayPlusOnePacketTime(t *testing.T) {
	for _, kind := range []Discipline{DropTail, CoDel, FQCoDel} {
		mean, deviation := offer(forward(Lane{Capacity: 2 * units.Mbps, Queue: Queue{Kind: kind}}, 20*ms), time.Second, units.Mbps).delayMillis()
		near(t, "delay", mean+deviation, 25, 0.001)
	}
}

func TestAFullQueueDelaysByItsSizeAndPassesItsCapacity(t *testing.T) {
	lane := Lane{Capacity: 4 * units.Mbps, Queue: Queue{Size: 100 * ms}, Steps: []Step{{20 * time.Second, 8 * units.Mbps}, {10 * time.Second, units.Mbps}}}
	got := offer(forward(lane, 0), 30*time.Second, 10*units.Mbps)
	for i, want := range []struct{ mbps, delay float64 }{{4, 100}, {1, 400}, {8, 50}} {
		from := time.Duration(10*i+1) * time.Second
		near(t, "rate", got.mbps(from, from+8*time.Second), want.mbps, 0.002)
		mean, _ := got.between(from, from+8*time.Second).delayMillis()
		near(t, "delay", mean, want.delay, 1)
	}
}

func TestAQueueHoldsAtLeastTwoFullPackets(t *testing.T) {
	p := forward(Lane{Capacity: 100 * units.Kbps, Queue: Queue{Size: ms}}, 0)
	for i, want := range []Verdict{Delivered, Delivered, Overflowed} {
		if got := p.Enter(start, Packet{Size: MTU}).Verdict; got != want {
			t.Errorf("packet %d was %v, want %v", i, got, want)
		}
	}
}

func TestAPolicerPassesItsBucketThenItsRateAndNeverDelays(t *testing.T) {
	got := offer(forward(Lane{Capacity: units.Mbps, Queue: Queue{Kind: Policer, Size: 500 * ms}}, 0), 10*time.Second, 2*units.Mbps)
	near(t, "rate on the bucket", got.mbps(0, 480*ms), 2, 0)
	near(t, "rate after it", got.mbps(time.Second, 10*time.Second), 1, 0.002)
	mean, _ := got.between(0, time.Hour).delayMillis()
	near(t, "delay", mean, 0, 0)
}

func TestAShaperPassesItsBucketAtOnceAndQueuesTheRest(t *testing.T) {
	lane := Lane{Capacity: units.Mbps, Queue: Queue{Kind: Shaper, Size: 100 * ms, Burst: 40 * ms}, Steps: []Step{{time.Second, 2 * units.Mbps}}}
	p := forward(lane, 0)
	for _, burst := range []struct{ at, spacing time.Duration }{{0, 10 * ms}, {2 * time.Second, 5 * ms}} {
		for i := range time.Duration(14) { // four in the bucket, and ten in the queue
			fate := p.Enter(start.Add(burst.at), Packet{Size: size})
			near(t, "wait", (fate.Arrives.Sub(start) - burst.at).Seconds(), (max(0, i-3) * burst.spacing).Seconds(), 1e-6)
		}
		if got := p.Enter(start.Add(burst.at), Packet{Size: size}).Verdict; got != Overflowed {
			t.Errorf("one more was %v", got)
		}
	}
}

func TestCoDelDropsByItsControlLaw(t *testing.T) {
	got := offer(forward(Lane{Capacity: 10 * units.Mbps, Queue: Queue{Kind: CoDel, Size: time.Second}}, 0), 2*time.Second, 20*units.Mbps).where(dropped)
	// At twice the capacity, a packet reaches the head at twice the time that it was sent.
	want := 110.0 // 10 ms to pass the target, and one interval
	for i, drop := range got[:8] {
		near(t, "time of a drop", 2*float64(drop.sent)/float64(ms)-float64(i), want, 2)
		want += 100 / math.Sqrt(float64(i+1))
	}
}

func TestCoDelKeepsATCPQueueShort(t *testing.T) {
	for kind, want := range map[Discipline][2]float64{CoDel: {4, 3}, DropTail: {225, 40}} {
		lane := Lane{Capacity: 20 * units.Mbps, Queue: Queue{Kind: kind}, Cross: []Cross{{Kind: TCP}}}
		mean, _ := offer(forward(lane, 0), 400*time.Second, 100*units.Kbps).between(10*time.Second, time.Hour).delayMillis()
		near(t, "delay", mean, want[0], want[1])
	}
}

func TestFairQueueingSharesMaxMinAndSparesTheModest(t *testing.T) {
	got := offer(forward(Lane{Capacity: 9 * units.Mbps, Queue: Queue{Kind: FQCoDel}}, 0), 10*time.Second, units.Mbps, 6*units.Mbps, 30*units.Mbps)
	for flow, want := range []float64{1, 4, 4} {
		own := got.where(func(t trip) bool { return t.flow == uint32(flow) })
		near(t, "rate", own.mbps(time.Second, 10*time.Second), want, 0.02)
		if mean, _ := own.between(0, time.Hour).delayMillis(); flow == 0 {
			near(t, "the modest flow's delay", mean, 2, 1)
		}
	}
	near(t, "share never told", got.share(func(t trip) bool { return t.Verdict == Held }), 0, 0)
}

func TestLossHasItsRateAndBurstLength(t *testing.T) {
	for _, loss := range []Loss{{Rate: 0.02, Burst: 1}, {Rate: 0.01, Burst: 3}, {Rate: 0.5, Burst: 2}} {
		got := offer(forward(Lane{Loss: loss}, 0), 30*time.Second, 100*units.Mbps)
		near(t, "loss", got.share(dropped), loss.Rate, loss.Rate/10)
		near(t, "burst", float64(len(got.where(dropped)))/got.bursts(), loss.Burst, loss.Burst/12)
	}
	near(t, "total loss", offer(forward(Lane{Loss: Loss{Rate: 1}}, 0), time.Second, units.Mbps).share(dropped), 1, 0)
}

func TestBurstsInTimeLastAsLongAtAnyRate(t *testing.T) {
	for _, rate := range []units.Bitrate{5 * units.Mbps, 20 * units.Mbps} {
		got := offer(forward(Lane{Loss: Loss{Rate: 0.1, Lasts: 30 * ms}}, 0), 200*time.Second, rate)
		lost := float64(len(got.where(dropped)))
		near(t, "loss", lost/float64(len(got)), 0.1, 0.015)
		near(t, "milliseconds a burst", lost/got.bursts()*float64(rate.TimeFor(size))/float64(ms), 30, 4)
	}
}

func TestABurstInTimeHitsEveryUserOfTheLink(t *testing.T) {
	loss, d := Loss{Rate: 0.3, Lasts: 30 * ms}, dice{1, 0}
	video, download := newRandomLoss(loss, start, d, forLoss), newRandomLoss(loss, start, d, forCross)
	for at := start; at < start.Add(time.Second); at = at.Add(ms) {
		if video.loses(at) != download.loses(at) {
			t.Fatalf("at %v only one of them lost a packet", at.Sub(start))
		}
	}
}

func TestJitterThatReordersDelaysEachPacketOnItsOwn(t *testing.T) {
	p := forward(Lane{Jitter: 5 * ms, JitterReorders: true}, 50*ms)
	got := offer(p, 2*time.Second, 200*units.Mbps)
	mean, deviation := got.delayMillis()
	near(t, "mean", mean, 50, 0.1)
	near(t, "deviation", deviation, 5, 0.1)
	passed := 0.0
	for i := 1; i < len(got); i++ {
		if got[i].arrived < got[i-1].arrived {
			passed++
		}
	}
	near(t, "share that pass the one before", passed/float64(len(got)), 0.5, 0.01)
	if p.InOrder() {
		t.Error("the pipe says that it keeps order")
	}
	batched := offer(forward(Lane{Jitter: 5 * ms, JitterReorders: true, Batch: 8 * ms}, 50*ms), time.Second, 10*units.Mbps)
	near(t, "share between batches", batched.share(func(t trip) bool { return (t.arrived-batched[0].arrived)%(8*ms) != 0 }), 0, 0)
	if batched.inOrder() {
		t.Error("batches put the packets back in order")
	}
}

func TestJitterKeepsOrderAndItsSizeAtAnyRate(t *testing.T) {
	for _, rate := range []units.Bitrate{100 * units.Kbps, 4 * units.Mbps, 200 * units.Mbps} {
		p := forward(Lane{Jitter: 5 * ms}, 50*ms)
		got := offer(p, 20*time.Second, rate)
		mean, deviation := got.delayMillis()
		near(t, "mean", mean, 51, 2)
		near(t, "deviation", deviation, 4.7, 0.7)
		near(t, "share beyond three deviations", got.share(func(t trip) bool { return (t.arrived - t.sent - 50*ms).Abs() > 15*ms }), 0, 0)
		if !got.inOrder() || !p.InOrder() || p.LeastDelay() != 35*ms {
			t.Errorf("at %v: out of order, or a least delay of %v", rate, p.LeastDelay())
		}
	}
}

func TestBatchesComeOneIntervalApart(t *testing.T) {
	got := offer(forward(Lane{Batch: 8 * ms}, 0), time.Second, 10*units.Mbps)
	for i := 1; i < len(got); i++ {
		if gap, wait := got[i].arrived-got[i-1].arrived, got[i].arrived-got[i].sent; gap != 0 && gap != 8*ms || wait < 0 || wait >= 8*ms {
			t.Fatalf("packet %d waited %v, and came %v after the last", i, wait, gap)
		}
	}
}

func TestReorderingAndDuplicationHaveTheirShares(t *testing.T) {
	got := offer(forward(Lane{Reorder: 0.02, Duplicate: 0.05}, 0), 10*time.Second, 100*units.Mbps)
	near(t, "held", got.share(func(t trip) bool { return t.arrived-t.sent == ReorderHold }), 0.02, 0.002)
	near(t, "prompt", got.share(func(t trip) bool { return t.arrived == t.sent }), 0.98, 0.002)
	near(t, "twice", got.share(func(t trip) bool { return t.Twice }), 0.05, 0.003)
}

func TestOnlyDelayAndOutagesActBothWays(t *testing.T) {
	spec := Spec{Lane: Lane{Capacity: 2 * units.Mbps, Loss: Loss{Rate: 0.5}}, Delay: 7 * ms, Outages: []Outage{{time.Second, time.Second}}}
	link := New(spec, start, 1)
	back := offer(link.Reverse, 4*time.Second, 10*units.Mbps)
	mean, _ := back.between(0, time.Hour).delayMillis()
	near(t, "delay back", mean, 7, 1e-6)
	near(t, "lost on the way back", back.share(dropped), 0.25, 0)
	near(t, "rate in the outage, queued packets too", offer(link.Forward, 4*time.Second, 10*units.Mbps).mbps(1007*ms, 2007*ms), 0, 0)
}

func TestCrossTrafficTakesItsRateInItsTime(t *testing.T) {
	// Fair queueing gives a greedy flow just what the others leave.
	left := func(c Cross, length time.Duration) trips {
		return offer(forward(Lane{Capacity: units.Mbps, Queue: Queue{Kind: FQCoDel}, Cross: []Cross{c}}, 0), length, 2*units.Mbps)
	}
	got := left(Cross{Kind: CBR, Rate: 300 * units.Kbps, From: 10 * time.Second, Until: 20 * time.Second}, 30*time.Second)
	for i, want := range []float64{1, 0.7, 1} {
		near(t, "left by constant traffic", got.mbps(time.Duration(i)*10*time.Second, time.Duration(i+1)*10*time.Second), want, 0.005)
	}
	got = left(Cross{Kind: OnOff, Rate: 400 * units.Kbps, Burst: 100 * ms, Idle: 300 * ms}, 300*time.Second)
	near(t, "left by on/off traffic", got.mbps(0, 300*time.Second), 0.9, 0.015)
	got = left(Cross{Kind: TCP, Flows: 3}, 60*time.Second)
	near(t, "left by three TCPs", got.mbps(5*time.Second, 60*time.Second), 0.27, 0.03)
}

// tcpMbps runs cross traffic alone, and returns the rate that each flow sent.
func tcpMbps(lane Lane, delay time.Duration) (rates []float64) {
	const length = 300 * time.Second
	p := forward(lane, delay)
	p.Enter(start.Add(length), Packet{})
	for _, flow := range p.TCPTallies() {
		rates = append(rates, float64((units.Bytes(flow.Sent)*MTU).Over(length))/float64(units.Mbps))
	}
	return rates
}

func TestTCPFlowsFillALinkAndShareIt(t *testing.T) {
	rates := tcpMbps(Lane{Capacity: 10 * units.Mbps, Queue: Queue{Size: 100 * ms}, Cross: []Cross{{Kind: TCP, Flows: 2}}}, 20*ms)
	near(t, "both", rates[0]+rates[1], 10, 0.1)
	near(t, "one", rates[0], 5, 1)
}

func TestEveryFlavourFillsEveryQueueAgainAfterAnOutage(t *testing.T) {
	for _, flavour := range []Flavour{Reno, CUBIC, BBR} {
		for _, kind := range []Discipline{DropTail, CoDel, FQCoDel, Shaper} {
			lane := Lane{Capacity: 5 * units.Mbps, Queue: Queue{Kind: kind}, Cross: []Cross{{Kind: TCP, Flows: 2, Flavour: flavour}}}
			p := New(Spec{Lane: lane, Delay: 15 * ms, Outages: []Outage{{10 * time.Second, 5 * time.Second}}}, start, 1).Forward
			delivered := func(by time.Duration) units.Bytes {
				p.Enter(start.Add(by), Packet{})
				return units.Bytes(p.TCPTallies()[0].Delivered+p.TCPTallies()[1].Delivered) * MTU
			}
			before := delivered(25 * time.Second)
			if got := (delivered(55*time.Second) - before).Over(30 * time.Second); got < lane.Capacity.Times(0.9) {
				t.Errorf("flavour %d, discipline %d: %v", flavour, kind, got)
			}
		}
	}
}

func TestTCPUnderRandomLossFollowsMathis(t *testing.T) {
	const loss, roundTrip = 0.005, 0.04
	got := tcpMbps(Lane{Capacity: units.Gbps, Loss: Loss{Rate: loss}, Cross: []Cross{{Kind: TCP}}}, 20*ms)[0]
	want := float64(MTU) * 8 / roundTrip * math.Sqrt(1.5/loss) / 1e6
	near(t, "rate", got, want, want/7)
}

func TestATraceLetsOneMTUGoAtEachChanceAndLoops(t *testing.T) {
	trace, err := ReadTrace(strings.NewReader("10\n10\n30\n100\n"))
	if err != nil {
		t.Fatal(err)
	}
	p := forward(Lane{Trace: trace, TraceOffset: 20 * ms}, 0)
	for _, tc := range []struct {
		rule       string
		at         time.Duration
		size       units.Bytes
		wantArrive time.Duration
	}{
		{"the run starts at the offset", 0, 1000, 10 * ms},
		{"small packets share a chance", 0, 500, 10 * ms},
		{"the next waits for the next", 0, 1500, 80 * ms},
		{"the trace loops", 80 * ms, 1500, 90 * ms},
		{"a repeated time is two chances", 80 * ms, 1500, 90 * ms},
		{"unused chances are gone", 311 * ms, 100, 380 * ms},
	} {
		if got := p.Enter(start.Add(tc.at), Packet{Size: tc.size}).Arrives.Sub(start); got != tc.wantArrive {
			t.Errorf("%s: arrives at %v, want %v", tc.rule, got, tc.wantArrive)
		}
	}
	for _, kind := range []Discipline{DropTail, CoDel} {
		got := offer(forward(Lane{Trace: trace, Queue: Queue{Kind: kind}}, 0), 10*time.Second, 5*units.Mbps)
		near(t, "rate", got.mbps(0, 10*time.Second), 0.48, 0.01)
	}
}

func FuzzReadTrace(f *testing.F) {
	for _, text := range []string{"0\n5\n5\n", "", "3\n2", "x", "0"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		trace, err := ReadTrace(strings.NewReader(text))
		if err != nil {
			return
		}
		for n := range int64(3 * len(trace.chances)) {
			if at := trace.Chance(n); trace.CountBefore(at) > n || trace.CountBefore(at+1) <= n {
				t.Fatalf("chance %d at %v is miscounted", n, at)
			}
		}
	})
}

var noisy = Lane{
	Capacity: 20 * units.Mbps, Cross: []Cross{{Kind: TCP}, {Kind: TCP, Flavour: CUBIC}, {Kind: TCP, Flavour: BBR}, {Kind: OnOff, Rate: units.Mbps, Burst: time.Second, Idle: time.Second}},
	Loss: Loss{Rate: 0.01, Burst: 2}, Jitter: 3 * ms, Batch: 5 * ms, Reorder: 0.01, Duplicate: 0.01,
}

func TestTheSeedAloneDecides(t *testing.T) {
	run := func(seed uint64) trips {
		return offer(New(Spec{Lane: noisy}, start, seed).Forward, 5*time.Second, units.Mbps)
	}
	if first := run(1); !reflect.DeepEqual(first, run(1)) || reflect.DeepEqual(first, run(2)) {
		t.Error("one seed gave two results, or two seeds one")
	}
}

func TestOneEffectDoesNotMoveAnothersDraws(t *testing.T) {
	lost := func(lane Lane) trips { return offer(forward(lane, 0), 5*time.Second, units.Mbps).where(dropped) }
	if !reflect.DeepEqual(lost(Lane{Loss: Loss{Rate: 0.1, Burst: 2}}), lost(Lane{Loss: Loss{Rate: 0.1, Burst: 2}, Jitter: ms, Reorder: 0.1, Duplicate: 0.1})) {
		t.Error("jitter, reordering and duplication changed which packets were lost")
	}
}

func TestASuccessorInheritsTheQueue(t *testing.T) {
	old, next := forward(Lane{Capacity: units.Mbps}, 0), forward(Lane{Capacity: 10 * units.Mbps}, 0)
	old.Enter(start, Packet{Size: 10 * size})
	next.Succeed(old)
	near(t, "arrival", next.Enter(start, Packet{Size: size}).Arrives.Sub(start).Seconds(), 0.101, 1e-6)
}

// pusher returns a function that sends one more packet, at 10 Mbps.
func pusher(lane Lane) func() {
	p, now := forward(lane, 20*ms), start
	return func() {
		now = now.Add(ms)
		for _, _, ok := p.Leave(now); ok; _, _, ok = p.Leave(now) {
		}
		p.Enter(now, Packet{Size: size})
	}
}

func TestPacketsAllocateNothing(t *testing.T) {
	for _, kind := range []Discipline{DropTail, CoDel, FQCoDel, Policer, Shaper} {
		lane := noisy
		lane.Queue.Kind = kind
		if got := testing.AllocsPerRun(10_000, pusher(lane)); got != 0 {
			t.Errorf("discipline %d allocates %v times a packet", kind, got)
		}
	}
}

func BenchmarkPacket(b *testing.B) {
	for name, lane := range map[string]Lane{
		"plain":    {},
		"droptail": {Capacity: 20 * units.Mbps},
		"wifi":     {Capacity: 20 * units.Mbps, Jitter: 3 * ms, Batch: 5 * ms, Loss: Loss{Rate: 0.01, Burst: 2}},
		"fq_codel": {Capacity: 9 * units.Mbps, Queue: Queue{Kind: FQCoDel}},
	} {
		b.Run(name, func(b *testing.B) {
			for push := pusher(lane); b.Loop(); {
				push()
			}
		})
	}
}

func TestTheWayBackMayHaveItsOwnDelay(t *testing.T) {
	link := New(Spec{Delay: 100 * ms, Asymmetry: -70 * ms}, start, 1)
	there, back := link.Forward.Enter(start, Packet{Size: size}), link.Reverse.Enter(start, Packet{Size: size})
	if there.Arrives != start.Add(100*ms) || back.Arrives != start.Add(30*ms) || link.Reverse.LeastDelay() != 30*ms {
		t.Errorf("%v there and %v back, want 100ms and 30ms", there.Arrives.Sub(start), back.Arrives.Sub(start))
	}
}
