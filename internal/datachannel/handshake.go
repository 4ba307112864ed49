package datachannel

import (
	"encoding/binary"
	"slices"
)

// shakeHands takes a step of the handshake. Both ends begin one, which saves a round trip,
// and whichever finishes first opens the channel (RFC 9260 §5.2.1).
func (c *Channel) shakeHands(ch chunk) {
	switch ch.kind {
	case chunkInit:
		if !c.open {
			// The far end may answer our INIT with another tag than is in its own, so the cookie says which this was.
			them := parseInit(ch.value)
			c.write(appendInit(c.begin(them.tag), chunkInitAck, c.local, them.append(nil)))
		}
	case chunkInitAck:
		if cookie, ok := stateCookie(ch.value); ok && !c.open && c.remote.tag == 0 {
			c.remote = parseInit(ch.value)
			c.greet(appendChunk(c.begin(c.remote.tag), chunkCookieEcho, cookie))
		}
	case chunkCookieEcho:
		if !c.open {
			c.remote, c.open = parseParty(ch.value), true
		}
		c.greet(appendChunk(c.begin(c.remote.tag), chunkCookieAck, nil))
	case chunkCookieAck:
		if c.remote.tag != 0 {
			c.open, c.greeting = true, nil
		}
	}
}

// greet sends a step, and has it repeated. The far end's timer for that starts at a second.
func (c *Channel) greet(packet []byte) {
	c.write(packet)
	c.greeting, c.repeats = slices.Clone(packet), 0
}

// cookieSize is that of a party, which is all that our cookie holds.
const cookieSize = 8

func (p party) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, p.tag), p.tsn)
}

func parseParty(b []byte) party {
	return party{tag: binary.BigEndian.Uint32(b), tsn: binary.BigEndian.Uint32(b[4:])}
}
