package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/subtle"
	"encoding/binary"
	"hash"

	"github.com/steadycast/steadycast/internal/transport/seal/gcm"
)

const (
	rtpHeaderSize, rtcpHeaderSize = 12, 8
	rtcpIndexSize                 = 4
	encryptedFlag                 = 1 << 31 // beside that index
	hmacTagSize                   = 10
)

// packet is what tells a datagram from all others under its key.
type packet struct {
	ssrc  uint32
	rtcp  bool
	index uint64 // the sequence number with its rollovers, or SRTCP's index
}

func (p packet) iv() gcm.IV { return gcm.IV{High: p.ssrc >> 16, Low: uint64(p.ssrc)<<48 | p.index} }

// appendIndex appends what SRTCP carries and SRTP does not.
func (p packet) appendIndex(b []byte) []byte {
	if !p.rtcp {
		return b
	}
	return binary.BigEndian.AppendUint32(b, encryptedFlag|uint32(p.index))
}

// headerSize returns how much of a datagram stays in the clear, or more than it has.
func (p packet) headerSize(data []byte) int {
	const extended, contributors = 0x10, 0x0f
	if p.rtcp {
		return rtcpHeaderSize
	}
	size := rtpHeaderSize + 4*int(data[0]&contributors)
	if data[0]&extended != 0 {
		if size += 4; size <= len(data) {
			size += 4 * int(binary.BigEndian.Uint16(data[size-2:]))
		}
	}
	return size
}

// transform is the keys of one direction's RTP, or of its RTCP: AES-GCM
// (RFC 7714), or for a far end that lacks it, counter mode and HMAC (RFC 3711).
type transform struct {
	classic    *classic // nil for GCM
	associated [rtcpHeaderSize + rtcpIndexSize]byte
	gcm        gcm.Key
}

// The first of three labels: for the cipher's key, HMAC's, and the salt (RFC 3711 §4.3.2).
const rtpLabel, rtcpLabel = 0, 3

func newTransform(masterKey, masterSalt []byte, label byte) (t transform, err error) {
	master, err := aes.NewCipher(masterKey)
	if err != nil {
		return t, err
	}
	derive := func(label byte, size int) []byte {
		key := make([]byte, 2*aes.BlockSize)
		for i := range 2 {
			block := key[i*aes.BlockSize:][:aes.BlockSize]
			copy(block, masterSalt)
			block[7], block[15] = block[7]^label, byte(i)
			master.Encrypt(block, block)
		}
		return key[:size]
	}
	key, salt := derive(label, len(masterKey)), derive(label+2, len(masterSalt))
	if len(salt) == gcm.NonceSize {
		t.gcm, err = gcm.New(key, salt)
	} else {
		t.classic = &classic{salt: salt, mac: hmac.New(sha1.New, derive(label+1, sha1.Size))}
		t.classic.block, err = aes.NewCipher(key)
	}
	return t, err
}

func (t *transform) tagSize() int {
	if t.classic != nil {
		return hmacTagSize
	}
	return gcm.TagSize
}

// afterIndex returns how many bytes follow SRTCP's index.
func (t *transform) afterIndex() int {
	if t.classic != nil {
		return hmacTagSize
	}
	return 0
}

// seal encrypts a datagram where it lies. It must have the capacity for its trailer.
func (t *transform) seal(p packet, plain []byte) (sealed []byte, ok bool) {
	header := p.headerSize(plain)
	if header > len(plain) {
		return nil, false
	}
	if c := t.classic; c != nil {
		c.crypt(p, plain[header:])
		sealed = p.appendIndex(plain)
		return append(sealed, c.tag(p, sealed)...), true
	}
	t.gcm.Seal(p.iv(), plain[header:], t.associate(p, plain[:header]))
	return p.appendIndex(plain[:len(plain)+gcm.TagSize]), true
}

// open decrypts a datagram into buffer, if it is authentic.
func (t *transform) open(buffer []byte, p packet, data []byte) (plain []byte, ok bool) {
	header, size := p.headerSize(data), len(data)-t.tagSize()
	if p.rtcp {
		size -= rtcpIndexSize
	}
	if header > size {
		return nil, false
	}
	plain = buffer[:size]
	if c := t.classic; c != nil {
		signed := len(data) - hmacTagSize
		if ok = hmac.Equal(c.tag(p, data[:signed]), data[signed:]); ok {
			copy(plain, data)
			c.crypt(p, plain[header:])
		}
		return plain, ok
	}
	copy(plain, data[:header])
	_, ok = t.gcm.Open(plain[header:], p.iv(), data[header:size+gcm.TagSize], t.associate(p, data[:header]))
	return plain, ok
}

// associate returns what GCM authenticates without encrypting.
func (t *transform) associate(p packet, header []byte) []byte {
	if p.rtcp {
		return p.appendIndex(append(t.associated[:0], header...))
	}
	return header
}

// classic is AES_CM_128_HMAC_SHA1_80.
type classic struct {
	block   cipher.Block
	salt    []byte
	mac     hash.Hash
	scratch [sha1.Size]byte
}

func (c *classic) crypt(p packet, text []byte) {
	counter := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(c.scratch[:0], uint64(p.ssrc)), p.index<<16)
	subtle.XORBytes(counter, counter, c.salt)
	cipher.NewCTR(c.block, counter).XORKeyStream(text, text)
}

func (c *classic) tag(p packet, signed []byte) []byte {
	c.mac.Reset()
	if c.mac.Write(signed); !p.rtcp {
		c.mac.Write(binary.BigEndian.AppendUint32(c.scratch[:0], uint32(p.index>>16)))
	}
	return c.mac.Sum(c.scratch[:0])[:hmacTagSize]
}
