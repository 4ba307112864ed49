package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestAnEdgeShowsTheClustersSpareWhileItsOwnCameraHasNoTimelyVideo(t *testing.T) {
	for how, source := range map[string]media.SourceDelay{"stopped": {}, "late": {Backlog: time.Second, Stale: true}} {
		b := edgeBench()
		began := b.now
		b.run(time.Minute)
		own := b.ranked(b.steered('e', 0), 1)
		beside := func(d time.Duration, sending ...*rival) (shown string) {
			for range d / (100 * ms) {
				b.NamesakeUpstream(b.now, "cam")
				if b.supplyAll("shore", b.supplyOf(began)); len(sending) > 0 {
					shown = b.shown(100*ms, sending...)
					continue
				}
				own.serial++
				b.Receive(b.now, b.now, own.id, control.AppendJSON(nil, control.KindLadder, control.Ladder{Serial: own.serial, Epoch: 1, Timeline: own.timeline, Source: source}))
				b.run(100 * ms)
			}
			return shown
		}
		beside(3*time.Second, own)
		if beside(time.Second); !b.cameras["cam"].inEdge(b.now) {
			t.Errorf("it has been %s for only a second, and has lost the name", how)
		}
		if beside(time.Second); b.cameras["cam"].flowingFromCluster(b.now) == nil {
			t.Errorf("it has been %s for 2 s, and the spare is not shown", how)
		}
		if shown := beside(500*ms, own); shown != "e" {
			t.Errorf("it is no longer %s, and %q is shown", how, shown)
		}
	}
}

func TestAnEdgesStandbyRelayShowsTheSpareOnlyOnceItsPeerHasNoVideo(t *testing.T) {
	b := edgeBench()
	standby, began := b.ranked(b.steered('e', 0), 1), b.now
	for step := range 70 {
		b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1, Dry: step >= 40})
		b.Receive(b.now, b.now, standby.id, control.Ping{Sent: control.StampAt(b.now)}.Append(nil))
		b.NamesakeUpstream(b.now, "cam")
		b.supplyAll("shore", b.supplyOf(began))
		b.run(100 * ms)
		if own := b.cameras["cam"].inEdge(b.now); step < 50 && !own || step > 60 && own {
			t.Fatalf("at step %d, with the video gone from step 40, it shows the edge's own: %v", step, own)
		}
	}
}

func TestAnEdgeKeepsItsOwnCameraBesideALaterOneThatIsTooFarAway(t *testing.T) {
	for trip, want := range map[time.Duration]string{200 * ms: "", 600 * ms: "e"} {
		b := edgeBench()
		own := b.steered('e', 0)
		b.shown(time.Minute, own)
		b.NamesakeUpstream(b.now, "cam")
		b.shown(200*ms, own)
		for _, u := range b.cameras["cam"].upstreams {
			b.Opened(b.now, u.id, session.Terms{RoundTrip: trip})
		}
		for began := b.now; b.now.Sub(began) < 3*time.Second; b.shown(100*ms, own) {
			b.supplyAll("shore", b.supplyOf(began))
		}
		if shown := b.shown(100*ms, own); shown != want {
			t.Errorf("%v from the cluster, %q is shown", trip, shown)
		}
	}
}

func TestAFarSpareDoesNotHideWhyAnEdgesCameraIsDark(t *testing.T) {
	for _, source := range []media.SourceDelay{{}, {Backlog: time.Second, Stale: true}} {
		b := edgeBench()
		own, began := b.ranked(b.steered('e', 0), 1), b.now
		b.NamesakeUpstream(b.now, "cam")
		b.shown(200*ms, own)
		for _, u := range b.cameras["cam"].upstreams {
			b.Opened(b.now, u.id, session.Terms{RoundTrip: 600 * ms})
		}
		for range 40 {
			own.serial++
			b.Receive(b.now, b.now, own.id, control.AppendJSON(nil, control.KindLadder, control.Ladder{Serial: own.serial, Epoch: 1, Timeline: own.timeline, Source: source}))
			b.supplyAll("shore", b.supplyOf(began))
			b.run(100 * ms)
		}
		if !b.cameras["cam"].inEdge(b.now) {
			t.Errorf("it has lost the name; late: %v", source.Late())
		}
	}
}

