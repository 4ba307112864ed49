package tap

import (
	"bytes"
	"crypto/rand"
	"net/url"
	"strings"

	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"
)

// srtKeys keeps SRT's passphrase and stream id from ffmpeg. A passphrase only wraps the keys that
// encrypt the video (§6.1.5), so those are wrapped anew in a stand-in, and the video passes as it is.
type srtKeys struct{ passphrase, standIn, streamID string }

// hideSRT takes a URL's options, and returns those for ffmpeg.
func hideSRT(rest string) (k srtKeys, left string) {
	_, options, _ := strings.Cut(rest, "?")
	var kept []string
	for option := range strings.SplitSeq(options, "&") {
		key, value, _ := strings.Cut(option, "=")
		if plain, err := url.QueryUnescape(value); err == nil {
			value = plain
		}
		switch {
		case key == "streamid":
			k.streamID = value
		case key != "passphrase":
			kept = append(kept, option)
		case value != "" && k.passphrase == "":
			k.passphrase, k.standIn = value, rand.Text()
			kept = append(kept, "passphrase="+k.standIn)
		}
	}
	return k, "?" + strings.Join(kept, "&")
}

// SRTPassphrase returns the one in a URL's options.
func SRTPassphrase(rest string) string {
	k, _ := hideSRT(rest)
	return k.passphrase
}

// in changes a packet of the source's for ffmpeg, or says why it is not to be passed on.
func (k srtKeys) in(p srtPacket, listening bool) (refusal string) {
	if k == (srtKeys{}) {
		return ""
	}
	hello, keys := p.keyMaterial()
	switch calls := listening && p.concludes(); {
	case calls && k.streamID != "" && (hello == nil || !same(hello.StreamId, k.streamID)):
		return "its stream id is not the source's"
	case k.passphrase == "":
	case calls && keys == nil:
		return "it has no passphrase"
	case keys != nil && !rewrap(p, keys, k.passphrase, k.standIn):
		return "its passphrase is not the source's"
	}
	return ""
}

// out returns a packet of ffmpeg's as the source is to have it.
func (k srtKeys) out(p srtPacket, listening bool) srtPacket {
	hello, keys := p.keyMaterial()
	if keys != nil && k.passphrase != "" {
		rewrap(p, keys, k.standIn, k.passphrase)
	}
	if hello == nil || listening || k.streamID == "" {
		return p
	}
	hello.IsRequest, hello.HasSID, hello.StreamId = true, true, k.streamID
	named := bytes.NewBuffer(bytes.Clone(p[:srtHeader]))
	hello.Marshal(named) // a buffer takes all
	return named.Bytes()
}

// keyMaterial returns the handshake that a packet concludes, and the wrapped keys that it has. Either may be nil.
func (p srtPacket) keyMaterial() (hello *packet.CIFHandshake, keys *packet.CIFKeyMaterialExtension) {
	switch command := packet.CtrlSubType(p.half(2)); {
	case p.concludes():
		if hello = p.conclusion(); hello == nil {
			return nil, nil
		}
		keys = hello.SRTKM
	case p.kind() == srtKindUser && (command == packet.EXTTYPE_KMREQ || command == packet.EXTTYPE_KMRSP): // a change of keys
		if keys = new(packet.CIFKeyMaterialExtension); keys.Unmarshal(p[srtHeader:]) != nil {
			return nil, nil
		}
	}
	if keys != nil && keys.Error != 0 {
		keys = nil
	}
	return hello, keys
}

// conclusion parses one, or returns nil. libsrt may advertise another length of key than it uses, which the parser refuses.
func (p srtPacket) conclusion() *packet.CIFHandshake {
	const advertised = 5 // the encryption field's low byte
	body := bytes.Clone(p[srtHeader:])
	for _, length := range []byte{body[advertised], 2, 3, 4} {
		body[advertised] = length
		if hello := new(packet.CIFHandshake); hello.Unmarshal(body) == nil {
			return hello
		}
	}
	return nil
}

// rewrap changes a packet's keys from one passphrase to another, or returns false if they are not in the first.
func rewrap(p srtPacket, keys *packet.CIFKeyMaterialExtension, from, to string) bool {
	at := bytes.Index(p, keys.Wrap)
	c, err := crypto.New(int(keys.KLen))
	if err != nil || at < 0 || c.UnmarshalKM(keys, from) != nil || c.MarshalKM(keys, to, keys.KeyBasedEncryption) != nil {
		return false
	}
	copy(p[at:], keys.Wrap)
	return true
}
