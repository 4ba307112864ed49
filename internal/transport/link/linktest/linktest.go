// Package linktest is what the tests of transport's packages share.
package linktest

import (
	"encoding/binary"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Patience is only there to turn a hang into a failure.
const Patience = 30 * time.Second

// Eventually repeats step until it holds.
var Eventually = testkit.Poll{Every: 2 * time.Millisecond, Patience: Patience}.Until

// SSRC is that of every Video packet.
const SSRC = 0xCAFE

// Video returns an RTP packet of VP8's payload type.
func Video(sequence uint16, size int) []byte {
	packet := make([]byte, size)
	for i := range packet {
		packet[i] = byte(i) + byte(sequence)
	}
	packet[0], packet[1] = 0x80, 96
	binary.BigEndian.PutUint16(packet[2:], sequence)
	binary.BigEndian.PutUint32(packet[8:], SSRC)
	return packet
}

// ReceiverReport returns the shortest RTCP packet.
func ReceiverReport() []byte { return []byte{0x80, 201, 0, 1, 0, 0, 0, 1} }

// FrameAt returns a full Video packet with a timestamp.
func FrameAt(stamp media.Timestamp) []byte {
	packet := Video(1, 1200)
	binary.BigEndian.PutUint32(packet[4:], uint32(stamp))
	return packet
}
