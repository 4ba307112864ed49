package uplink_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/uplink"
)

const (
	ms, second = time.Millisecond, time.Second
	kbps       = units.Kbps
	step       = 5 * ms
	top        = 2
)

// Each layer's payload, its rate on the wire, and the capacity to keep it and to take it.
var (
	payloads = [...]units.Bitrate{300 * kbps, 1200 * kbps, 3500 * kbps}
	wires    = [...]units.Bitrate{325 * kbps, 1270 * kbps, 3685 * kbps}
	stays    = [...]units.Bitrate{366 * kbps, 1449 * kbps, 4215 * kbps}
	holds    = [...]units.Bitrate{375 * kbps, 1473 * kbps, 4281 * kbps}
)

// office is viewers behind one queue, as a fluid. Each is on a relay of its own,
// with which the others share nothing but the time of day.
type office struct {
	elapsed  time.Duration
	capacity units.Bitrate
	queue    time.Duration
	viewers  []*viewer
	random   *rand.Rand
}

type viewer struct {
	uplink.Member
	booted  units.Instant
	beat    uplink.Clock
	gauge   path.Gauge
	ids     probe.IDs
	sent    []path.Sample
	due     units.Instant
	layer   int
	changed []time.Duration
	claims  func(elapsed time.Duration) time.Duration // the queue that it reports, if it lies
}

func newOffice(viewers int, capacity units.Bitrate) *office {
	o := &office{capacity: capacity, random: rand.New(rand.NewPCG(1, 1))}
	for range viewers {
		v := &viewer{booted: units.Instant(time.Hour) + units.Instant(o.random.Int64N(int64(time.Hour))), gauge: path.NewGauge()}
		v.beat.Set(v.booted, time.Unix(1.8e9, 0).Add(time.Duration(o.random.Int64N(int64(10*ms)))))
		o.viewers = append(o.viewers, v)
	}
	return o
}

func (o *office) run(d time.Duration) {
	for end := o.elapsed + d; o.elapsed < end; o.elapsed += step {
		var load units.Bitrate
		for _, v := range o.viewers {
			load += o.send(v)
		}
		o.queue = min(max(0, o.queue+o.capacity.TimeFor(load.In(step))-step), second)
	}
}

func (o *office) send(v *viewer) units.Bitrate {
	now := v.booted.Add(o.elapsed)
	if len(v.sent) == 10 {
		v.gauge.Take(now, now, v.sent)
		v.Take(now, v.sent, &v.gauge)
		v.sent, v.due = v.sent[:0], 0
	}
	if now >= v.due {
		o.move(now, v)
	}
	rate, sent := wires[v.layer], path.Sent{At: now}
	if order := v.Order(); now < order.Until {
		rate, sent.Train = max(rate, order.Rate), order.ID
	}
	sent.Size = uint16(rate.In(step))
	queue := o.queue
	if v.claims != nil {
		queue = v.claims(o.elapsed)
	}
	v.sent = append(v.sent, path.Sample{Sent: sent, Arrived: o.elapsed + queue})
	return rate
}

// move lets a viewer act, who has found that alone it could have the top layer.
func (o *office) move(now units.Instant, v *viewer) {
	stance := uplink.Stance{Height: v.layer, Wire: wires[v.layer], Stay: stays[v.layer], Hold: holds[v.layer], Budget: 30 * ms}
	if v.layer < top {
		stance.Next, stance.Best, stance.Proved = holds[v.layer+1], holds[top], true
	}
	var move uplink.Move
	switch move, v.due = v.Advance(now, &v.beat, &stance, &v.gauge, o.random, &v.ids); move {
	case uplink.Climb:
		v.layer++
	case uplink.ClimbBest:
		v.layer = top
	case uplink.Yield:
		v.layer--
	default:
		return
	}
	v.changed = append(v.changed, o.elapsed)
}

// holds fails the test unless, for five minutes, everyone has at least the fair
// layer, the total is within 85%, and nobody changes more than four times.
func (o *office) holds(t *testing.T, fair int) {
	t.Helper()
	from := o.elapsed
	for range 300 {
		var total units.Bitrate
		var layers []int
		for _, v := range o.viewers {
			total, layers = total+payloads[v.layer], append(layers, v.layer)
			if n := len(v.changed); n > 4 && v.changed[n-5] >= from {
				t.Fatalf("a viewer changed layer at %v", v.changed)
			}
		}
		if total > o.capacity.Times(0.85) || slices.Min(layers) < fair {
			t.Fatalf("at %v: %v of %v in layers %v, want %d or more for all", o.elapsed, total, o.capacity, layers, fair)
		}
		o.run(second)
	}
}

func TestViewersWhoNeverMeetShareALinkFairlyAndStayPut(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		viewers int
		each    units.Bitrate
		fair    int
	}{
		{"one alone takes the best", 1, 5000 * kbps, top},
		{"so do all where there is room", 20, 5000 * kbps, top},
		{"not where each would fit alone but all would not", 20, 2000 * kbps, 1},
		{"nor where all would fit, but over 85%", 20, 3900 * kbps, 1},
		{"a thin link is not overrun", 20, 600 * kbps, 0},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			o := newOffice(tc.viewers, tc.each*units.Bitrate(tc.viewers))
			o.run(30 * second)
			o.holds(t, tc.fair)
		})
	}
}

func TestACrowdFollowsItsLinkAcrossThe85PercentLine(t *testing.T) {
	o := newOffice(20, 20*5000*kbps)
	o.run(30 * second)
	o.capacity = 20 * 3800 * kbps // nothing overflows
	o.run(30 * second)
	o.holds(t, 1)
	o.capacity = 20 * 5000 * kbps
	o.run(30 * second)
	o.holds(t, top)
}

func TestNobodyTakesAFastLinkOfItsOwnForACrowd(t *testing.T) {
	o := newOffice(1, 50_000*kbps)
	o.run(time.Minute)
	if v := o.viewers[0]; v.Crowded(v.booted.Add(o.elapsed)) || len(v.changed) != 1 {
		t.Errorf("crowded, or not straight to the top: changed at %v", v.changed)
	}
}

func TestALiarPushesNoNeighbourBelowTheFairShare(t *testing.T) {
	for lie, claims := range map[string]func(time.Duration) time.Duration{
		"there is never a queue": func(time.Duration) time.Duration { return 0 },
		"there is always one":    func(elapsed time.Duration) time.Duration { return elapsed % second / 4 },
	} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			o := newOffice(20, 20*2000*kbps)
			o.viewers[0].claims = claims
			o.run(30 * second)
			for range 300 {
				o.run(second)
				if i := slices.IndexFunc(o.viewers[1:], func(v *viewer) bool { return v.layer == 0 }); i >= 0 {
					t.Fatalf("at %v an honest viewer is on the base layer", o.elapsed)
				}
			}
		})
	}
}

func TestANewcomerOrALeaverMovesHardlyAnyone(t *testing.T) {
	o := newOffice(101, 100*2250*kbps)
	all := o.viewers
	o.viewers = all[:100]
	o.run(2 * time.Minute)
	for _, present := range [][]*viewer{all, all[1:]} {
		from := o.elapsed
		o.viewers = present
		o.run(time.Minute)
		moved := 0
		for _, v := range all[1:100] {
			if v.changed[len(v.changed)-1] >= from {
				moved++
			}
		}
		if moved > 5 || all[100].layer == 0 {
			t.Errorf("with %d present, %d others moved and the newcomer is on layer %d", len(present), moved, all[100].layer)
		}
	}
}
