package mesh

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// fleet starts a relay that has so many peers, though only the first two of them are up.
func fleet(w *world, peers int) (hub, near, far *node) {
	names := []session.Address{"near", "far"}
	for len(names) < peers {
		names = append(names, session.Address(fmt.Sprint("down-", len(names))))
	}
	hub, near, far = w.start("hub", names...), w.start("near", "hub"), w.start("far", "hub")
	hub.config.Local = func(subject string) bool { return subject == "local" }
	hub.config.Far = func(peer session.Address) bool { return peer == "far" }
	near.Subscribe("local")
	far.Subscribe("local")
	w.run(5 * time.Second)
	return hub, near, far
}

func TestALocalSubjectStaysNearOnlyInALargeMesh(t *testing.T) {
	for peers, farHears := range map[int][]string{manyPeers: {"here", "everywhere"}, manyPeers + 1: {"everywhere"}} {
		w := newWorld(1)
		hub, near, far := fleet(w, peers)
		hub.say("local", "here")
		hub.say("all", "everywhere")
		w.run(time.Second)
		near.mustHave(t, "here", "everywhere")
		far.mustHave(t, farHears...)
	}
}

func TestALargeMeshWaitsForASlowPeerAndRepeatsLittle(t *testing.T) {
	w := newWorld(1)
	hub, near, _ := fleet(w, 158)
	near.SetPeers(w.now, slices.Repeat([]session.Address{"hub"}, 158)) // so that it is as patient
	roster, joined := strings.Repeat("x", 2*window*segmentSize), len(hub.joined)
	near.mute = true
	hub.say("local", roster)
	w.run(4 * time.Second)
	if resent := hub.Stats().Resent; resent > 2*window {
		t.Errorf("%d segments were repeated", resent)
	}
	near.mute = false
	w.run(2 * time.Second)
	near.mustHave(t, roster)
	if len(hub.joined) != joined {
		t.Error("the session was given up, and opened again")
	}

	near.mute = true
	w.run(8 * time.Second)
	if hub.linkTo("near") != nil {
		t.Error("a peer that is gone still has its session")
	}
}
