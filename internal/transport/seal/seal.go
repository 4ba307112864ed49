// Package seal is SRTP. It owns a session's keys, and its record of what has come, by which replays are known.
package seal

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

const (
	rtcpIndexSize = 4
	// MaxTrailer is the most that sealing adds to a datagram.
	MaxTrailer = 16 + rtcpIndexSize
	// ReplayWindow spans a deadline's worth of the top layer three times over,
	// for publishers that repair by sending the same packet again.
	ReplayWindow, RTCPReplayWindow = 512, 64
	// maxSources bounds what a far end can make us remember. Three layers, their
	// repairs and audio, each with its RTCP, come to fourteen.
	maxSources = 32
	// resyncAfter is far less than half the sequence numbers could take to pass.
	resyncAfter = time.Second
)

// Keys is a session's SRTP. The halves share nothing, so that the loop can open
// while a worker seals.
type Keys struct {
	Sealer Sealer
	Opener Opener
}

// Derive makes a session's keys from its finished handshake (RFC 5764 §4.2).
func Derive(conn *dtls.Conn, active bool) (Keys, error) {
	profile, agreed := conn.SelectedSRTPProtectionProfile()
	state, finished := conn.ConnectionState()
	if !agreed || !finished {
		return Keys{}, errors.New("no SRTP profile was agreed")
	}
	return Export(&state, profile, active)
}

// Export is Derive from any exporter of the handshake's.
func Export(exporter srtp.KeyingMaterialExporter, profile dtls.SRTPProtectionProfile, active bool) (Keys, error) {
	config := srtp.Config{Profile: srtp.ProtectionProfile(profile)}
	if err := config.ExtractSessionKeysFromDTLS(exporter, active); err != nil {
		return Keys{}, err
	}
	return newKeys(config.Profile, config.Keys)
}

func newKeys(profile srtp.ProtectionProfile, k srtp.SessionKeys) (Keys, error) {
	out, outErr := srtp.CreateContext(k.LocalMasterKey, k.LocalMasterSalt, profile)
	in, inErr := srtp.CreateContext(k.RemoteMasterKey, k.RemoteMasterSalt, profile,
		srtp.SRTPReplayProtection(ReplayWindow), srtp.SRTCPReplayProtection(RTCPReplayWindow))
	// A profile has one kind of tag or the other. Only HMAC's follows the index.
	aeadTag, aeadErr := profile.AEADAuthTagLen()
	hmacTag, hmacErr := profile.AuthTagRTPLen()
	return Keys{Sealer: Sealer{context: out, footprint: new(prefetch.List), tag: aeadTag + hmacTag}, Opener: Opener{context: in, afterIndex: hmacTag}},
		errors.Join(outErr, inErr, aeadErr, hmacErr)
}

// Sealer encrypts what a session sends. The zero sealer is a WebSocket's, and leaves that to TLS.
type Sealer struct {
	context   *srtp.Context
	footprint *prefetch.List // of the context; empty until it has sealed RTP
	tag       int            // bytes
}

// Headers is where Pion parses headers to, so that it need not allocate.
type Headers struct {
	rtp  rtp.Header
	rtcp rtcp.Header
}

// Tag returns how many bytes sealing will add to an RTP packet.
func (s *Sealer) Tag() int { return s.tag }

// Locate begins to fetch what Prefetch must read.
func (s *Sealer) Locate() { prefetch.Of(s.footprint) }

// Prefetch begins to bring what Seal needs into the cache. It belongs to whoever may call that.
func (s *Sealer) Prefetch() {
	if s.footprint != nil && s.footprint.Len() > 0 {
		s.footprint.Fetch()
	} else {
		prefetch.Of(s.context)
	}
}

// Trailer returns how many bytes sealing will add to a datagram.
func (s *Sealer) Trailer(datagram []byte) int {
	if link.IsRTCP(datagram) && s.context != nil {
		return s.tag + rtcpIndexSize
	}
	return s.tag
}

