package relay

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/feed"
)

func TestACameraIsNotDeniedWhileItsSpareWaitsToStepIn(t *testing.T) {
	b := newBench(10)
	main, spare := b.ranked(b.steered('m', 0), 1), b.steered('s', 0)
	b.shown(3*time.Second, main, spare)
	b.Closed(b.now, main.id, session.Refusal{})
	for step := range 30 {
		b.shown(100*ms, spare)
		if said := b.Statement(b.now); len(said.Here)+len(said.Expected) == 0 {
			t.Fatalf("at step %d the relay states %+v", step, said)
		}
	}
}

func TestARunIsNotCalledEndedWhileItMayBeLiveOnAnotherRelay(t *testing.T) {
	b := newBench(10)
	first := b.steered('f', 0)
	b.shown(3*time.Second, first)
	b.Closed(b.now, first.id, session.Refusal{})
	b.shown(3*time.Second, b.steered('s', 0)) // by when its peers are silent
	replaced := func(run uint32) bool {
		call := &StillCall{Camera: "cam"}
		call.Ask.Run = run
		return b.PursueStill(b.now, call).Replaced
	}
	if !replaced('f') || replaced('x') {
		t.Errorf("the run that it saw replaced is called so: %v; and one that it never saw: %v", replaced('f'), replaced('x'))
	}
	if b.run(2 * time.Second); replaced('f') {
		t.Error("it speaks for a publisher that has fallen silent")
	}
}

func TestARunIsNotCalledEndedWhileASpareStandsInForIt(t *testing.T) {
	b := newBench(10)
	main, spare := b.ranked(b.steered('m', 0), 5), b.steered('s', 0)
	b.shown(3*time.Second, main, spare)
	b.shown(3*time.Second, spare)
	replaced := func() bool {
		for _, peer := range b.Peers() {
			b.hear(peer, 100)
		}
		call := &StillCall{Camera: "cam"}
		call.Ask.Run = 'm'
		return b.PursueStill(b.now, call).Replaced
	}
	if replaced() {
		t.Error("one that is only silent is called ended")
	}
	if b.Closed(b.now, main.id, session.Refusal{}); !replaced() {
		t.Error("one that has hung up is not")
	}
}

// content is a policy that has measured its link, and knows of no layer with a higher rate.
type content struct{ *bwe.Policy }

func (c content) Decide(now units.Instant, v *bwe.View) bwe.Decision {
	d := c.Policy.Decide(now, v)
	d.Why = control.Best
	return d
}

func TestABaseLayerIsNotTheBestWhileAHigherOneWakes(t *testing.T) {
	b := newBench(10)
	b.config.Policy = func(r *rand.Rand) feed.Policy { return content{bwe.NewPolicy(r)} }
	camera := b.steered('c', 0)
	b.shown(time.Second, camera)
	viewer, _ := b.offer(insister)
	for range 50 {
		b.ping(viewer, 1, b.now)
		b.shown(100*ms, camera)
	}
	if v := b.ViewersAt(b.now)[0]; v.Why != control.Best {
		t.Fatalf("the only layer is %v", v.Why)
	}
	b.cameras["cam"].video.Tracks[1].Adopt(b.now, media.Rung{Live: true, Resting: true})
	if v := b.ViewersAt(b.now)[0]; v.Why == control.Best {
		t.Error("the base layer is still the best")
	}
}

// edgeBench returns a relay that takes itself for an edge's.
func edgeBench() *bench {
	b := newBench(10)
	b.config.Edge = Edge{Name: "ship", Upstream: []session.Address{"shore"}}
	return b
}

// supplyAll answers each of the camera's pulls from a relay.
func (b *bench) supplyAll(from session.Address, supply control.Supply) {
	for _, u := range slices.Clone(b.cameras["cam"].upstreams) {
		if u.relay != from {
			continue
		} else if u.ingest == nil {
			b.Opened(b.now, u.id, session.Terms{})
		}
		b.Receive(b.now, b.now, u.id, control.AppendJSON(nil, control.KindSupply, supply))
	}
}

