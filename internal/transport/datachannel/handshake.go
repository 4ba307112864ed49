package datachannel

import "encoding/binary"

// shakeHands takes a step of the handshake. Both ends begin one, and whichever finishes first opens the channel
// (RFC 9260 §5.2.1). Its cookie is a guard against forged addresses, which DTLS has ruled out. So an INIT is all
// that this end needs, and it acknowledges the cookie before that is echoed, which saves the far end a round trip.
func (c *Channel) shakeHands(ch chunk) {
	switch ch.kind {
	case chunkInit:
		if c.open {
			return
		}
		// The far end may have answered our INIT with another tag than is in its own, so the cookie says which this was.
		them := parseInit(ch.value)
		answer := appendInit(appendCommonHeader(nil, them.tag), chunkInitAck, c.local, them.append(nil))
		if c.remote.tag != 0 && c.remote.tag != them.tag {
			c.ends.Write(seal(answer))
			return
		}
		c.remote, c.open = them, true
		c.greet(answer, c.step(chunkCookieAck, nil))
	case chunkInitAck:
		if cookie, ok := stateCookie(ch.value); ok && !c.open && c.remote.tag == 0 {
			c.remote = parseInit(ch.value)
			c.greet(c.step(chunkCookieEcho, cookie))
		}
	case chunkCookieEcho:
		if !c.open {
			c.remote, c.open = parseParty(ch.value), true
		}
		c.greet(c.step(chunkCookieAck, nil))
	case chunkCookieAck:
		if c.remote.tag != 0 {
			c.open, c.greeting = true, nil
		}
	}
}

func (c *Channel) step(kind byte, value []byte) []byte {
	return appendChunk(appendCommonHeader(nil, c.remote.tag), kind, value)
}

// greet sends a step's packets, and has them repeated. The far end's timer for that starts at a second.
func (c *Channel) greet(packets ...[]byte) {
	c.greeting, c.repeats = packets, 0
	for _, packet := range packets {
		c.ends.Write(seal(packet))
	}
}

// cookieSize is that of a party, which is all that our cookie holds.
const cookieSize = 8

func (p party) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, p.tag), p.tsn)
}

func parseParty(b []byte) party {
	return party{tag: binary.BigEndian.Uint32(b), tsn: binary.BigEndian.Uint32(b[4:])}
}
