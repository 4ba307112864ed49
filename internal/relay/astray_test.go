package relay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// hearAllButNext runs a cluster so large that a peer which is gone is neither a sentinel nor at the top of a sweep.
func (b *bench) hearAllButNext(d time.Duration) {
	for range d / time.Second {
		b.run(time.Second)
		for _, peer := range []session.Address{third, "d", "e", "f", "g", "h"} {
			b.hear(peer, 100)
		}
	}
}

// A peer that is not named at the start is forgotten after ten minutes off the Bus, unless it answers.
func TestANewPublisherIsComparedWithThatOfARelayThatHasLostOnlyTheBus(t *testing.T) {
	const stray = "stray"
	for _, away := range []time.Duration{5 * time.Second, 11 * time.Minute} {
		b := newBench(10)
		b.hear(stray, 100)
		b.hearAllButNext(away)
		if b.shown(500*ms, b.stock('l')); !b.dialled[stray] {
			t.Errorf("after %v it is not asked", away)
		}
	}
}

func TestAPublisherThatTheBusToldOfIsNotAskedAbout(t *testing.T) {
	b := newBench(10)
	publisher := b.stock('e')
	for i := range 20 {
		b.shown(time.Second, publisher)
		if b.hear(third, 100); i < 5 {
			b.hear(next, 100)
		}
	}
	if b.dialled[next] {
		t.Error("a relay that lost the Bus later was asked")
	}
}

func TestTheCamerasOfARelayThatHasLostOnlyTheBusAreListedAndFound(t *testing.T) {
	b := newBench(10)
	b.hear(next, 100, cluster.Claim{Camera: "old", Epoch: 1})
	b.hearAllButNext(20 * time.Second)
	if listed := b.Catalogue(b.now).At(next); len(listed) != 1 {
		t.Errorf("it is listed with %v", listed)
	}
	id, refusal := b.offer(session.Request{Role: session.Watch, Camera: "cam", Insist: true})
	if b.run(100 * ms); id == 0 || !b.dialled[next] {
		t.Errorf("for a camera that may have begun there, a plain player gets %+v, and it is asked: %v", refusal, b.dialled[next])
	}
	b.mute[next] = true
	b.hearAllButNext(3 * time.Second)
	if _, refusal := b.offer(session.Request{Role: session.Watch, Camera: "cam", Insist: true}); refusal.Reason != session.NotKnown || len(b.Catalogue(b.now).List(anyCamera)) > 0 {
		t.Errorf("once it has died, a plain player gets %+v, and the list is %v", refusal, b.Catalogue(b.now))
	}
}

func TestAListNamesThePeersThatMayBeBeyondACut(t *testing.T) {
	b := newAskingBench()
	b.Heard(b.now, cluster.Subject, []byte(`{"address": "left", "draining": true}`))
	b.mute["left"], b.listeners["left"] = true, cluster.Nobody
	if b.run(20 * time.Second); len(b.list().Unreached) > 0 {
		t.Errorf("with only the Bus away: %v", b.list().Unreached)
	}
	b.mute[next], b.mute[third] = true, true
	b.run(2 * time.Second)
	if got := b.list().Unreached; len(got) != 2 || !slices.Contains(got, next) || !slices.Contains(got, third) {
		t.Errorf("when cut off: %v", got)
	}
}

func TestACameraThatBeginsJustAsItsRelayLosesTheBusGetsNo404(t *testing.T) {
	b := newBench(10)
	b.hearAllButNext(2 * time.Second)
	if id, refusal := b.offer(session.Request{Role: session.Watch, Camera: "cam", Insist: true}); id == 0 {
		t.Error(refusal.Detail)
	}
}

func TestARelayThatIsLongCutOffIsStillNamedInLists(t *testing.T) {
	b := newBench(10)
	b.hear("stray", 100, cluster.Claim{Camera: "cam", Epoch: 1})
	b.mute["stray"] = true
	if b.hearAllButNext(11 * time.Minute); !slices.Contains(b.list().Unreached, "stray") {
		t.Error("it is forgotten")
	}
}