func TestAnEdgeShowsItsOwnCameraUnlessTheClustersOutranksIt(t *testing.T) {
	for rank, want := range []string{"e", "e", ""} {
		b := edgeBench()
		own := b.ranked(b.steered('e', 0), 1)
		b.shown(time.Second, own)
		b.NamesakeUpstream(b.now, "cam")
		for step := range 200 {
			b.supplyAll("shore", control.Supply{Flowing: true, Origin: true, Publishers: &control.Publishers{Holder: control.Publisher{Name: "main", Run: 7, Rank: uint32(rank)}}})
			if got := b.shown(100*ms, own); step > 5 && (got != want || b.cameras["cam"].inEdge(b.now) != (want != "")) {
				t.Fatalf("beside rank %d, at step %d, %q was shown", rank, step, got)
			}
		}
		if want != "" && b.named() != "e+main" {
			t.Errorf("beside rank %d it names %q", rank, b.named())
		}
		if got := b.shown(3*time.Second, own); got != "e" {
			t.Errorf("with the link down, %q was shown", got)
		}
	}
}

func TestAnEdgeShowsItsOwnCameraWhileTheClustersIsLateOrGone(t *testing.T) {
	main := &control.Publishers{Holder: control.Publisher{Name: "main", Run: 7, Rank: 5}}
	for name, trouble := range map[string]control.Supply{
		"late": {Origin: true, Publishers: main, Late: &media.SourceDelay{Backlog: time.Second, Stale: true}},
		"gone": {Publishers: main},
	} {
		b := edgeBench()
		own := b.ranked(b.steered('e', 0), 0)
		b.shown(time.Second, own)
		b.NamesakeUpstream(b.now, "cam")
		shownAfter := func(d time.Duration, supply control.Supply) (got string) {
			for range d / (100 * ms) {
				b.supplyAll("shore", supply)
				got = b.shown(100*ms, own)
			}
			return got
		}
		healthy := control.Supply{Flowing: true, Origin: true, Publishers: main}
		if got := shownAfter(2*time.Second, healthy); got != "" || b.named() != "main+e" {
			t.Errorf("%s: at first %q was shown, and %q named", name, got, b.named())
		}
		if b.ShowsOwn(b.now, "cam") {
			t.Errorf("%s: it takes the camera that the cluster lists for its own, and so would not ask again after a restart", name)
		}
		if rivals := b.Catalogue(b.now).outranked; rivals["cam"] != "e" {
			t.Errorf("%s: lists name the rivals %v", name, rivals)
		}
		if got := shownAfter(2*time.Second, trouble) + shownAfter(15*time.Second, trouble); got != "ee" {
			t.Errorf("%s: %q was shown", name, got)
		}
		if got := shownAfter(time.Second, healthy); got != "" {
			t.Errorf("%s: the cluster's is back, and %q was shown", name, got)
		}
	}
}

func TestAnEdgesCameraHasTheRankOfTheEdgesToken(t *testing.T) {
	spare, own := control.Publisher{Name: "spare", Run: 7, Rank: 1}, control.Publisher{Name: "ship", Run: 'e', Rank: 3}
	for _, inCluster := range []control.Publishers{{Holder: spare}, {Holder: own, Others: []control.Publisher{spare}}} {
		b := edgeBench()
		b.config.Edge.Rank = func(string) uint32 { return 3 }
		camera := b.ranked(b.steered('e', 0), 0)
		b.shown(time.Second, camera)
		b.NamesakeUpstream(b.now, "cam")
		for step := range 150 {
			b.supplyAll("shore", control.Supply{Flowing: true, Origin: true, Publishers: &inCluster})
			if got := b.shown(100*ms, camera); got != "e" || step > 5 && b.named() != "e+spare" {
				t.Fatalf("beside %+v, at step %d, %q was shown and %q named", inCluster, step, got, b.named())
			}
		}
	}
}

func TestAnEdgeKnowsThatACameraOfTheClusterIsLate(t *testing.T) {
	late := media.SourceDelay{Backlog: time.Second, Stale: true}
	shore := newBench(10)
	shore.shown(time.Second, shore.steered('c', 0))
	pull, _ := shore.offer(session.Request{Role: session.Pull, Camera: "cam", Steered: true, Edge: "ship"})
	shore.cameras["cam"].video.AdoptDelay(shore.now, late)
	var supply control.Supply
	shore.parties[pull].(*downstream).tellEdge(shore.now, &supply)

	ship := edgeBench()
	ship.camera(ship.now, "cam").seek(ship.now)
	ship.run(100 * ms)
	if ship.supplyAll("shore", supply); ship.cameras["cam"].video.Delay(ship.now) != late {
		t.Errorf("it was told %+v", supply)
	}
}

