package session

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// MaxUnsent is how much a TCP connection may hold that it has yet to send. A shell drops what would go beyond.
const MaxUnsent units.Bytes = 64 << 10

// webSocketOverhead is what IPv4, TCP with timestamps, TLS 1.3 and a WebSocket's frame add to an RTP packet.
const webSocketOverhead units.Bytes = 20 + 32 + 22 + 4

// WebSocketTerms returns the terms of every viewer's session that a WebSocket carries.
// They are fixed, so that opening one takes no offer and no answer. The repair
// stream carries padding, and on subflows also repairs and parity.
func WebSocketTerms() Terms {
	return Terms{
		Formats:    [media.Codecs]Format{media.VP8: {Media: 96, RTX: 97, Parity: 98}, media.H264: {Media: 102, RTX: 103, Parity: 104}},
		Streams:    []Stream{{SSRC: 1 << 30, RTX: 1<<30 + 1}},
		Extensions: Extensions{TransportSeq: 3, Orientation: 4},
		Framing:    webSocketOverhead - Overhead,
		WebSocket:  true,
	}
}

// PublishTerms returns the terms of a publisher's session on a WebSocket, which are as fixed. Each layer's streams
// follow those of the layer below. There is no parity, since TCP would hold it up behind the loss that it is for.
func PublishTerms(codec media.Codec, layers int) Terms {
	terms := WebSocketTerms()
	format, base := terms.Formats[codec], terms.Streams[0]
	terms.Formats = [media.Codecs]Format{}
	terms.Formats[codec] = Format{Media: format.Media, RTX: format.RTX}
	for l := 1; l < layers; l++ {
		terms.Streams = append(terms.Streams, Stream{SSRC: base.SSRC + 2*uint32(l), RTX: base.RTX + 2*uint32(l)})
	}
	return terms
}

// Connection is what a shell knows of the TCP connection that carries a session.
type Connection struct {
	// RoundTrip is the least to wherever TCP ends, which may be a proxy. It is zero if unknown.
	RoundTrip time.Duration
	// Waiting says that something written has been kept from leaving at once.
	Waiting bool
	// Resent counts the segments that have been sent again.
	Resent int
}
