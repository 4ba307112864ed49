package testcard

import (
	"encoding/binary"
	"strconv"
)

// KLV returns a packet of MISB ST 0601 with those items, and its checksum.
func KLV(items string) []byte {
	packet := binary.BigEndian.AppendUint16([]byte("\x06\x0e\x2b\x34\x02\x0b\x01\x01\x0e\x01\x03\x01\x01\x00\x00\x00\x82"), uint16(len(items)+4))
	packet = append(packet, items+"\x01\x02"...)
	var sum uint16
	for words := append(packet[:len(packet):len(packet)], 0); len(words) >= 2; words = words[2:] {
		sum += binary.BigEndian.Uint16(words)
	}
	return binary.BigEndian.AppendUint16(packet, sum)
}

// NumberedKLV returns one with a position, whose mission is a frame's number. It is too long for one packet of MPEG-TS.
func NumberedKLV(n int) []byte {
	number := strconv.Itoa(n)
	return KLV("\x0d\x04\x55\x95\xb6\x6d\x0e\x04\x5b\x53\x60\xc4\x03" + string(rune(len(number))) + number + "\x64\x81\xc8" + string(make([]byte, 200)))
}
