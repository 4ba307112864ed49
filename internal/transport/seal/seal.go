// Package seal is SRTP. It owns a session's keys, and its record of what has come, by which replays are known.
package seal

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/srtp/v3"

	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/seal/gcm"
)

// MaxTrailer is the most that sealing adds to a datagram.
const MaxTrailer = gcm.TagSize + rtcpIndexSize

// A key must not be used beyond these (RFC 3711 §9.2).
const lastIndex, lastRTCPIndex = 1<<48 - 1, encryptedFlag - 1

// Keys is a session's SRTP.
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
	config := srtp.Config{Profile: srtp.ProtectionProfile(profile)}
	if err := config.ExtractSessionKeysFromDTLS(&state, active); err != nil {
		return Keys{}, err
	}
	return newKeys(config.Keys)
}

// newKeys knows the profile by the sizes of its key and its salt.
func newKeys(k srtp.SessionKeys) (Keys, error) {
	var errs []error
	derive := func(key, salt []byte, label byte) *transform {
		t, err := newTransform(key, salt, label)
		errs = append(errs, err)
		return &t
	}
	keys := Keys{
		Sealer{rtp: *derive(k.LocalMasterKey, k.LocalMasterSalt, rtpLabel), rtcp: derive(k.LocalMasterKey, k.LocalMasterSalt, rtcpLabel)},
		Opener{rtp: derive(k.RemoteMasterKey, k.RemoteMasterSalt, rtpLabel), rtcp: derive(k.RemoteMasterKey, k.RemoteMasterSalt, rtcpLabel)},
	}
	return keys, errors.Join(errs...)
}

// Sealer encrypts what a session sends. The zero sealer is a WebSocket's, and leaves that to TLS.
// All that video needs is within it, so that it can be prefetched with its session.
type Sealer struct {
	rtcp   *transform
	begun  bool
	recent packet   // the highest of the source that was last sealed
	others []packet // and of the rest
	rtp    transform
}

// Tag returns how many bytes sealing will add to an RTP packet.
func (s *Sealer) Tag() int {
	if s.rtcp == nil {
		return 0
	}
	return s.rtp.tagSize()
}

// Seal encrypts a datagram where it lies. It must have the capacity for its trailer.
// It fails if the datagram is shorter than its header, or the key is used up.
func (s *Sealer) Seal(plain []byte) (sealed []byte, ok bool) {
	if s.rtcp == nil {
		return plain, true
	}
	p, ok := identify(plain)
	if !ok {
		return nil, false
	}
	if !s.begun || !p.sameSource(s.recent) {
		s.turnTo(p)
	}
	t, last := &s.rtp, uint64(lastIndex)
	if p.rtcp {
		t, last, p.index = s.rtcp, lastRTCPIndex, s.recent.index+1
	} else {
		p.index = nearest(s.recent.index, uint16(p.index))
	}
	if p.index > last {
		return nil, false
	}
	s.recent.index = max(s.recent.index, p.index)
	return t.seal(p, plain)
}

// turnTo makes p's source the recent one.
func (s *Sealer) turnTo(p packet) {
	if i := slices.IndexFunc(s.others, p.sameSource); i >= 0 {
		p, s.others[i] = s.others[i], s.recent
	} else if s.begun {
		s.others = append(s.others, s.recent)
	}
	s.recent, s.begun = p, true
}

// identify reads a datagram's header. The index is only RTP's sequence number.
func identify(data []byte) (p packet, ok bool) {
	switch {
	case len(data) >= rtcpHeaderSize && link.IsRTCP(data):
		return packet{ssrc: binary.BigEndian.Uint32(data[4:]), rtcp: true}, true
	case len(data) >= rtpHeaderSize:
		return packet{ssrc: binary.BigEndian.Uint32(data[8:]), index: uint64(binary.BigEndian.Uint16(data[2:]))}, true
	}
	return p, false
}

func (p packet) sameSource(q packet) bool { return p.ssrc == q.ssrc && p.rtcp == q.rtcp }

// nearest returns the index that ends in seq and is closest to the highest so far (RFC 3711 §3.3.1).
func nearest(highest uint64, seq uint16) uint64 {
	const rollover = 1 << 16
	switch index := highest&^(rollover-1) | uint64(seq); {
	case index > highest+rollover/2 && index >= rollover:
		return index - rollover
	case index+rollover/2 < highest:
		return index + rollover
	default:
		return index
	}
}