func TestANamedPeerThatSaidGoodbyeMayBeBackBeyondACut(t *testing.T) {
	b := newBench(10)
	b.Heard(b.now, cluster.Subject, []byte(`{"address": "`+next+`", "draining": true}`))
	b.mute[next] = true
	if b.hearAllButNext(20 * time.Second); !slices.Contains(b.list().Unreached, next) {
		t.Error("lists do not name it")
	}
}

func TestACameraThatIsLongMissingIsStillSoughtOnARelayThatHasLostOnlyTheBus(t *testing.T) {
	b := newBench(10)
	b.hearAllButNext(10 * time.Second)
	c := b.camera(b.now, "cam")
	c.missingSince, c.sweepAt = b.now.Add(-time.Minute), b.now.Add(slowestSweep)
	if c.search(b.now); !b.dialled[next] || b.dialled[third] {
		t.Errorf("between two sweeps these are asked: %v", b.dialled)
	}
}

func TestARelayThatWasAstrayIsAskedUntilItsRosterComes(t *testing.T) {
	roster := []byte(`{"address": "` + next + `", "ready": true, "roster": true}`)
	for name, event := range map[string]func(*bench){
		"its first beat":                func(b *bench) { b.Heard(b.now, cluster.Subject, []byte(`{"address": "`+next+`", "ready": true}`)) },
		"a roster that may have waited": func(b *bench) { b.Heard(b.now, cluster.Subject, roster) },
		"a pause": func(b *bench) {
			b.mute[next] = true
			b.run(goneAfter + keepAlive)
			b.mute[next] = false
			b.hear(third, 100)
		},
	} {
		b := newBench(10)
		b.hearAllButNext(10 * time.Second)
		event(b)
		if b.run(2 * keepAlive); b.missing(b.now, "cam") || !slices.Contains(b.cluster.Unheard(b.now), next) {
			t.Errorf("after %s its cameras are taken to be known", name)
		}
		b.Heard(b.now, cluster.Subject, roster)
		b.hearAllButNext(time.Second)
		b.Heard(b.now, cluster.Subject, roster)
		if b.run(keepAlive); !b.missing(b.now, "cam") {
			t.Errorf("after %s and its roster they are not", name)
		}
	}
}

func TestAClaimThatARelayOffTheBusHasDeniedIsForgotten(t *testing.T) {
	b := newAskingBench()
	b.hear(next, 100, cluster.Claim{Camera: "dead", Epoch: 1}, cluster.Claim{Camera: "live", Epoch: 1})
	b.statements[next] = cluster.Statement{Here: []string{"live"}}
	b.hearAllButNext(10 * time.Second)
	if _, located := b.cluster.Locate("dead"); located {
		t.Error("the claim is kept")
	}
	if listed := b.Catalogue(b.now).At(next); !slices.Equal(listed, []string{"live"}) {
		t.Errorf("it is listed with %v", listed)
	}
}

// Its first beat has no roster, so a camera that began there during the cut is not known yet.
func TestAPeerThatIsBackFromACutIsAskedUntilItsRosterComes(t *testing.T) {
	b := newBench(10)
	b.mute[next] = true
	b.hearAllButNext(20 * time.Second)
	b.mute[next] = false
	b.Heard(b.now, cluster.Subject, []byte(`{"address": "`+next+`", "ready": true, "cameras": 1}`))
	if id, refusal := b.offer(session.Request{Role: session.Watch, Camera: "cam", Insist: true}); id == 0 {
		t.Error(refusal.Detail)
	}
}

