package drill

import (
	"strings"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/record"
)

// A page may have its video carried inside something else: an audio stream, a
// data channel or a WebSocket. An onlooker then sees no headers, and can tell
// video from control messages only by size. Those are up to 300 bytes or so, and
// a base-layer frame of 1,250 is sent in two halves.
const leastSealed = 512

// sealedDatagrams returns a test for the datagrams of a session that are in
// its data channel or its audio, and so are not what their headers say. Audio
// that is marked holds video, and has that frame's timestamp.
func sealedDatagrams(answer string) func(datagram []byte) bool {
	audio := payloadTypes(answer, func(encoding string) bool { return !strings.Contains(encoding, "/90000") })
	return func(datagram []byte) bool {
		const applicationData, marker = 23, 0x80 // RFC 6347 §4.1, RFC 3550 §5.1
		_, rtp := classify(datagram, audio)
		return rtp && datagram[1]&marker == 0 && audio[datagram[1]] || len(datagram) > 0 && datagram[0] == applicationData
	}
}

// tapSealed returns a Tap that records as video whatever is large enough to be.
func (v *viewer) tapSealed(relay int, session uint64, camera int) link.Tap {
	return func(at units.Instant, heading link.Heading, data []byte) {
		if heading == link.Down && len(data) >= leastSealed && v.running(v.timeOf(at)) {
			v.sent(record.Send{At: v.timeOf(at), Relay: relay, Session: session, Camera: camera, Kind: record.Sealed, Size: units.Bytes(len(data))})
		}
	}
}

// tapWebSocket is a Gateway's WatchUpgrade. A drill's relays have no TLS, so
// each datagram can be read as the relay writes it.
func (v *viewer) tapWebSocket(server, target string) link.Tap {
	relay := v.relayAt(server).index
	whole, connection := v.connectionOf(relay, target)
	id, camera := whole.id, whole.camera
	var repairs [128]bool
	for _, format := range session.WebSocketTerms().Formats {
		repairs[format.RTX], repairs[format.Parity] = true, true
	}
	sealed := v.tapSealed(relay, id, camera)
	return func(at units.Instant, heading link.Heading, message []byte) {
		switch p, isRTP := classify(message, &repairs); {
		case message == nil && v.running(v.timeOf(at)):
			v.sink.Send(record.Send{At: v.timeOf(at), Viewer: v.index, Relay: relay, Session: id, Camera: camera, Kind: record.Resent, Connection: connection})
		case isRTP && v.running(v.timeOf(at)):
			whole.use(connection)
			v.sent(record.Send{At: v.timeOf(at), Relay: relay, Session: id, Camera: camera, Kind: p.kind, Stamp: p.stamp, Size: p.size, Connection: connection})
		case len(message) > 0 && message[0]>>6 != 2: // nor is it RTCP
			sealed(at, heading, message)
		}
	}
}
