package seal

import (
	"encoding/binary"
	"time"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// maxSources bounds what a far end can make us remember. Three layers, their
	// repairs and audio, each with its RTCP, come to fourteen.
	maxSources = 32
	// resyncAfter is far less than half the sequence numbers could take to pass.
	resyncAfter = time.Second
)

// Opener authenticates and decrypts what a session receives.
type Opener struct {
	rtp, rtcp *transform
	sources   []source
}

// source is one SSRC's RTP, or its RTCP.
type source struct {
	last  packet
	heard units.Instant
	seen  Window
}

// Heard reports whether it has opened anything.
func (o *Opener) Heard() bool { return len(o.sources) > 0 }

// Prefetch begins to bring what Open needs into the cache.
func (o *Opener) Prefetch() {
	prefetch.Slice(o.sources)
	prefetch.Of(o.rtcp)
	if len(o.sources) > 1 { // it sends video
		prefetch.Of(o.rtp)
	}
}

// identify reads what SRTP leaves in the clear, and finds the source if it is known.
func (o *Opener) identify(data []byte) (p packet, known *source, ok bool) {
	end := len(data) - o.rtcp.afterIndex()
	if p, ok = identify(data); !ok || end < rtcpHeaderSize+rtcpIndexSize {
		return p, nil, false
	}
	if p.rtcp {
		if p.index = uint64(binary.BigEndian.Uint32(data[end-rtcpIndexSize:]) ^ encryptedFlag); p.index > lastRTCPIndex {
			return p, nil, false // WebRTC sends nothing unencrypted (RFC 8827 §6.5)
		}
	}
	for i := range o.sources {
		if s := &o.sources[i]; p.sameSource(s.last) {
			return p, s, true
		}
	}
	return p, nil, len(o.sources) < maxSources
}

// Expects guesses cheaply whether a datagram is this session's. Receivers often
// share an SSRC, so for RTCP the index must follow closely too.
func (o *Opener) Expects(data []byte) bool {
	if !o.Heard() {
		return false
	}
	p, known, _ := o.identify(data)
	return known != nil && (!p.rtcp || p.index-known.last.index-1 < 32)
}

// Open decrypts data into buffer, if it is authentic and no replay.
func (o *Opener) Open(buffer, data []byte, now units.Instant) (plain []byte, ok bool) {
	p, known, ok := o.identify(data)
	if !ok {
		return nil, false
	}
	t := o.rtp
	if p.rtcp {
		t = o.rtcp
	} else if known != nil {
		p.index = nearest(known.seen.newest, uint16(p.index))
	}
	if ok = known == nil || known.seen.Fresh(p.index); ok {
		plain, ok = t.open(buffer, p, data)
	}
	// After over half the sequence numbers are lost in a row, the nearest index would stay the wrong one for good.
	if !ok && !p.rtcp && known != nil && p.index <= known.seen.newest && now.Sub(known.heard) > resyncAfter {
		p.index += 1 << 16
		plain, ok = t.open(buffer, p, data)
	}
	if !ok {
		return nil, false
	}
	if known == nil {
		o.sources = append(o.sources, source{})
		known = &o.sources[len(o.sources)-1]
	}
	known.last, known.heard = p, now
	known.seen.Add(p.index)
	return plain, true
}
