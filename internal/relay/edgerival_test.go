package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// supplyOf returns the Supply of a publisher called main.
func (b *bench) supplyOf(began units.Instant) control.Supply {
	holder := control.Publisher{Name: "main", Run: 7}
	return control.Supply{Flowing: true, Origin: true, Publishers: &control.Publishers{Holder: holder, HolderAgeMs: max(1, b.now.Sub(began).Milliseconds())}}
}

func TestAnEdgeShowsTheLaterOfTwoEqualPublishers(t *testing.T) {
	for ago, want := range map[time.Duration]struct{ shown, named string }{
		0: {"", "main+e"}, 59 * time.Second: {"", "main+e"}, 61 * time.Second: {"e", "e+main"},
	} {
		b := edgeBench()
		own := b.ranked(b.steered('e', 0), 0)
		b.shown(time.Minute, own)
		began := b.now.Add(-ago)
		for range 2 {
			b.NamesakeUpstream(b.now, "cam")
			for step := range 50 {
				supply := b.supplyOf(began)
				supply.Flowing = step > 3 // so it is named before it can be shown
				b.supplyAll("shore", supply)
				if shown := b.shown(100*ms, own); step > 15 && (shown != want.shown || b.named() != want.named) {
					t.Fatalf("beside one that began %v ago, at step %d, %q is shown, as %q", ago, step, shown, b.named())
				}
			}
			if shown := b.shown(4*time.Second, own); shown != "e" {
				t.Errorf("with the link down, %q is shown", shown)
			}
		}
	}
}

func TestAnEdgesRelayGoesByItsPeerWhichHasALaterPublisherStill(t *testing.T) {
	b := edgeBench()
	own := b.steered('e', 0)
	b.shown(time.Minute, own)
	b.NamesakeUpstream(b.now, "cam")
	for began := b.now; b.now.Sub(began) < 2*time.Second; b.shown(100*ms, own) {
		b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1})
		b.supplyAll("shore", b.supplyOf(began))
	}
	if !b.cameras["cam"].inEdge(b.now) {
		t.Error("it shows the cluster's")
	}
}

func TestAClusterWithAnEdgeSaysHowOldAPublisherIs(t *testing.T) {
	origin, between := newBench(10), newBench(10)
	origin.shown(time.Minute, origin.steered('c', 0))
	between.run(time.Minute)
	between.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1})
	between.camera(between.now, "cam").seek(between.now)
	between.run(100 * ms)
	between.supplyAll(next, between.supplyOf(between.now.Add(-time.Minute)))
	for _, b := range []*bench{origin, between} {
		b.cluster.HeardEdge(b.now, token.Pass{}, false)
		if told := b.cameras["cam"].publishersToTell(b.now); told == nil || told.HolderAgeMs/1000 != 60 {
			t.Errorf("of one that began a minute ago it tells %+v", told)
		}
	}
}

func TestTheClusterNamesACameraThatGaveWayOnAnEdge(t *testing.T) {
	for mayPublish, want := range map[string]string{"cam": "c+ship", "deck": "c"} {
		b := newBench(10)
		camera := b.ranked(b.steered('c', 0), 0)
		b.shown(time.Second, camera)
		b.cluster.HeardEdge(b.now, token.Pass{Subject: "ship", Grant: token.Grant{Edge: "ship", Publish: []string{mayPublish}}}, false)
		pull, _ := b.offer(session.Request{Role: session.Pull, Camera: "cam", Steered: true, Edge: "ship"})
		b.parties[pull].(*downstream).edge.believed(control.Need{Contender: control.Contender{Run: 'e', YieldsTo: 'c', Name: "boast", Rank: 9}})
		if shown := b.shown(200*ms, camera); shown != "c" || b.named() != want {
			t.Errorf("beside an edge that may publish %s, %q is shown, as %q", mayPublish, shown, b.named())
		}
	}
}

// denies reports whether a roll call would end in a refusal.
func (b *bench) denies() bool { return b.Deny(b.now, "cam", b.cluster.RollCall(b.now)) != nil }

func TestTheClusterDoesNotDenyANameThatHasASpareOnAnEdge(t *testing.T) {
	for mayPublish, denied := range map[string]bool{"cam": false, "deck": true} {
		b := newBench(10)
		b.cluster.HeardEdge(b.now, token.Pass{Grant: token.Grant{Edge: "ship", Publish: []string{mayPublish}}}, false)
		pull, _ := b.offer(session.Request{Role: session.Pull, Camera: "cam", Steered: true, Edge: "ship"})
		b.Receive(b.now, b.now, pull, control.AppendJSON(nil, control.KindNeed, control.Need{Contender: control.Contender{Run: 'e', YieldsTo: 'c'}}))
		if b.denies() != denied {
			t.Errorf("beside an edge that may publish %s, it is denied: %v", mayPublish, !denied)
		}
		if b.run(cluster.ExpectedFor); !b.denies() {
			t.Error("it is expected for good")
		}
	}
}

func TestAnEdgeDoesNotDenyTheNameOfItsOwnSpare(t *testing.T) {
	b := edgeBench()
	own := b.steered('e', 0)
	b.shown(time.Minute, own)
	b.NamesakeUpstream(b.now, "cam")
	for began := b.now; b.now.Sub(began) < 3*time.Second; b.shown(100*ms, own) {
		b.supplyAll("shore", b.supplyOf(began))
	}
	if _, up := b.Snapshot(b.now).Outranked["cam"]; !up {
		t.Error("its webhooks are not told of it")
	}
	b.supplyAll("shore", control.Supply{})
	for step := range 30 {
		if b.shown(100*ms, own); b.denies() {
			t.Fatalf("it is denied at step %d", step)
		}
	}
}