func TestALaterPublisherThatIsTooFarAwayTakesTheNameOnlyFromOneThatHasStopped(t *testing.T) {
	for trip, want := range map[time.Duration]string{200 * ms: "f", 600 * ms: "n"} {
		b := newBench(10)
		near := b.steered('n', 0)
		b.shown(5*time.Second, near)
		far := b.steered('f', 0)
		far.trip = trip
		if b.shown(time.Second, near, far); b.shown(5*time.Second, near, far) != want {
			t.Errorf("at a round trip of %v, %q is not shown", trip, want)
		}
		if b.shown(4*time.Second, far); b.cameras["cam"].publisher() != b.parties[far.id] {
			t.Errorf("at a round trip of %v it is alone, and has not the name", trip)
		}
	}
}

// The pull brings its Supplies, which are small, and no video.
func TestAnEdgeKeepsItsOwnCameraBesideOneWhoseVideoCannotCross(t *testing.T) {
	b := edgeBench()
	own := b.steered('e', 0)
	b.shown(time.Minute, own)
	viewer, _ := b.offer(insister)
	b.NamesakeUpstream(b.now, "cam")
	shown := ""
	for began := b.now; b.now.Sub(began) < 10*time.Second; shown = b.shown(100*ms, own) {
		b.ping(viewer, 1, b.now)
		b.supplyAll("shore", b.supplyOf(began))
	}
	if b.shown(4*time.Second, own) != "e" {
		t.Fatal("its own is not back even with the link down")
	} else if shown == "" {
		t.Error("10 s after the other began, nothing is shown")
	}
}

func TestAStockEncoderIsAsFarAsOneOfOursOnTheSameLink(t *testing.T) {
	for trip, want := range map[time.Duration]string{100 * ms: "s", 310 * ms: "s", 340 * ms: "m", 600 * ms: "m"} {
		b := newBench(10)
		b.handshake = 600 * ms
		main := b.ranked(b.steered('m', 0), 1)
		main.trip, b.handshake = 600*ms, trip
		spare := b.ranked(b.stock('s'), 0)
		if b.shown(8*time.Second, main, spare); b.cameras["cam"].publisher().name != want {
			t.Errorf("with the spare at a round trip of %v, %q has not the name", trip, want)
		} else if want == "m" && !b.parties[spare.id].(*source).displaced {
			t.Error("of two that are far, the one that has lost is not displaced")
		}
	}
}

func TestAStockMainGivesWayToANearSpareOnlyIfItIsTooFarForALivePicture(t *testing.T) {
	for trip, want := range map[time.Duration]string{320 * ms: "m", 340 * ms: "s"} {
		b := newBench(10)
		spare := b.ranked(b.steered('s', 0), 0)
		b.handshake = trip
		if b.shown(8*time.Second, b.ranked(b.stock('m'), 1), spare); b.cameras["cam"].publisher().name != want {
			t.Errorf("with the main at a round trip of %v, %q has not the name", trip, want)
		}
	}
}

func TestAStockSpareDoesNotOutrankAMainOnALinkThatIsOnlyJustTooLong(t *testing.T) {
	b := newBench(10)
	b.handshake = 315 * ms
	main := b.ranked(b.steered('m', 0), 1)
	main.trip = b.handshake
	if b.shown(8*time.Second, main, b.ranked(b.stock('s'), 0)); b.cameras["cam"].publisher().name == "s" {
		t.Error("the spare has the name")
	}
}

func TestAMainOfOursGivesWayToANearSpareOnlyIfItsFramesAreTooOldForALivePicture(t *testing.T) {
	for _, tc := range []struct {
		trip, encoding time.Duration
		want           string
	}{{290 * ms, 70 * ms, "m"}, {315 * ms, 20 * ms, "m"}, {315 * ms, 60 * ms, "s"}, {340 * ms, 0, "s"}} {
		b := newBench(10)
		spare := b.ranked(b.steered('s', 0), 0)
		b.handshake = tc.trip
		main := b.ranked(b.steered('m', 0), 1)
		main.trip, main.encoding = tc.trip, tc.encoding
		if b.shown(8*time.Second, main, spare); b.cameras["cam"].publisher().name != tc.want {
			t.Errorf("at a round trip of %v, and %v of encoding, %q has not the name", tc.trip, tc.encoding, tc.want)
		}
	}
}
