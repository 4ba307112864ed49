package transport

import (
	"bytes"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// frameOf returns a frame whose payloads have those sizes.
func frameOf(sizes ...int) wire.Frame {
	packets := make([]media.Packet, len(sizes))
	for i, size := range sizes {
		packets[i] = media.Packet{Last: i == len(sizes)-1, Payload: bytes.Repeat([]byte{byte(i)}, size)}
	}
	h, ext := wire.Header{PayloadType: 96, SSRC: testSSRC, Seq: 1}, session.Extensions{TransportSeq: 3}
	return wire.NewFrame(h, ext, h.Append(nil, ext), packets)
}

// sendFrame is send, for a frame.
func (p *probe) sendFrame(id session.ID, f wire.Frame) {
	p.do(func(units.Instant) {
		p.now = p.now.Add(patience)
		p.SendFrame(id, f)
		p.outbox.Flush()
		p.tick()
	})
}

func TestAFrameArrivesAsItsPacketsWould(t *testing.T) {
	t.Parallel()
	noUDP := func(bool, []byte) bool { return false }
	for way, open := range map[string]func(*testing.T) pair{
		"bare":        func(t *testing.T) pair { return connect(t, startRelay(t), Config{}) },
		"in a tunnel": func(t *testing.T) pair { return connectAsPage(t, Config{}) },
		"over TCP":    func(t *testing.T) pair { return connect(t, startLoops(t), newNAT(t, noUDP).config()) },
		"from a loop that does not carry the session": func(t *testing.T) pair { return connect(t, startLoops(t).next(1), Config{}) },
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			// It fills more than a batch, has sizes that end a train, and has one packet that nothing can carry.
			const unsendable = 3
			sizes := slices.Concat([]int{200, 100, 300, link.MaxDatagram}, slices.Repeat([]int{50}, link.MaxWrite))
			s, f := open(t), frameOf(sizes...)
			s.relay.sendFrame(s.atRelay.id, f)
			for i := range f.Len() {
				if i == unsendable {
					continue
				}
				if got := await(t, s.viewer.received).data; !bytes.Equal(got, slices.Concat(f.Packet(i))) {
					t.Fatalf("packet %d came as %x", i, got)
				}
			}
			if dropped := s.relay.crew.carrier(s.atRelay.id).Stats().Dropped[Unsendable]; dropped != 1 {
				t.Errorf("%d packets were counted as unsendable, want 1", dropped)
			}
		})
	}
}

func TestAFrameIsOneTrain(t *testing.T) {
	s := connect(t, startRelay(t), Config{})
	log := &trainLog{Link: s.relay.port}
	s.relay.do(func(units.Instant) {
		s.relay.peers[s.atRelay.id].Route.Link = log
		s.relay.outbox.Spare(spareWrites)
		s.relay.SendFrame(s.atRelay.id, frameOf(700, 700, 700, 699))
		s.relay.outbox.Settle()
		if !slices.Equal(log.trains, []string{"ssss"}) {
			t.Errorf("it left as %q", log.trains)
		}
	})
}
