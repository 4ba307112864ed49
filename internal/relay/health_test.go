package relay

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// amongWellPeers runs the relay while its peers say that they are well.
func (b *bench) amongWellPeers(d time.Duration) {
	for range d / health.SampleEvery {
		for _, peer := range []session.Address{next, third} {
			message, _ := json.Marshal(Load{Address: peer, Ready: true, Capacity: 100, Room: 100, Health: &health.Report{SteadyMs: 1e6, Spare: 100}})
			b.Heard(b.now, cluster.Subject, message)
		}
		b.run(health.SampleEvery)
	}
}

func TestWhomAnImpairedRelayKeepsAndAdmits(t *testing.T) {
	b := newBench(10)
	encoder, _ := b.offer(session.Request{Role: session.Publish, Camera: "cam", Insist: true})
	b.cameras["cam"].publishedAt = b.now
	player, _ := b.offer(session.Request{Role: session.Watch, Camera: "cam", Insist: true})
	for range 3 {
		b.health.Outage(b.now)
		b.amongWellPeers(2 * time.Second)
	}
	b.amongWellPeers(10 * time.Second)
	if b.Ready() || encoder == 0 || player == 0 || b.closed[encoder] || b.closed[player] {
		t.Fatalf("ready: %t; the stock encoder is %d and the stock player %d, and %v were closed", b.Ready(), encoder, player, b.closed)
	}
	standby, failover := insister, insister
	standby.Purpose, failover.Purpose = session.Standby, session.Failover
	for _, tc := range []struct {
		rule    string
		request session.Request
		want    session.Reason
	}{
		{"a new viewer is sent elsewhere", newcomer, session.Elsewhere},
		{"and so is a new camera", session.Request{Role: session.Publish, Camera: "other"}, session.Elsewhere},
		{"a standby is taken, since a bad one is better than none", standby, 0},
		{"a viewer with no picture is taken, since it may reach no other", failover, 0},
		{"and so is a pull of the camera that stays", session.Request{Role: session.Pull, Camera: "cam", Steered: true}, 0},
	} {
		if _, got := b.offer(tc.request); got.Reason != tc.want {
			t.Errorf("%s: got %+v", tc.rule, got)
		}
	}
}