func TestAnEdgesRelayForwardsAStockEncoderThatItsPeerCannot(t *testing.T) {
	b := edgeBench()
	forwards := func(d time.Duration) bool {
		for range d / (100 * ms) {
			b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1, Stock: true})
			if b.run(100 * ms); b.cameras["cam"] != nil {
				b.cameras["cam"].video.Timeline = 7
				b.supplyAll(next, control.Supply{Flowing: true, Origin: true})
			}
		}
		c := b.cameras["cam"]
		return c != nil && c.uplink != nil && c.uplink.released()
	}
	forwards(time.Second)
	if b.StandIn(b.now, "cam", time.Minute); !forwards(time.Second) || forwards(standInFor) {
		t.Error("it should forward the camera, and only while it is asked to")
	}
}

func TestASpareStepsInWhileTheMainIsTooLateToSend(t *testing.T) {
	for rank := range uint32(2) {
		b := newBench(10)
		spare := b.steered('s', 0)
		b.shown(2*time.Second, spare)
		main := b.ranked(b.steered('m', 0), rank)
		b.shown(2*time.Second, spare, main)
		for step := range 100 {
			main.serial++
			ladder := control.Ladder{Serial: main.serial, Epoch: 1, Timeline: main.timeline, Source: media.SourceDelay{Backlog: time.Second, Stale: true}}
			b.Receive(b.now, b.now, main.id, control.AppendJSON(nil, control.KindLadder, ladder))
			if got := b.shown(100*ms, spare); step > 20 && got != "s" {
				t.Fatalf("rank %d, step %d: %q was shown", rank, step, got)
			}
		}
		if b.shown(500*ms, spare, main); b.shown(time.Second, spare, main) != "m" {
			t.Errorf("rank %d: the main is on time again, and is not shown", rank)
		}
	}
}

func TestALateMainTakesTheNameNeitherByAMoveNorByVideoForDelayedViewers(t *testing.T) {
	for _, delayed := range []bool{false, true} {
		b := newBench(10)
		spare := b.steered('s', 0)
		b.shown(2*time.Second, spare)
		main := b.ranked(b.steered('m', 0), 1)
		for step := range 50 {
			main.serial++
			ladder := control.Ladder{Serial: main.serial, Epoch: 1, Timeline: main.timeline, Source: media.SourceDelay{Backlog: time.Second, Stale: true}}
			if b.Receive(b.now, b.now, main.id, control.AppendJSON(nil, control.KindLadder, ladder)); delayed {
				b.Receive(b.now, b.now, main.id, []byte{0x80, 96, 0, byte(step), 0, 0, 0, 0, 0, 0, 0, 1, 0})
			}
			if got := b.shown(100*ms, spare); got != "s" {
				t.Fatalf("with delayed viewers %v, at step %d, %q was shown", delayed, step, got)
			}
		}
	}
}

func TestACameraThatMovesIsExpectedOnlyIfItHasAPicture(t *testing.T) {
	for _, live := range []bool{true, false} {
		b := newBench(10)
		camera := b.steered('c', 0)
		ladder := control.Ladder{Serial: 9, Epoch: 2, Timeline: camera.timeline, Rungs: media.Ladder{{Live: live}}}
		b.Receive(b.now, b.now, camera.id, control.AppendJSON(nil, control.KindLadder, ladder))
		if said := b.Statement(b.now); slices.Contains(said.Expected, "cam") != live || slices.Contains(said.Idle, "cam") == live {
			t.Errorf("with a picture: %v, and the relay states %+v", live, said)
		}
	}
}

// One that has never had a picture has no clock, and sends no Ladder.
func TestACameraThatMovesIsExpectedOnlyIfItHasAClock(t *testing.T) {
	for _, has := range []bool{true, false} {
		b := newBench(10)
		b.Receive(b.now, b.now, b.steered('c', 0).id, control.Pong{Epoch: 2, Echo: control.StampAt(b.now), HasClock: has}.Append(nil))
		if said := b.Statement(b.now); slices.Contains(said.Expected, "cam") != has || slices.Contains(said.Idle, "cam") == has {
			t.Errorf("with a clock: %v, and the relay states %+v", has, said)
		}
	}
}

