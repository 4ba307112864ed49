package ingest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/camera/hls"
)

// SAMPLE-AES encrypts parts of each picture. In MPEG-TS it follows Apple's "MPEG-2 Stream Encryption Format
// for HTTP Live Streaming", and in MP4 it is Common Encryption (ISO/IEC 23001-7).

// codecOf takes a stream's type. Encrypted H.264 has one of its own.
func (d *demuxer) codecOf(kind astits.StreamType) Codec {
	const encryptedH264 = 0xdb
	if kind == encryptedH264 && d.decrypted {
		return H264
	}
	return streamTypes[kind]
}

// decryptH264 takes a unit of MPEG-TS. Its slices were escaped once more after they were encrypted.
func decryptH264(data []byte, key *hls.SampleKey) []byte {
	const leader, shortest = 32, 49
	var units [][]byte
	for unit := range bytes.SplitSeq(data, []byte(startCode)) {
		unit = bytes.TrimRight(unit, "\x00")
		if len(unit) >= shortest && isH264Slice(unit) {
			unit = bytes.ReplaceAll(unit, []byte("\x00\x00\x03"), []byte("\x00\x00"))
			// A block that ends the slice is left in clear.
			pattern{1, 9}.apply(cipher.NewCBCDecrypter(key, key.IV[:]).CryptBlocks, unit[leader:len(unit)-1])
		}
		units = append(units, unit)
	}
	return annexB(units...)
}

func isH264Slice(unit []byte) bool {
	kind := h264.NALUType(unit[0] & 0x1f)
	return kind == h264.NALUTypeIDR || kind == h264.NALUTypeNonIDR
}

// pattern is so many encrypted blocks, and then so many in clear. With none in clear, all are encrypted.
type pattern struct{ encrypted, clear int }

// apply decrypts in place. A part of a block at the end is in clear.
func (p pattern) apply(decrypt func(to, from []byte), data []byte) {
	for blocks := len(data) / aes.BlockSize; blocks > 0; blocks -= p.encrypted + p.clear {
		if p.clear == 0 {
			p.encrypted = blocks
		}
		some := data[:min(p.encrypted, blocks)*aes.BlockSize]
		decrypt(some, some)
		data = data[min(p.encrypted+p.clear, blocks)*aes.BlockSize:]
	}
}

// protection is how a track of MP4 is encrypted. It is zero for one that is not.
type protection struct {
	scheme   string
	defaults mp4.Tenc
}

// encryption is how one sample is. It is zero for one in clear.
type encryption struct {
	iv []byte
	// parts has, for each, its bytes in clear in 16 bits and those that are encrypted in 32. With none, all is encrypted.
	parts []byte
}

const encryptedPart = 6 // bytes

// protectionOf takes the boxes in an entry of encv, and returns that entry's name in clear too.
func protectionOf(inner []byte) (name string, p protection) {
	var format mp4.Frma
	var scheme mp4.Schm
	parseIn(inner, &format, "sinf", "frma")
	if !parseIn(inner, &scheme, "sinf", "schm") || !parseIn(inner, &p.defaults, "sinf", "schi", "tenc") {
		return "encv", p
	}
	p.scheme = string(scheme.SchemeType[:])
	return string(format.DataFormat[:]), p
}

// describe takes the samples of a traf, and gives each its encryption from senc (§7.2).
func (p protection) describe(samples []sample, track []byte, header *mp4.Tfhd) error {
	const fields, hasParts = 8, 0x2
	// A packager describes the segments that it leaves in clear by a second entry.
	if p.defaults.DefaultIsProtected == 0 || header.SampleDescriptionIndex > 1 {
		return nil
	}
	says := bytes.Join(boxesIn(track, "senc"), nil)
	parted := len(says) >= fields && says[3]&hasParts != 0
	rest := bytes.NewBuffer(says[min(fields, len(says)):])
	for n := range samples {
		e := &samples[n].encryption
		e.iv = p.defaults.DefaultConstantIV
		if size := int(p.defaults.DefaultPerSampleIVSize); size > 0 {
			e.iv = rest.Next(size)
		}
		var parts uint16
		if parted && binary.Read(rest, binary.BigEndian, &parts) != nil {
			return errBox
		}
		e.parts = rest.Next(int(parts) * encryptedPart)
		if len(e.iv) == 0 || len(e.parts) != int(parts)*encryptedPart {
			return errBox
		}
	}
	return nil
}

// decrypt reports whether a sample is now in clear.
func (p protection) decrypt(data []byte, e encryption, key *hls.SampleKey) bool {
	if e.iv == nil || key == nil {
		return e.iv == nil
	}
	iv := make([]byte, aes.BlockSize)
	copy(iv, e.iv)
	var decrypt func(part []byte)
	switch p.scheme {
	case "cbcs":
		blocks := pattern{int(p.defaults.DefaultCryptByteBlock), int(p.defaults.DefaultSkipByteBlock)}
		decrypt = func(part []byte) { blocks.apply(cipher.NewCBCDecrypter(key, iv).CryptBlocks, part) }
	case "cenc":
		stream := cipher.NewCTR(key, iv)
		decrypt = func(part []byte) { stream.XORKeyStream(part, part) }
	default:
		return false
	}
	if len(e.parts) == 0 {
		decrypt(data)
	}
	for parts := e.parts; len(parts) > 0; parts = parts[encryptedPart:] {
		from := int64(binary.BigEndian.Uint16(parts))
		end := from + int64(binary.BigEndian.Uint32(parts[2:]))
		if end > int64(len(data)) {
			return false
		}
		decrypt(data[from:end])
		data = data[end:]
	}
	return true
}
