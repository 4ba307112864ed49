package sim

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// inattentive is a viewer that loses each Pong which names a layer.
type inattentive struct{ session.Machine }

func (v inattentive) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	if kind, body, ok := control.Parse(datagram); ok && kind == control.KindPong {
		if pong, _ := control.ParsePong(body); pong.Layer != media.NoLayer {
			return
		}
	}
	v.Machine.Receive(now, arrived, id, datagram)
}

func TestAPictureDoesNotRestartOnAKeyframeWhoseLayerIsUnknown(t *testing.T) {
	s := newStory(t, 1, `
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 20ms}
  van: {capacity: 2Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
faults:
  - {at: 10s, do: kill, relay: busiest}
`)
	s.film(0)
	s.until(10 * time.Second)
	h, first := s.hosts[1], s.shown[0][len(s.shown[0])-1].relay
	attentive := h.machine
	h.machine = inattentive{attentive}
	s.until(12 * time.Second)
	if last := s.shown[0][len(s.shown[0])-1]; last.relay != first {
		t.Errorf("it showed layer %d at %v, and cannot have known that that was proven", last.of.Layer, last.at)
	}
	h.machine = attentive
	if s.until(16 * time.Second); s.longestGap(0, 15*time.Second) > 200*time.Millisecond {
		t.Error("the picture did not come back with the Pongs")
	}
}
