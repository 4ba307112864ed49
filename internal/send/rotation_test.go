package send

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

type datagrams [][]byte

func (d *datagrams) Carry(head, body []byte) { *d = append(*d, slices.Concat(head, body)) }

func TestRotationIsStatedFromTheFirstTurnAndARepeatIsTheSameBytes(t *testing.T) {
	const id = 4
	terms := session.Terms{Formats: [media.Codecs]session.Format{{Media: 96}}, Extensions: session.Extensions{TransportSeq: 3, Orientation: id}}
	var camera media.Camera
	var sent datagrams
	link, stream, track := NewLink(&terms, &camera, &sent), Stream{Most: 16}, &camera.Tracks[media.Base]
	for _, rotation := range []media.Rotation{0, 1, 3, 0} {
		track.Append(1, media.Packet{Captured: 1, Rotation: rotation, Payload: []byte{1}})
		link.SendVideo(1, &stream, media.Base, track.Head()-1, 1)
	}
	for n, want := range [][]byte{nil, {1}, {3}, {0}} {
		var p rtp.Packet
		if err := p.Unmarshal(sent[n]); err != nil || !bytes.Equal(p.GetExtension(id), want) {
			t.Errorf("packet %d states %v, want %v; error: %v", n, p.GetExtension(id), want, err)
		}
		// With no repair stream, other bytes under the same number would reuse an SRTP nonce.
		stream.Repair(int64(n), stream.Log.At(int64(n)))
		link.SendRepair(1, &stream)
		if again := sent[len(sent)-1]; !bytes.Equal(again, sent[n]) {
			t.Errorf("packet %d was %x, and is repeated as %x", n, sent[n], again)
		}
	}
}
