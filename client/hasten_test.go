package client

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

func (*process) Send(session.ID, []byte, []byte) {}

// heldUntil gives a viewer two frames after a stall, and returns how old the second is when it is let go.
func heldUntil(stall time.Duration) time.Duration {
	const late = 250 * ms
	shown := 0
	p := newProcess(func(Frame) { shown++ })
	p.Opened(p.now, 1, session.Terms{Formats: [media.Codecs]session.Format{media.VP8: {Media: 96}}})
	give := func(datagram []byte) {
		p.Receive(p.now, p.now, 1, datagram)
		p.due = p.Advance(p.now)
	}
	pong := func() {
		stamp := control.StampAt(p.now)
		give(control.Pong{Sent: stamp, Echo: stamp, Epoch: 1, Clock: media.Timestamp(0).Add(p.now.Sub(0)), HasClock: true}.Append(nil))
	}
	pong()
	p.wake(stall)
	pong()
	sent := p.now
	for n, age := range []time.Duration{late + 30*ms, late} {
		header := wire.Header{PayloadType: 96, Seq: uint16(n), Marker: true, Timestamp: media.Timestamp(0).Add(sent.Sub(0) - age)}
		give(append(header.Append(nil, session.Extensions{}), 0x10, byte(n), 0, 0))
	}
	for shown < 2 && p.now.Sub(sent) < media.Deadline {
		p.wake(0)
	}
	return late + p.now.Sub(sent)
}

func TestAStarvedViewerLetsAHeldFrameGoSooner(t *testing.T) {
	const stall = 50 * ms
	if usual, starved := heldUntil(0), heldUntil(stall); usual > media.Deadline || starved > usual-stall {
		t.Errorf("it is let go %v old, and %v old after a stall of %v", usual, starved, stall)
	}
}
