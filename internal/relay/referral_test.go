package relay

import (
	"encoding/json"
	"testing"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

func TestAFullRelayDoesNotReferViewersToTheZoneThatTheyAreLeaving(t *testing.T) {
	b := newBench(1)
	b.config.Zone = "eu/a"
	for _, load := range []Load{{Address: next, Zone: "eu/b", Room: 50}, {Address: third, Zone: "eu/c", Viewers: 99}} {
		load.Ready, load.Capacity = true, 100
		message, _ := json.Marshal(load)
		b.Heard(b.now, cluster.Subject, message)
	}
	standby, _ := b.standBy(next)
	b.ping(standby, 1, b.now)
	if _, no := b.offer(insister); no.Relay != third {
		t.Errorf("got %+v", no)
	}
}

func TestACameraDoesNotFollowViewersWhoAreBeingMovedToIt(t *testing.T) {
	b := newBench(10)
	b.config.Zone = "eu/a"
	c := b.camera(b.now, "cam")
	c.downstreams = []*downstream{{heard: b.now, need: control.Need{From: next, Viewers: 1}}}
	before := c.watchedAt(b.now)
	if c.seated = 1; before != next || c.watchedAt(b.now) != "" {
		t.Errorf("it would follow them to %q, and once one has a seat here, to %q", before, c.watchedAt(b.now))
	}
}
