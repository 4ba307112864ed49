package synthetic

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// outline is a frame before it has been given its bytes.
type outline struct {
	at       time.Duration
	stamp    media.Timestamp
	layer    media.Layer
	keyframe bool
	size     int
}

// smallestFrame has room for a keyframe's header and the frame's identity.
const smallestFrame = 10 + 8 + 4 + 1

// appendTo appends the frame: a VP8 header (RFC 6386 §9.1), then its camera,
// timestamp and layer, so that no two frames are alike, and then noise, so
// that a packet out of place changes the digest.
func (o outline) appendTo(b []byte, camera uint64) []byte {
	const interFrame, shown = 0x01, 0x10
	end := len(b) + o.size
	if o.keyframe {
		b = append(b, shown, 0, 0, 0x9d, 0x01, 0x2a)
		b = binary.LittleEndian.AppendUint16(b, 320<<o.layer)
		b = binary.LittleEndian.AppendUint16(b, 180<<o.layer)
	} else {
		b = append(b, shown|interFrame, 0, 0)
	}
	b = binary.BigEndian.AppendUint64(b, camera)
	b = binary.BigEndian.AppendUint32(b, uint32(o.stamp))
	b = append(b, byte(o.layer))

	source := noise()
	for from := (int(o.stamp%noiseSize) + 1009*int(o.layer)) % noiseSize; len(b) < end; from = 0 {
		b = append(b, source[from:min(noiseSize, from+end-len(b))]...)
	}
	return b
}

// noiseSize is a prime, so it repeats in step with no packet size, and is
// small enough to stay in the processor's cache.
const noiseSize = 16381

var noise = sync.OnceValue(func() []byte {
	b := make([]byte, noiseSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // it never fails
	return b
})
