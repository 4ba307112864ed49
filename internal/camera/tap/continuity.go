package tap

import "github.com/pion/rtp"

// continuity follows the counters of an MPEG-TS stream (ISO/IEC 13818-1 §2.4.3.3). Each has four bits, and
// misses one loss in sixteen. But a dropout skips the tables' too, and all of them seldom come round together.
type continuity struct {
	rest    int            // of a packet that the last datagram cut in two
	aligned int            // packets in a row that began where they should, until there have been enough
	next    [1 << 13]uint8 // by PID, with a high bit once it is known
}

// skips takes a datagram, and reports whether anything is missing before it.
func (c *continuity) skips(datagram []byte) (skipped bool) {
	const size, header, syncByte, stuffing, hasPayload, known = 188, 4, 0x47, 0x1fff, 0x10, 0x80
	const enough = 4 // that no other container has them by chance
	at := c.rest
	if at == 0 {
		datagram = withoutRTP(datagram)
	}
	if at < len(datagram) && datagram[at] != syncByte {
		for at = 0; at+size < len(datagram) && (datagram[at] != syncByte || datagram[at+size] != syncByte); at++ {
		}
		if c.aligned < enough {
			c.aligned = -2 // the two that were sought show nothing
		}
		if at+size >= len(datagram) { // it is no MPEG-TS, or too little of it to tell
			c.rest = 0
			return false
		}
		skipped = c.aligned == enough
	}
	for ; at < len(datagram); at += size {
		packet := datagram[at:]
		if packet[0] == syncByte {
			c.aligned = min(c.aligned+1, enough)
		} else if c.aligned < enough {
			c.aligned = 0
		}
		if len(packet) < header || packet[0] != syncByte || packet[3]&hasPayload == 0 {
			continue
		}
		pid, count := int(packet[1]&0x1f)<<8|int(packet[2]), packet[3]&0xf
		skipped = skipped || pid != stuffing && c.next[pid] != 0 && c.next[pid] != known|count
		c.next[pid] = known | (count+1)&0xf
	}
	c.rest = at - len(datagram)
	return skipped && c.aligned == enough
}

// withoutRTP returns the payload of an RTP packet of MPEG-TS (RFC 2250), and any other datagram as it is.
func withoutRTP(datagram []byte) []byte {
	const mp2t = 33
	var p rtp.Packet
	if p.Unmarshal(datagram) == nil && p.Version == 2 && p.PayloadType == mp2t {
		return p.Payload
	}
	return datagram
}