func TestAListAsksAPeerWhoseCamerasTheBusMayNotHaveToldOf(t *testing.T) {
	beat := []byte(`{"address": "stray", "ready": true, "cameras": 1}`)
	for name, event := range map[string]func(*bench){
		"it has missed a beat":  func(b *bench) { b.hearAllButNext(2 * time.Second) },
		"it is back on the Bus": func(b *bench) { b.hearAllButNext(20 * time.Second); b.Heard(b.now, cluster.Subject, beat) },
		"it had been forgotten": func(b *bench) { b.hearAllButNext(11 * time.Minute); b.Heard(b.now, cluster.Subject, beat) },
		"it has answered, just now": func(b *bench) {
			b.hearAllButNext(20 * time.Second)
			b.mute["stray"] = false
			for !b.answers("stray") {
				b.run(100 * ms)
				b.hear(third, 100)
			}
		},
	} {
		b := newAskingBench()
		b.hear("stray", 100)
		b.mute["stray"] = true
		event(b.bench)
		if o := b.list(); !b.asked["stray"] {
			t.Errorf("when %s: %+v", name, o)
		}
	}
}

func TestAListNamesARelayOffTheBusForAWhileAfterItWakes(t *testing.T) {
	b := newAskingBench()
	b.hearAllButNext(10 * time.Second)
	b.mute[next] = true
	b.hearAllButNext(3 * time.Second)
	for b.mute[next] = false; !b.answers(next); {
		b.hearAllButNext(time.Second)
	}
	if !slices.Contains(b.list().Unreached, next) {
		t.Error("it is left out at once")
	}
	if b.hearAllButNext(4 * time.Second); slices.Contains(b.list().Unreached, next) {
		t.Error("it is named for good")
	}
}

func TestALargeClustersListHasACameraThatBeginsBeforeItsRelayHasMissedABeat(t *testing.T) {
	listAsksAPeerThatIsNotYetMissed(t, 10)
}

func TestAVeryLargeClustersListHasACameraThatBeginsBeforeItsRelayHasMissedABeat(t *testing.T) {
	if testkit.KnownBug(t, `no list asks its relay`) {
		return
	}
	listAsksAPeerThatIsNotYetMissed(t, 60)
}

func listAsksAPeerThatIsNotYetMissed(t *testing.T, morePeers rune) {
	b := newAskingBench()
	for range 10 {
		b.hear(next, 100)
		for peer := 'i'; peer < 'i'+morePeers; peer++ {
			b.hear(session.Address(peer), 100)
		}
		b.hearAllButNext(time.Second)
	}
	if b.list(); !b.asked[next] {
		t.Error("no list asks its relay")
	}
}

func TestACameraThatBeginsBeforeItsRelayHasMissedABeatIsListed(t *testing.T) {
	b := newAskingBench()
	for range 10 {
		b.hearAllButNext(time.Second)
		b.hear(next, 100)
	}
	b.hearAllButNext(time.Second)
	b.statements[next] = cluster.Statement{Here: []string{"cam"}, Expected: []string{"parked"}}
	if o := b.list(); !b.asked[next] && !slices.Contains(o.Unreached, next) {
		t.Error("no list asks its relay")
	} else if listed := o.List(anyCamera); len(listed) != 1 || listed[0].Name != "cam" {
		t.Errorf("the list is %v", listed)
	}
}

// Word of a camera that begins just after its relay's roster may be lost, with that relay's beats or without.
func TestACompleteListLacksNoCameraThatIsOlderThanItsAge(t *testing.T) {
	for _, beats := range []bool{false, true} {
		b := newBench(10)
		for range 10 {
			b.hearAllButNext(time.Second)
			b.hear(next, 100)
		}
		began := b.now
		if census := b.list(); !census.Complete() || census.Age > time.Second {
			t.Errorf("in a healthy cluster: %+v", census)
		}
		for range 5 {
			if b.hearAllButNext(time.Second); beats {
				b.Heard(b.now, cluster.Subject, []byte(`{"address": "`+next+`", "ready": true, "cameras": 1}`))
			}
			if census := b.list(); census.Complete() && census.Age < b.now.Sub(began) {
				t.Errorf("it lacks a camera that is %v old: %+v", b.now.Sub(began), census)
			}
		}
	}
}