func TestACameraThatHasLongHadNoPictureIsDeniedByItsOwnRelayToo(t *testing.T) {
	b := newAskingBench()
	camera := b.steered('c', 0)
	for second := range 12 {
		camera.serial++
		b.Receive(b.now, b.now, camera.id, control.AppendJSON(nil, control.KindLadder, control.Ladder{Serial: camera.serial, Epoch: 1, Timeline: camera.timeline}))
		if second == 1 && b.missing(b.now, "cam") {
			t.Error("it is denied as it begins")
		}
		b.hearAllButNext(time.Second)
		b.hear(next, 100)
	}
	if _, no := b.offer(session.Request{Role: session.Watch, Camera: "cam"}); no.Reason != session.NoCamera {
		t.Fatalf("a plain player is told %+v", no)
	}
	b.Receive(b.now, b.now, camera.id, control.AppendJSON(nil, control.KindLadder, control.Ladder{Serial: camera.serial, Epoch: 1, Timeline: camera.timeline}))
	call := b.cluster.RollCall(b.now)
	b.run(0)
	if no := b.Deny(b.now, "cam", call); no == nil || no.Reason != session.NoCamera || !strings.Contains(no.Detail, "check its source") {
		t.Errorf("after a roll call it is told %+v", no)
	}
}

func TestAnEdgeAsksForAStillWhereItsOtherRelayGetsVideo(t *testing.T) {
	b := edgeBench()
	b.edgeLink.peers = map[session.Address]linkWord{}
	if b.Heard(b.now, linkSubject, []byte(`{"from": "`+next+`", "gate": "shore"}`)); b.StillGate(b.now, "cam") != "shore" {
		t.Error("it asks any relay, which cannot pace it")
	}
}

func TestARunIsNotCalledEndedByTheRelayOfASpareWhereItHasNoSession(t *testing.T) {
	b := newBench(10)
	spare := b.steered('s', 0)
	replaced := func(run uint32, claims ...cluster.Claim) bool {
		for _, peer := range b.Peers() {
			b.hear(peer, 100)
		}
		b.hear(next, 100, claims...)
		call := &StillCall{Camera: "cam"}
		call.Ask.Run = run
		return b.PursueStill(b.now, call).Replaced
	}
	b.shown(time.Second, spare)
	b.cameras["cam"].hearOf(b.now, b.now, next, control.Contender{Run: 'm', Rank: 1})
	if b.shown(20*time.Second, spare); replaced('m') {
		t.Error("a main that has faded is called ended")
	}
	if b.shown(time.Minute, spare); !replaced('m') {
		t.Error("one that has kept none of its frames is not")
	}
	if replaced('x', cluster.Claim{Camera: "cam", Epoch: 1}) {
		t.Error("one that it never saw is called ended, though a peer claims the name")
	}
}

func TestARunIsNotCalledEndedByASpareThatBeganWhileItWasSilent(t *testing.T) {
	b := newBench(10)
	b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1, Dry: true})
	spare := b.steered('s', 0)
	b.shown(time.Second, spare)
	for _, want := range []bool{false, true} {
		for _, peer := range b.Peers() {
			b.hear(peer, 100)
		}
		call := &StillCall{Camera: "cam"}
		if call.Ask.Run = 'm'; b.PursueStill(b.now, call).Replaced != want {
			t.Errorf("it is called ended: %v", !want)
		}
		b.shown(time.Minute+time.Second, spare)
	}
}

// Its relay has withdrawn its claim, and the spare's relay never had the camera.
func TestARunIsNotCalledEndedByASpareThatBeganLateInItsSilence(t *testing.T) {
	b := newBench(10)
	b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1, Dry: true})
	b.hear(next, 100)
	b.shown(time.Second, b.steered('s', 0))
	for _, peer := range b.Peers() {
		b.hear(peer, 100)
	}
	call := &StillCall{Camera: "cam"}
	if call.Ask.Run = 'm'; b.PursueStill(b.now, call).Replaced {
		t.Error("it is called ended")
	}
}
