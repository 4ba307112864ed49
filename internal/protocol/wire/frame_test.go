package wire_test

import (
	"bytes"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// A repair is written afresh. With no repair stream, other bytes under the same number would reuse an SRTP nonce.
func TestAFramesPacketsHaveTheHeadersThatTheyWouldHaveAlone(t *testing.T) {
	packets := []media.Packet{{Payload: []byte{1}}, {Payload: []byte{2}}, {Payload: []byte{3}, Last: true}}
	ids := []uint8{0, 3, 20} // none, and one of each form
	for _, seqID := range ids {
		for _, orientationID := range ids {
			for _, stated := range []bool{false, true} {
				ext := session.Extensions{TransportSeq: seqID, Orientation: orientationID}
				first := wire.Header{PayloadType: 96, Seq: 65535, TransportSeq: 65534, Timestamp: 7, SSRC: 9, Orientation: wire.Orientation{Rotation: 1, Stated: stated}}
				f := wire.NewFrame(first, ext, first.Append(nil, ext), packets)
				for _, i := range []int{0, 1, 2, 0} {
					h := first
					h.Seq, h.TransportSeq, h.Marker = h.Seq+uint16(i), h.TransportSeq+uint16(i), packets[i].Last
					if head, body := f.Packet(i); !bytes.Equal(head, h.Append(nil, ext)) || !bytes.Equal(body, packets[i].Payload) {
						t.Errorf("%+v, stated %v: packet %d is %x %x, want the head %x", ext, stated, i, head, body, h.Append(nil, ext))
					}
				}
			}
		}
	}
}
