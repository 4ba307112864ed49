package drill

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// packet is what an onlooker can tell of an SRTP packet, whose header is in the clear.
type packet struct {
	at    time.Duration
	kind  record.Kind
	stamp uint32
	size  units.Bytes
}

func (p packet) carry(camera, from, to int) record.Carry {
	return record.Carry{At: p.at, Camera: camera, From: from, To: to, Kind: p.kind, Stamp: p.stamp, Size: p.size}
}

const ipAndUDP units.Bytes = 20 + 8

// tap returns a Tap that shows see a session's RTP in one heading.
func (d *drill) tap(video link.Heading, answer string, see func(packet)) link.Tap {
	repairs := repairTypes(answer)
	var latest time.Duration
	return func(at units.Instant, heading link.Heading, datagram []byte) {
		if heading != video || !d.playing.Load() {
			return
		}
		p, ok := classify(datagram, repairs)
		latest = max(latest, d.timeOf(at)) // a rebound session is read from two sockets
		if p.at = latest; ok && d.running(p.at) {
			see(p)
		}
	}
}

// recordDrop completes a Drop that says only whose packet it was.
func (d *drill) recordDrop(drop record.Drop, at units.Instant, why netem.Verdict) {
	if !d.playing.Load() {
		return
	}
	if drop.At, drop.Random = d.timeOf(at), why == netem.Lost; d.running(drop.At) {
		d.sink.Drop(drop)
	}
}

// repairTypes returns which payload types an answer gives to RTX or parity.
func repairTypes(answer string) *[128]bool {
	return payloadTypes(answer, func(encoding string) bool {
		return strings.HasPrefix(encoding, "rtx/") || strings.Contains(encoding, "PARITY")
	})
}

// payloadTypes returns which of an answer's have an encoding that passes a test.
func payloadTypes(answer string, test func(encoding string) bool) *[128]bool {
	var passed [128]bool
	for line := range strings.Lines(answer) {
		var payloadType uint8
		var encoding string
		if _, err := fmt.Sscanf(line, "a=rtpmap:%d %s", &payloadType, &encoding); err == nil && payloadType < 128 {
			passed[payloadType] = test(encoding)
		}
	}
	return &passed
}

// classify reports false for STUN and DTLS (RFC 7983), and RTCP (RFC 5761 §4).
func classify(datagram []byte, repairs *[128]bool) (packet, bool) {
	const version2, padded = 0x80, 0x20
	if len(datagram) < 12 || datagram[0]&0xc0 != version2 || 192 <= datagram[1] && datagram[1] <= 223 {
		return packet{}, false
	}
	p := packet{kind: record.Video, stamp: binary.BigEndian.Uint32(datagram[4:]), size: ipAndUDP + units.Bytes(len(datagram))}
	if datagram[0]&padded != 0 {
		p.kind = record.Padding
	} else if repairs[datagram[1]&0x7f] {
		p.kind = record.Repair
	}
	return p, true
}

// cameraAsked returns the number of the camera that an offer is for.
func (d *drill) cameraAsked(offer *http.Request) int { return d.cameraNamed(path.Base(offer.URL.Path)) }

func (d *drill) cameraNamed(name string) int {
	return slices.IndexFunc(d.scenario.Cameras, func(c scenario.Camera) bool { return c.Name == name })
}
