package link

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"sync"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/lab/tcp"
)

// upgradeSpy watches a connection for its turning into a WebSocket, and from
// then on shows a Tap each binary message that the server writes.
type upgradeSpy struct {
	stream *stream
	client netip.AddrPort // as the server sees it

	mu       sync.Mutex
	target   string // of the last GET
	upgraded bool
	tap      Tap
	partial  []byte // of a frame
	sawRTP   bool
	sinceRTP int // bytes that the server has written after the newest
}

func (u *upgradeSpy) see(at units.Instant, heading Heading, data []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case u.upgraded:
	case heading == Up && bytes.HasPrefix(data, []byte("GET ")):
		target, _, _ := bytes.Cut(data[len("GET "):], []byte(" "))
		u.target = string(target)
	case heading == Down && bytes.HasPrefix(data, []byte("HTTP/1.1 101 ")):
		_, data, _ = bytes.Cut(data, []byte("\r\n\r\n"))
		u.upgrade()
	}
	if u.tap == nil || heading == Up {
		return
	}
	u.sinceRTP += len(data)
	for u.partial = append(u.partial, data...); ; {
		payload, isBinary, rest := cutFrame(u.partial)
		if len(rest) == len(u.partial) {
			return
		}
		if u.partial = rest; isBinary {
			u.tap(at, Down, payload)
		}
		if isBinary && len(payload) > 1 && !wire.IsRTCP(payload) {
			u.sawRTP, u.sinceRTP = true, len(rest)
		}
	}
}

func (u *upgradeSpy) upgrade() {
	g := u.stream.gateway
	if u.upgraded = true; g.WatchUpgrade != nil {
		u.tap = g.WatchUpgrade(u.stream.host, u.target)
	}
	if g.Bound != nil {
		g.Bound(u.client)
	}
	if g.Mirror == nil {
		g.webSockets.Store(u.stream, nil)
	}
}

func (u *upgradeSpy) forget() { u.stream.gateway.webSockets.Delete(u.stream) }

// rebind breaks a connection, as a new address does: the server knows it no longer.
func (s *stream) rebind() {
	s.send(Up, tcp.Headers, func() { s.send(Down, tcp.Headers, s.sides[Up].finish) })
}

// cutFrame takes a server's frame (RFC 6455 §5.2) off the front of data, if all of it is there.
func cutFrame(data []byte) (payload []byte, isBinary bool, rest []byte) {
	const binaryFrame, twoByteLength, eightByteLength = 2, 126, 127
	if len(data) < 2 {
		return nil, false, data
	}
	header, length := 2, int(data[1])
	switch {
	case length == twoByteLength && len(data) >= 4:
		header, length = 4, int(binary.BigEndian.Uint16(data[2:]))
	case length == eightByteLength && len(data) >= 10:
		header, length = 10, int(binary.BigEndian.Uint32(data[6:]))
	}
	if len(data) < header+length {
		return nil, false, data
	}
	return data[header : header+length], data[0]&0xf == binaryFrame, data[header+length:]
}
