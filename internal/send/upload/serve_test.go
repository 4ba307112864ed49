package upload

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// cleanPull is one on a link that takes no time, and whose far end reports each frame.
type cleanPull struct {
	*Sender
	now      units.Instant
	frames   int
	arrivals wire.Recorder
	report   []byte
}

const packetsInAFrame = 13

func newCleanPull() *cleanPull {
	p := &cleanPull{now: start}
	terms := session.Terms{Streams: []session.Stream{{SSRC: 1, RTX: 2}}, Extensions: session.Extensions{TransportSeq: 1}}
	terms.Formats[media.VP8] = session.Format{Media: 96, RTX: 97, Parity: 98}
	p.Sender = Serve(Config{Terms: terms, Out: nowhere{}}, new(media.Camera))
	p.Receive(start, control.AppendJSON(nil, control.KindWant, control.Want{Serial: 1, Layers: 1}))
	return p
}

var payload = make([]byte, wire.MaxPayload)

func (p *cleanPull) frame() {
	p.now = p.now.Add(time.Second / 30)
	for i := range packetsInAFrame {
		p.camera.Tracks[media.Base].Append(p.now, media.Packet{
			Timestamp: media.Timestamp(3000 * p.frames), Captured: p.now, First: i == 0, Last: i == packetsInAFrame-1, Keyframe: p.frames == 0, Payload: payload,
		})
		p.arrivals.Record(uint16(p.frames*packetsInAFrame+i), p.now)
	}
	p.frames++
	p.Advance(p.now)
	p.report = p.arrivals.Append(p.report[:0], 1)
	p.Receive(p.now, p.report)
}

func TestAPullOnAWideCleanLinkAddsNoDelayAndNoPacket(t *testing.T) {
	for p := newCleanPull(); p.frames < 1000; {
		if p.frame(); p.Packets() != int64(p.frames*packetsInAFrame) {
			t.Fatalf("%d packets have left for %d frames", p.Packets(), p.frames)
		}
	}
}

func BenchmarkAFrameOnACleanPull(b *testing.B) {
	for p := newCleanPull(); b.Loop(); {
		p.frame()
	}
}