// Seal encrypts a datagram where it lies, if it has the capacity for its trailer.
func (s *Sealer) Seal(plain []byte, scratch *Headers) ([]byte, error) {
	if s.context == nil {
		return plain, nil
	}
	if link.IsRTCP(plain) {
		return s.context.EncryptRTCP(plain, plain, &scratch.rtcp)
	}
	sealed, err := s.context.EncryptRTP(plain, plain, &scratch.rtp)
	if s.footprint.Len() == 0 {
		for _, piece := range footprintOf(s.context) {
			s.footprint.Add(piece)
		}
	}
	return sealed, err
}

// Opener authenticates and decrypts what a session receives.
type Opener struct {
	context    *srtp.Context
	afterIndex int // bytes that follow SRTCP's index
	sources    []source
	scratch    Headers
}

// source is one SSRC's RTP, or its RTCP.
type source struct {
	ssrc  uint32
	rtcp  bool
	index uint32 // the newest sequence number, or SRTCP index
	heard units.Instant
}

// Heard reports whether it has opened anything.
func (o *Opener) Heard() bool { return len(o.sources) > 0 }

// Prefetch begins to bring what Open needs into the cache.
func (o *Opener) Prefetch() {
	prefetch.Slice(o.sources)
	prefetch.Of(o.context)
}

// identify reads a datagram's source from what SRTP leaves in the clear.
func (o *Opener) identify(data []byte) (id source, known *source, ok bool) {
	const rtpHeaderSize = 12
	if len(data) < rtpHeaderSize+o.afterIndex {
		return id, nil, false
	}
	if link.IsRTCP(data) {
		const encryptedFlag = 1 << 31
		index := binary.BigEndian.Uint32(data[len(data)-o.afterIndex-rtcpIndexSize:])
		id = source{ssrc: binary.BigEndian.Uint32(data[4:]), rtcp: true, index: index &^ encryptedFlag}
	} else {
		id = source{ssrc: binary.BigEndian.Uint32(data[8:]), index: uint32(binary.BigEndian.Uint16(data[2:]))}
	}
	for i := range o.sources {
		if s := &o.sources[i]; s.ssrc == id.ssrc && s.rtcp == id.rtcp {
			return id, s, true
		}
	}
	return id, nil, len(o.sources) < maxSources
}

// Expects guesses cheaply whether a datagram is this session's. Receivers often
// share an SSRC, so for RTCP the index must follow closely too.
func (o *Opener) Expects(data []byte) bool {
	id, known, _ := o.identify(data)
	return known != nil && (!id.rtcp || id.index-known.index-1 < 32)
}

// Open decrypts data into buffer, if it is authentic and no replay.
func (o *Opener) Open(buffer, data []byte, now units.Instant) (plain []byte, ok bool) {
	id, known, ok := o.identify(data)
	if !ok {
		return nil, false
	}
	var err error
	if id.rtcp {
		plain, err = o.context.DecryptRTCP(buffer, data, &o.scratch.rtcp)
	} else {
		plain, err = o.context.DecryptRTP(buffer, data, &o.scratch.rtp)
		if err != nil && known != nil && now.Sub(known.heard) > resyncAfter {
			plain, err = o.resync(buffer, data, id.ssrc, known.index)
		}
	}
	if err != nil {
		return nil, false
	}
	id.heard = now
	if known == nil {
		o.sources = append(o.sources, id)
	} else {
		*known = id
	}
	return plain, true
}

// resync recovers from losing over half the sequence numbers in a row, after
// which RFC 3711's guess of the rollover count would stay wrong for good.
func (o *Opener) resync(buffer, data []byte, ssrc, newest uint32) (plain []byte, err error) {
	rollovers, _ := o.context.ROC(ssrc)
	guess := rollovers
	if uint32(binary.BigEndian.Uint16(data[2:])) <= newest {
		guess++
	}
	o.context.SetROC(ssrc, guess)
	if plain, err = o.context.DecryptRTP(buffer, data, &o.scratch.rtp); err != nil {
		o.context.SetROC(ssrc, rollovers)
	}
	return plain, err
}
