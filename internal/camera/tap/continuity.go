package tap

// continuity follows the counters of an MPEG-TS stream (ISO/IEC 13818-1 §2.4.3.3). Each has four bits, and
// misses one loss in sixteen. But a dropout skips the tables' too, and all of them seldom come round together.
type continuity struct {
	rest int            // of a packet that the last datagram cut in two
	next [1 << 13]uint8 // by PID, with a high bit once it is known
}

// skips takes a datagram, and reports whether anything is missing before it.
func (c *continuity) skips(datagram []byte) (skipped bool) {
	const size, header, syncByte, stuffing, hasPayload, known = 188, 4, 0x47, 0x1fff, 0x10, 0x80
	at := c.rest
	if at < len(datagram) && datagram[at] != syncByte {
		for at = 0; at+size < len(datagram) && (datagram[at] != syncByte || datagram[at+size] != syncByte); at++ {
		}
		if at+size >= len(datagram) { // it is no MPEG-TS, or too little of it to tell
			c.rest = 0
			return false
		}
		skipped = true
	}
	for ; at < len(datagram); at += size {
		packet := datagram[at:]
		if len(packet) < header || packet[0] != syncByte || packet[3]&hasPayload == 0 {
			continue
		}
		pid, count := int(packet[1]&0x1f)<<8|int(packet[2]), packet[3]&0xf
		skipped = skipped || pid != stuffing && c.next[pid] != 0 && c.next[pid] != known|count
		c.next[pid] = known | (count+1)&0xf
	}
	c.rest = at - len(datagram)
	return skipped
}
