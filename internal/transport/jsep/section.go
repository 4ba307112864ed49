package jsep

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Browsers' descriptions are under 10 KB with a few sections. The bounds keep
// the work that a stranger can cause small.
const (
	maxSize       = 64 << 10
	maxSections   = 8
	maxCandidates = 8
)

// section is one m= section, with the attributes that it inherits.
type section struct {
	sdp.MediaName
	attributes []sdp.Attribute // its own, then the session's
}

func parse(text string) ([]section, error) {
	if len(text) > maxSize {
		return nil, fmt.Errorf("the SDP is %d bytes long; the limit is %d", len(text), maxSize)
	}
	if !strings.HasPrefix(text, "v=0") {
		return nil, errors.New(`the body is not SDP, which begins with "v=0"; send the description's text as it is`)
	}
	var description sdp.SessionDescription
	if err := description.UnmarshalString(strings.TrimRight(text, "\r\n\x00") + "\r\n"); err != nil {
		return nil, fmt.Errorf("the SDP is malformed: %.200s", err)
	}
	if n := len(description.MediaDescriptions); n > maxSections {
		return nil, fmt.Errorf("the SDP has %d media sections; send one for video, and at most %d in all", n, maxSections)
	}
	var sections []section
	for _, m := range description.MediaDescriptions {
		sections = append(sections, section{m.MediaName, slices.Concat(m.Attributes, description.Attributes)})
	}
	return sections, nil
}

// all returns the value of every attribute of that name.
func (s section) all(name string) (values []string) {
	for _, a := range s.attributes {
		if a.Key == name {
			values = append(values, strings.TrimSpace(a.Value))
		}
	}
	return values
}

func (s section) first(name string) string { return cmp.Or(s.all(name)...) }

func (s section) has(name string) bool { return s.all(name) != nil }

// rejected tells port zero's two meanings apart (RFC 9143 §6).
func (s section) rejected() bool { return s.Port.Value == 0 && !s.has("bundle-only") }

func (s section) direction() string {
	for _, a := range s.attributes {
		if _, err := sdp.NewDirection(a.Key); err == nil {
			return a.Key
		}
	}
	return "sendrecv"
}

// party reads the bundle's transport, which any of its sections may describe.
func party(sections []section) (p Party, setup string, err error) {
	var bundle section
	for _, s := range sections {
		if !s.rejected() {
			bundle.attributes = append(bundle.attributes, s.attributes...)
		}
	}
	p.Ufrag, p.Password = bundle.first("ice-ufrag"), bundle.first("ice-pwd")
	if p.Ufrag == "" || p.Password == "" {
		return p, "", errors.New("the SDP has no a=ice-ufrag and a=ice-pwd; it must come from a WebRTC client")
	}
	if len(p.Ufrag) > 256 || len(p.Password) > 256 {
		return p, "", errors.New("a=ice-ufrag and a=ice-pwd may be 256 characters long at most")
	}
	p.Candidates = bundle.candidates()
	p.Fingerprint, err = bundle.fingerprint()
	return p, bundle.first("setup"), err
}

func (s section) fingerprint() (Fingerprint, error) {
	for _, value := range s.all("fingerprint") {
		name, text, _ := strings.Cut(value, " ")
		hash, known := hashes[strings.ToLower(name)]
		digest, err := hex.DecodeString(strings.ReplaceAll(text, ":", ""))
		if known && err == nil && len(digest) == hash.Size() {
			return Fingerprint{hash, digest}, nil
		}
	}
	return Fingerprint{}, errors.New("the SDP has no valid a=fingerprint in sha-256, sha-384 or sha-512; video is only carried over DTLS-SRTP")
}

// candidates leaves out those with names for addresses, which browsers use to
// hide theirs, and which are learnt from their checks.
func (s section) candidates() []Candidate {
	var found []Candidate
	priorities := map[Candidate]uint32{}
	for _, value := range s.all("candidate") {
		f := strings.Fields(value) // foundation, component, transport, priority, address, port, ...
		if len(f) < 8 || f[1] != "1" {
			continue
		}
		addr, err := netip.ParseAddr(f[4])
		port := number(f[5], 16)
		c := Candidate{netip.AddrPortFrom(addr.Unmap(), uint16(port)), strings.EqualFold(f[2], "tcp")}
		usable := strings.EqualFold(f[2], "udp") || c.TCP && slices.Contains(f, "passive")
		if _, repeated := priorities[c]; err == nil && port != 0 && usable && !repeated {
			found, priorities[c] = append(found, c), number(f[3], 32)
		}
	}
	slices.SortStableFunc(found, func(a, b Candidate) int { return cmp.Compare(priorities[b], priorities[a]) })
	return found[:min(len(found), maxCandidates)]
}

// extension returns a header extension's ID, or zero if it has none that fits
// RFC 8285's one-byte form.
func (s section) extension(uri string) uint8 {
	for _, value := range s.all("extmap") {
		if f := strings.Fields(value); len(f) >= 2 && f[1] == uri {
			text, _, _ := strings.Cut(f[0], "/")
			if id := number(text, 8); id <= 14 {
				return uint8(id)
			}
		}
	}
	return 0
}

// streams returns what the section's author will send. There is always one at
// least, though nothing may be known of it.
func (s section) streams() (streams []session.Stream) {
	for _, value := range s.all("rid") {
		if f := strings.Fields(value); len(f) >= 2 && f[1] == "send" {
			streams = append(streams, session.Stream{RID: f[0]})
		}
	}
	if len(streams) > 0 {
		return streams
	}
	var layers []string
	repairs := map[string]string{}
	for _, value := range s.all("ssrc-group") {
		switch f := strings.Fields(value); {
		case len(f) >= 2 && f[0] == "SIM":
			layers = f[1:]
		case len(f) == 3 && f[0] == "FID":
			repairs[f[1]] = f[2]
			if layers == nil {
				layers = f[1:2]
			}
		}
	}
	if layers == nil {
		ssrc, _, _ := strings.Cut(s.first("ssrc"), " ")
		layers = []string{ssrc}
	}
	for _, ssrc := range layers {
		streams = append(streams, session.Stream{SSRC: number(ssrc, 32), RTX: number(repairs[ssrc], 32)})
	}
	return streams
}

// number returns zero for anything but a decimal number of that many bits.
func number(text string, bits int) uint32 {
	n, err := strconv.ParseUint(text, 10, bits)
	if err != nil {
		return 0
	}
	return uint32(n)
}
