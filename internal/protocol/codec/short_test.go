package codec

import (
	"bytes"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

func TestShorterPayloadsJoinToTheSameFrame(t *testing.T) {
	const most = 500
	for c := range media.Codec(media.Codecs) {
		for size := 1; size < 3000; size++ {
			unit := slices.Concat(startCode, bytes.Repeat([]byte{0x41}, size))
			frame, s := media.Frame{Codec: c, Data: bytes.Repeat(unit, 2)}, Splitter{Short: wire.MaxPayload - most}
			var joined []byte
			s.Split(frame, func(p media.Packet) {
				if joined = testkit.Must(Join(joined, c, p.Payload)); len(p.Payload) > most {
					t.Fatalf("codec %v, units of %d: a payload has %d bytes", c, size, len(p.Payload))
				}
			})
			if !bytes.Equal(joined, frame.Data) {
				t.Fatalf("codec %v, units of %d: the frame has changed", c, size)
			}
		}
	}
}
