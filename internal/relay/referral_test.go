package relay

import (
	"encoding/json"
	"testing"

	"github.com/steadycast/steadycast/internal/cluster"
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
