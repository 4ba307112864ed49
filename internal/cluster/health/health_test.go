package health

import (
	"net/netip"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Whole clusters, with video and faults, are run by lab/sim.

type viewer struct {
	network Network
	trail   Trail
	counts  Counts
	layer   media.Layer
}

// bench is a relay with some viewers, each of whom is sent 50 packets a sample.
type bench struct {
	Monitor
	now     units.Instant
	viewers []viewer
	region  Region
}

func well() Peer {
	return Peer{Ready: true, Report: &Report{Viewers: Tally{Networks: 20 * window}, SteadyMs: time.Hour.Milliseconds(), Spare: 100}}
}

func newBench(viewers int, address func(i byte) [4]byte) *bench {
	b := &bench{now: units.Instant(time.Hour), region: Region{well(), well()}}
	b.Monitor = NewMonitor(b.now)
	for i := range byte(viewers) {
		b.viewers = append(b.viewers, viewer{network: NetworkOf("", netip.AddrFrom4(address(i))), layer: 1})
	}
	return b
}

func scattered(i byte) [4]byte { return [4]byte{198, 18, i, 1} }

// run has the first lossy viewers lose a tenth of their packets, for a time.
func (b *bench) run(d time.Duration, lossy int) {
	for range d / SampleEvery {
		census := Census{}
		for i := range b.viewers {
			v := &b.viewers[i]
			if v.counts.Packets += 50; i < lossy {
				v.counts.Lost += 5
			}
			census.Add(v.network, &v.trail, v.counts, v.layer)
		}
		b.now = b.now.Add(SampleEvery)
		b.Note(b.now, Sample{Viewers: census})
		b.Judge(b.now, b.region)
	}
}

func TestWhichLossIsTheRelaysOwn(t *testing.T) {
	const second = time.Second
	turnsLossy := func(viewers int) func(*bench) {
		return func(b *bench) { b.run(5*second, 0); b.run(3*second, viewers) }
	}
	among := func(region ...Peer) func(*bench) {
		return func(b *bench) { b.region = region; turnsLossy(20)(b) }
	}
	briefLoss := func(lowered int) func(*bench) {
		return func(b *bench) {
			b.run(5*second, 0)
			b.run(second, 20)
			for i := range lowered {
				b.viewers[i].layer = media.Base
			}
			b.run(4*second, 0)
		}
	}
	lossy, suspect, silent, down := well(), well(), Peer{Ready: true}, Peer{}
	lossy.Report.Viewers.Lossy, suspect.Report.Suspects = 10*window, PacketLoss
	for _, tc := range []struct {
		rule    string
		viewers int
		address func(byte) [4]byte
		story   func(*bench)
		want    Cause
	}{
		{"most of many networks turn lossy", 20, scattered, turnsLossy(12), PacketLoss},
		{"half are not enough", 20, scattered, turnsLossy(10), ""},
		{"nor all of a few", 7, scattered, turnsLossy(7), ""},
		{"nor many addresses of one network", 20, func(i byte) [4]byte { return [4]byte{198, 18, 0, i} }, turnsLossy(20), ""},
		{"nor paths that came lossy", 20, scattered, func(b *bench) { b.run(time.Minute, 20) }, ""},
		{"a second of loss is a hiccup", 20, scattered, briefLoss(2), ""},
		{"unless it leaves several networks on lower layers", 20, scattered, briefLoss(3), PacketLoss},
		{"the peers' viewers do about as badly", 20, scattered, among(lossy, lossy), ""},
		{"one peer of two suspects itself too", 20, scattered, among(well(), suspect), ""},
		{"or is down", 20, scattered, among(well(), down), ""},
		{"half of the region would be left", 20, scattered, among(well(), well(), down), PacketLoss},
		{"one peer's word is enough", 20, scattered, among(well(), silent), PacketLoss},
		{"but it takes one", 20, scattered, among(silent, silent), ""},
		{"a relay with no peer has nobody to compare with", 20, scattered, among(), ""},
	} {
		b := newBench(tc.viewers, tc.address)
		if tc.story(b); b.Impaired() != tc.want {
			t.Errorf("%s: impaired by %q, want %q", tc.rule, b.Impaired(), tc.want)
		}
	}
}

func TestTheHoldDoublesUpToALimitAndIsForgotten(t *testing.T) {
	b := newBench(20, scattered)
	b.run(5*time.Second, 0)
	relapse := func(want time.Duration) {
		t.Helper()
		b.run(3*time.Second, 20)
		if b.run(want, 0); b.Impaired() == "" {
			t.Fatalf("it was held for under %v", want)
		}
		if b.run(window*SampleEvery, 0); b.Impaired() != "" {
			t.Fatalf("it was held for over %v", want)
		}
	}
	for _, seconds := range []time.Duration{20, 40, 80, 160, 320, 600, 600} {
		relapse(seconds * time.Second)
	}
	b.run(mostHold, 0)
	relapse(leastHold)
}

func TestWhichOutagesAreFlapping(t *testing.T) {
	for _, tc := range []struct {
		rule         string
		outages      int
		apart        time.Duration
		peersSteady  time.Duration
		wantImpaired bool
	}{
		{"three in a minute", 3, 20 * time.Second, time.Hour, true},
		{"two are not enough", 2, 5 * time.Second, time.Hour, false},
		{"nor three that are further apart", 3, 40 * time.Second, time.Hour, false},
		{"a cut that relapses as it heals is one", 3, SampleEvery, time.Hour, false},
		{"unless it goes on doing so", 7, SampleEvery, time.Hour, true},
		{"peers that stalled or restarted meanwhile may be to blame", 3, 20 * time.Second, 30 * time.Second, false},
	} {
		b := newBench(0, nil)
		for _, p := range b.region {
			p.Report.SteadyMs = tc.peersSteady.Milliseconds()
		}
		for range tc.outages {
			b.run(tc.apart, 0)
			b.Outage(b.now)
		}
		if b.run(time.Second, 0); (b.Impaired() == Flapping) != tc.wantImpaired {
			t.Errorf("%s: impaired by %q", tc.rule, b.Impaired())
		}
	}
}
