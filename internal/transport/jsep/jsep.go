// Package jsep is offer and answer (RFC 8829) as WHIP and WHEP use them: one
// exchange, one bundled transport, one video section, and no renegotiation.
package jsep

import (
	"crypto"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"net/netip"

	"github.com/steadycast/steadycast/internal/protocol/session"

	_ "crypto/sha256" // the hashes that a fingerprint may name
	_ "crypto/sha512"
)

// Party is what one end says of its transport.
type Party struct {
	Ufrag, Password string // for ICE
	Fingerprint     Fingerprint
	Candidates      []Candidate // best first
}

// Candidate is an address at which a party can be reached.
type Candidate struct {
	Addr netip.AddrPort
	TCP  bool // passive, as in RFC 6544
}

// Fingerprint names the one certificate that a party may show (RFC 8122).
type Fingerprint struct {
	Hash   crypto.Hash
	Digest []byte
}

// FingerprintOf returns the fingerprint of a certificate in DER.
func FingerprintOf(hash crypto.Hash, certificate []byte) Fingerprint {
	h := hash.New()
	h.Write(certificate)
	return Fingerprint{hash, h.Sum(nil)}
}

// Matches reports whether certificate is the one that f names.
func (f Fingerprint) Matches(certificate []byte) bool {
	return subtle.ConstantTimeCompare(f.Digest, FingerprintOf(f.Hash, certificate).Digest) == 1
}

var hashes = map[string]crypto.Hash{"sha-256": crypto.SHA256, "sha-384": crypto.SHA384, "sha-512": crypto.SHA512}

// Agreement is the outcome of an exchange, as one end sees it.
type Agreement struct {
	Remote      Party
	Active      bool // this end sends DTLS's ClientHello
	DataChannel bool
	Tunnel      Tunnel
	Terms       session.Terms // all but Remote, which ICE finds
}

// The header extensions that have a place in session.Extensions.
const (
	uriTransportSeq = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
	uriMID          = "urn:ietf:params:rtp-hdrext:sdes:mid"
	uriRID          = "urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id"
	uriRepairedRID  = "urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id"
	uriSendTime     = "http://www.webrtc.org/experiments/rtp-hdrext/abs-send-time"
	// Chromium sends no frame that is turned unless this is agreed.
	uriOrientation = "urn:3gpp:video-orientation"
)

// feedback is the RTCP feedback that relays and clients act on.
var feedback = []string{"transport-cc", "nack", "nack pli", "ccm fir"}

// newStreams draws the SSRCs of n streams.
func newStreams(n int) []session.Stream {
	var seed [4]byte
	rand.Read(seed[:])
	// Consecutive numbers cannot collide with each other, and these are far from
	// the small ones that receivers put in their reports.
	next := binary.BigEndian.Uint32(seed[:])>>2 | 1<<30
	streams := make([]session.Stream, n)
	for i := range streams {
		streams[i] = session.Stream{SSRC: next, RTX: next + 1}
		next += 2
	}
	return streams
}
