package datachannel

import (
	"encoding/binary"
	"hash/crc32"
)

// The types of chunk (RFC 9260 §3.2, RFC 3758, RFC 6525).
const (
	chunkData         = 0
	chunkInit         = 1
	chunkInitAck      = 2
	chunkSACK         = 3
	chunkHeartbeat    = 4
	chunkHeartbeatAck = 5
	chunkAbort        = 6
	chunkShutdown     = 7
	chunkCookieEcho   = 10
	chunkCookieAck    = 11
	chunkReconfig     = 130
	chunkForwardTSN   = 192
)

// The types of an INIT's parameters.
const (
	paramStateCookie = 7
	paramExtensions  = 0x8008
	paramForwardTSN  = 0xc000
)

const (
	commonHeader, chunkHeader, dataHeader, initHeader, sackSize = 12, 4, 12, 16, 12
	flagLast, flagFirst, flagUnordered                          = 1, 2, 4

	port          = 5000    // as a=sctp-port says
	binaryMessage = 53      // a payload protocol identifier (RFC 8831 §8)
	window        = 1 << 20 // never filled, since nothing is held
)

type chunk struct {
	kind, flags byte
	value       []byte
}

// shortest is the least value of each type of chunk that is read.
var shortest = [256]uint8{chunkData: dataHeader, chunkInit: initHeader, chunkInitAck: initHeader, chunkCookieEcho: cookieSize, chunkForwardTSN: 4}

func cutChunk(b []byte) (c chunk, rest []byte, ok bool) {
	kind, value, rest, ok := cutField(b)
	c = chunk{byte(kind >> 8), byte(kind), value}
	return c, rest, ok && len(value) >= int(shortest[c.kind])
}

// cutField takes a chunk or a parameter: two bytes of type, a length, a value, and padding to four bytes.
func cutField(b []byte) (kind uint16, value, rest []byte, ok bool) {
	if len(b) < chunkHeader {
		return 0, nil, nil, false
	}
	size := int(binary.BigEndian.Uint16(b[2:]))
	if size < chunkHeader || size > len(b) {
		return 0, nil, nil, false
	}
	return binary.BigEndian.Uint16(b), b[chunkHeader:size], b[min((size+3)&^3, len(b)):], true
}

func appendField(b []byte, kind uint16, parts ...[]byte) []byte {
	start := len(b)
	b = append(binary.BigEndian.AppendUint16(b, kind), 0, 0)
	for _, part := range parts {
		b = append(b, part...)
	}
	binary.BigEndian.PutUint16(b[start+2:], uint16(len(b)-start))
	return append(b, make([]byte, -len(b)&3)...)
}

func appendChunk(b []byte, kind byte, value []byte) []byte {
	return appendField(b, uint16(kind)<<8, value)
}

// appendWords appends numbers of 32 bits.
func appendWords(b []byte, words ...uint32) []byte {
	for _, word := range words {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return b
}

func appendCommonHeader(b []byte, tag uint32) []byte { return appendWords(b, port<<16|port, tag, 0) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal fills in a packet's checksum.
func seal(packet []byte) []byte {
	binary.LittleEndian.PutUint32(packet[8:], crc32.Checksum(packet, castagnoli))
	return packet
}

// appendInit appends an INIT, or with a cookie an INIT ACK.
func appendInit(b []byte, kind byte, p party, cookie []byte) []byte {
	const oneStreamEachWay = 1<<16 | 1
	value := appendWords(nil, p.tag, window, oneStreamEachWay, p.tsn+1)
	value = appendField(value, paramExtensions, []byte{chunkForwardTSN, chunkReconfig})
	if value = appendField(value, paramForwardTSN); cookie != nil {
		value = appendField(value, paramStateCookie, cookie)
	}
	return appendChunk(b, kind, value)
}

func parseInit(value []byte) party {
	return party{tag: binary.BigEndian.Uint32(value), tsn: binary.BigEndian.Uint32(value[12:]) - 1}
}

func stateCookie(initAck []byte) (cookie []byte, ok bool) {
	for rest := initAck[initHeader:]; ; {
		var kind uint16
		if kind, cookie, rest, ok = cutField(rest); !ok || kind == paramStateCookie {
			return cookie, ok
		}
	}
}

func appendData(b []byte, tsn uint32, head, body []byte) []byte {
	const streamAndSequence = 0
	var header [dataHeader]byte
	return appendField(b, chunkData<<8|flagUnordered|flagFirst|flagLast, appendWords(header[:0], tsn, streamAndSequence, binaryMessage), head, body)
}

func appendSACK(b []byte, tsn uint32) []byte {
	const noGapsOrDuplicates = 0
	var value [sackSize]byte
	return appendChunk(b, chunkSACK, appendWords(value[:0], tsn, window, noGapsOrDuplicates))
}

func appendForwardTSN(b []byte, tsn uint32) []byte {
	var value [4]byte
	return appendChunk(b, chunkForwardTSN, appendWords(value[:0], tsn))
}

// drawsAnswer reports whether the chunk is answered at once, with a packet of its own.
func (ch chunk) drawsAnswer() bool {
	return ch.kind == chunkInit || ch.kind == chunkInitAck || ch.kind == chunkCookieEcho || ch.kind == chunkHeartbeat
}
