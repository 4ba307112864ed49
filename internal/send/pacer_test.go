package send

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/probe"
)

func TestAnEvenPaceKeepsItsRateThoughEveryWakeIsLate(t *testing.T) {
	const rate, size, late = 4200 * units.Kbps, 1250, time.Millisecond
	start := units.Instant(time.Hour)
	p, now, sent := Pacer{Even: true}, start, units.Bytes(0)
	for ; now < start.Add(time.Second); sent += size {
		if due := p.Due(now, size, true); due > now {
			now = due.Add(late)
		}
		p.Sent(now, size, rate)
	}
	if got := sent.Over(now.Sub(start)); got < rate.Times(0.99) || got > rate.Times(1.01) {
		t.Errorf("sent at %v, want %v", got, rate)
	}
}

func TestATrainLeavesInClumpsOnlyIfItCanAndTheLinkHasTakenThem(t *testing.T) {
	const rate, size, ms = 9600 * units.Kbps, 1200, time.Millisecond // a packet each millisecond
	for _, tc := range []struct {
		rule     string
		pressed  bool
		coarse   bool
		harmless units.Bytes
		length   time.Duration
		wakes    int
	}{
		{"a relay with time to spare sends packets singly", false, false, 20_000, 400 * ms, 400},
		{"a pressed one is woken a tenth as often", true, false, 20_000, 400 * ms, 40},
		{"but not on a link that has taken no clump", true, false, 0, 400 * ms, 400},
		{"nor for a scout, which is too short", true, false, 20_000, 40 * ms, 40},
		{"a coarse train needs no pressure", false, true, 20_000, 400 * ms, 40},
		{"but it needs a fast link", false, true, 6000, 400 * ms, 400},
	} {
		start := units.Instant(time.Hour)
		p, order := Pacer{lastSent: start}, probe.Cluster{ID: 1, Rate: rate, Until: start.Add(tc.length + 1), Packet: size, Coarse: tc.coarse}
		if tc.harmless > 0 {
			p.clump.Arrived(start, tc.harmless, 0)
		}
		wakes, packets := -1, 0
		for now := start; p.Follow(now, order, tc.pressed); now = p.Due(now, size, false) {
			for wakes++; p.Due(now, size, false) <= now; packets++ {
				p.Sent(now, size, rate)
			}
		}
		if wakes != tc.wakes || packets != int(tc.length/ms) {
			t.Errorf("%s: %d packets in %d wakes", tc.rule, packets, wakes)
		}
	}
}

func TestVideoWaitsUntilATrainsQueueHasGone(t *testing.T) {
	const link, size, ms = 480 * units.Kbps, 600, time.Millisecond // a packet takes 10 ms
	for packets, want := range map[int]time.Duration{4: 40 * ms, 40: longestDrain} {
		var p Pacer
		now := units.Instant(time.Hour)
		p.Follow(now, probe.Cluster{ID: 1, Rate: 100 * link, Until: now.Add(time.Second), Drain: link}, false)
		for range packets {
			p.Sent(now, size, link)
		}
		if p.Cut(); p.Due(now, size, true) != now.Add(want) {
			t.Errorf("after %d packets video waits %v, want %v", packets, p.Due(now, size, true).Sub(now), want)
		}
	}
}

func TestAStrainedRelaysRampLeavesWithTheFramesAndKeepsItsRate(t *testing.T) {
	const rate, size, frames, interval, ms = 4800 * units.Kbps, 1200, 30, 33, time.Millisecond // a packet in 2 ms
	for _, tc := range []struct {
		rule        string
		strained    bool
		harmless    units.Bytes
		least, most int // sends
	}{
		{"with time to spare, a clump leaves every 10 ms", false, 27_000, 3 * frames, 5 * frames},
		{"strained, padding needs no sends of its own", true, 27_000, frames, frames},
		{"unless the link has taken only small clumps", true, 3000, 4 * frames, 6 * frames},
	} {
		start := units.Instant(time.Hour)
		p := Pacer{lastSent: start, Strained: tc.strained}
		p.clump.Arrived(start, tc.harmless, 0)
		order := probe.Cluster{ID: 1, Rate: rate, Until: units.Never, Packet: size, Coarse: true}
		sends, packets, video := 0, 0, 0
		for i := range frames * interval {
			now, before := start.Add(time.Duration(i)*ms), packets
			if p.Follow(now, order, true); i%interval == 0 {
				video += 5
			} else if !tc.strained && now.Sub(p.lastSent) < coarsest {
				continue // its timer is not due
			}
			for ; p.Due(now, size, video > 0) <= now; packets, video = packets+1, max(video-1, 0) {
				p.Sent(now, size, rate)
			}
			sends += min(packets-before, 1)
			if sent := units.Bytes(packets-before) * size; sent > tc.harmless+2*size {
				t.Fatalf("%s: %d bytes left at once", tc.rule, sent)
			}
		}
		if want := frames * interval / 2; sends < tc.least || sends > tc.most || packets < want-10 || packets > want+10 {
			t.Errorf("%s: %d packets in %d sends, want about %d in %d to %d", tc.rule, packets, sends, want, tc.least, tc.most)
		}
	}
}

func TestAPressedRelayKeepsThePaceThoughItsLoopComesRoundSeldom(t *testing.T) {
	const rate, size = 2 * units.Mbps, 1200
	for _, turn := range []time.Duration{time.Millisecond, 8 * time.Millisecond, 30 * time.Millisecond, 75 * time.Millisecond} {
		for _, even := range []bool{false, true} {
			p, now, sent := Pacer{Even: even}, units.Instant(time.Hour), units.Bytes(0)
			// wake sends what is due of an endless backlog.
			wake := func() (together units.Bytes) {
				for p.Follow(now, probe.Cluster{}, true); p.Due(now, size, true) <= now; together += size {
					p.Sent(now, size, rate)
				}
				return together
			}
			for range 3 * time.Second / turn {
				sent, now = sent+wake(), now.Add(turn)
			}
			if got := sent.Over(3*time.Second - turn); got < rate.Times(0.98) || got > rate.Times(1.02) {
				t.Errorf("with turns of %v, and even %v, it sent %v", turn, even, got)
			}
			now = now.Add(time.Second)
			if together := wake(); together > rate.In(longestTurn+2*burst)+size {
				t.Errorf("after a pause it sent %v at once", together)
			}
		}
	}
}