// It may have started again beyond a cut.
func TestARelayThatSaidGoodbyeCountsUntilItIsRemoved(t *testing.T) {
	for _, claims := range []string{`[]`, `[{"camera": "cam"}]`} {
		b := newBench(10)
		b.Heard(b.now, cluster.Subject, []byte(`{"address": "`+string(next)+`", "draining": true, "claims": `+claims+`}`))
		b.mute[next] = true
		says := func(when string, want session.Reason) {
			_, refusal := b.offer(session.Request{Role: session.Watch, Camera: "cam", Insist: true})
			if census := b.list(); refusal.Reason != want || census.Complete() != (want == session.NoCamera) {
				t.Errorf("with the claims %s, %s a plain player gets %+v, and a list %+v", claims, when, refusal, census)
			}
		}
		for _, d := range []time.Duration{drainLimit * 2 / 3, drainLimit * 2 / 3, 11 * time.Minute} {
			b.hearAllButNext(d)
			says("after "+d.String()+" more", session.NotKnown)
		}
		b.cluster.Merge(b.now, b.now, []cluster.Record{{Address: next, Standing: cluster.Removed}})
		says("once it is removed", session.NoCamera)
	}
}

func TestARefusedConnectionProvesARelayDownOnlyAfterItsGoodbyeAndNotForLong(t *testing.T) {
	for _, goodbye := range []bool{false, true} {
		b := newAskingBench()
		if b.mute[next] = true; goodbye {
			b.Heard(b.now, cluster.Subject, []byte(`{"address": "`+string(next)+`", "draining": true}`))
		}
		b.listeners[next] = cluster.Nobody
		b.hearAllButNext(20 * time.Second)
		wait := func() { // in which nothing is asked
			b.now = b.now.Add(2 * time.Second)
			for _, peer := range b.cluster.LastLoads(b.now.Add(time.Hour)) {
				if peer.Address != next {
					b.hear(peer.Address, 100)
				}
			}
		}
		wait()
		if census := b.Catalogue(b.now); census.Complete() != goodbye || goodbye && census.Age < 2*time.Second {
			t.Errorf("goodbye %v: %+v", goodbye, census)
		}
		if wait(); b.Catalogue(b.now).Complete() {
			t.Errorf("goodbye %v: an old refusal still counts", goodbye)
		}
	}
}

func TestARelayThatIsCutOffForOverADayIsStillNamedInLists(t *testing.T) {
	b := newBench(10)
	b.hear("stray", 100, cluster.Claim{Camera: "cam", Epoch: 1})
	b.mute["stray"] = true
	if b.hearAllButNext(11 * time.Minute); !slices.Contains(b.Catalogue(b.now.Add(25*time.Hour)).Unreached, "stray") {
		t.Error("it is forgotten")
	}
}

func TestARelayThatHasJustBeenCutOffDoesNotSayThatACameraIsMissing(t *testing.T) {
	b := newBench(10)
	b.run(500 * ms)
	b.hear(next, 100)
	b.hear(third, 100)
	b.mute[next], b.mute[third] = true, true
	b.run(500 * ms)
	if id, refusal := b.offer(session.Request{Role: session.Watch, Camera: "cam", Insist: true}); id == 0 || b.list().Complete() {
		t.Errorf("a plain player is told %q, and its list is trusted: %v", refusal.Detail, b.list().Complete())
	}
	b.run(time.Minute)
	if _, refusal := b.offer(session.Request{Role: session.Watch, Camera: "other", Insist: true}); refusal.Reason != session.NotKnown || !strings.Contains(refusal.Detail, "2 relays do not answer") {
		t.Errorf("when the others might be dead, it is told %q", refusal.Detail)
	}
}
