package relay

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestARelayThatIsShortOfCPUSendsClientsOnlyToANearOneThatIsNot(t *testing.T) {
	camera := session.Request{Role: session.Publish, Camera: "cam", Steered: true, Layers: 1}
	for _, tc := range []struct {
		rule      string
		nextShort bool
		request   session.Request
		want      session.Address
	}{
		{"a camera goes to the next", false, camera, next},
		{"and so does a viewer", false, newcomer, next},
		{"one that insists is told of it", false, insister, next},
		{"with the whole region short, a camera stays", true, camera, ""},
		{"a viewer is not sent abroad", true, newcomer, ""},
		{"nor told of a relay there", true, insister, ""},
	} {
		b := newBench(100)
		b.config.Zone = "eu/a"
		for range 20 {
			b.run(time.Second / 3)
			b.Worked(b.now, session.Work{Loop: 1})
		}
		beat := func(from session.Address, zone placement.Zone, room int, short bool) {
			message, _ := json.Marshal(Load{Address: from, Ready: true, Capacity: 100, Room: room, ShortOfCPU: short, Zone: zone})
			b.Heard(b.now, cluster.Subject, message)
		}
		beat(next, "eu/b", 0, tc.nextShort)
		beat(third, "us/a", 100, false)
		var got session.Address
		no := b.Admit(b.now, 1<<20, tc.request)
		if no != nil {
			got = no.Relay
		}
		if admitted := tc.nextShort && tc.request == camera; got != tc.want || admitted != (no == nil) {
			t.Errorf("%s: got %+v", tc.rule, no)
		}
	}
}

func TestABusyRelayEvensOutLoadByItsSmallerCameras(t *testing.T) {
	for loop, want := range map[float64]string{0.1: "large", 0.7: "small"} {
		b := newBench(600)
		for range 20 {
			b.run(time.Second / 3)
			b.Worked(b.now, session.Work{Loop: loop})
		}
		large, small := b.camera(b.now, "large"), b.camera(b.now, "small")
		large.seated, small.seated = 110, 10
		region := placement.Fleet{{Address: self, Weight: 600, Open: true, Free: 50}, {Address: next, Weight: 600, Open: true, Free: 600, Room: 600}}
		if b.level(b.now, region[0], region, []*camera{large, small}, placement.Tolerance); b.cameras[want].move.to != next {
			t.Errorf("with its loop %v busy, it did not move the %s one", loop, want)
		}
	}
}