func TestTwoPublishersOnOneEdgeAreContestedInTheCluster(t *testing.T) {
	for edge, contested := range map[string]bool{"ship": true, "": false} {
		b := newBench(10)
		id, _ := b.offer(session.Request{Role: session.Publish, Camera: "cam", Steered: true, Insist: true, Run: 'e', Edge: edge})
		uplink := &rival{sender{id: id, timeline: 'e'}, 'e', false}
		b.shown(time.Second, uplink)
		clock := media.Timestamp('e' << 24).Add(time.Duration(b.now))
		b.Receive(b.now, b.now, id, control.Pong{Epoch: 1, Echo: control.StampAt(b.now), Clock: clock, HasClock: true, Contested: true}.Append(nil))
		b.shown(200*ms, uplink)
		c := b.cameras["cam"]
		if told := c.publishersToTell(b.now); c.claim.Video.Contested != contested || (told != nil && told.ContestedOnEdge) != contested {
			t.Errorf("from the edge %q, it claims %+v, and tells its pulls %+v", edge, c.claim, told)
		}
		if b.shown(2*time.Second, uplink); c.claim.Video.Contested {
			t.Error("it stays contested")
		}
	}
}

func TestAClaimStaysContestedWhileAnEdgeFindsItsHolderGone(t *testing.T) {
	b := newBench(10)
	id, _ := b.offer(session.Request{Role: session.Publish, Camera: "cam", Steered: true, Insist: true, Run: 'e', Edge: "ship"})
	b.shown(time.Second, &rival{sender{id: id, timeline: 'e'}, 'e', false})
	clock := media.Timestamp('e' << 24).Add(time.Duration(b.now))
	b.Receive(b.now, b.now, id, control.Pong{Epoch: 1, Echo: control.StampAt(b.now), Clock: clock, HasClock: true, Contested: true}.Append(nil))
	b.run(2 * time.Second)
	if claim := b.cameras["cam"].claim; !claim.Dry || !claim.Video.Contested {
		t.Errorf("it claims %+v", claim)
	}
}

func TestANameIsNotDeniedWhileItsPublishersOnAnEdgeChangePlaces(t *testing.T) {
	b := newAskingBench()
	for range 10 { // until it no longer counts as just started
		b.hearAllButNext(time.Second)
		b.hear(next, 100)
	}
	id, _ := b.offer(session.Request{Role: session.Publish, Camera: "cam", Steered: true, Insist: true, Run: 'e', Edge: "ship"})
	b.shown(500*ms, &rival{sender{id: id, timeline: 'e'}, 'e', false})
	if b.close(b.now, id); b.denies() {
		t.Error("it is denied at once")
	}
	b.hear(next, 100, cluster.Claim{Camera: "contested", Epoch: 1, Dry: true, Video: media.Description{Contested: true}}, cluster.Claim{Camera: "dead", Epoch: 1, Dry: true})
	b.Heard(b.now, cluster.Subject, []byte(`{"address": "`+next+`", "ready": true, "roster": true}`))
	if listed := b.list().List(func(name string) bool { return name != "cam" }); len(listed) != 1 || listed[0].Name != "contested" {
		t.Errorf("of the two that a peer has just lost, it lists %v", listed)
	}
	if b.run(time.Second); b.denies() {
		t.Error("it is denied after a second")
	}
	if b.run(cluster.ExpectedFor); !b.denies() {
		t.Error("it is expected for good")
	}
}

func TestAnOutrankedCameraIsContestedThoughItsEdgePullsFromAnotherRelay(t *testing.T) {
	displaced := control.Need{Contender: control.Contender{Run: 'e', YieldsTo: 'c'}}
	for mayPublish, contested := range map[string]bool{"cam": true, "deck": false} {
		between := newBench(10)
		between.cluster.HeardEdge(between.now, token.Pass{Grant: token.Grant{Edge: "ship", Publish: []string{mayPublish}}}, false)
		pull, _ := between.offer(session.Request{Role: session.Pull, Camera: "cam", Steered: true, Edge: "ship"})
		between.Receive(between.now, between.now, pull, control.AppendJSON(nil, control.KindNeed, displaced))
		passedOn := control.Need{From: next, OutrankedOnEdge: between.cameras["cam"].outrankedOnEdge(between.now)}

		origin := newBench(10)
		camera := origin.steered('c', 0)
		origin.shown(time.Second, camera)
		pull, _ = origin.offer(session.Request{Role: session.Pull, Camera: "cam", Steered: true})
		origin.Receive(origin.now, origin.now, pull, control.AppendJSON(nil, control.KindNeed, passedOn))
		if origin.shown(200*ms, camera); origin.cameras["cam"].claim.Video.Contested != contested {
			t.Errorf("beside an edge that may publish %s, it claims %+v", mayPublish, origin.cameras["cam"].claim)
		}
		if origin.shown(2*time.Second, camera); origin.cameras["cam"].claim.Video.Contested {
			t.Error("it stays contested once the pull has ended")
		}
	}
}
