package archive

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// StreamKey is what a piece's name says of the key by which it came to a gateway. It is zero for any other piece.
type StreamKey struct {
	// Serial is what follows the camera's name in the key's ID, which is no secret.
	Serial string
	// GoodAt is when the gateway had last heard that the key was not revoked. A name has no time before its piece's start.
	GoodAt time.Time
}

// StreamKeyOf takes a key's ID.
func StreamKeyOf(id string, goodAt time.Time) StreamKey {
	return StreamKey{id[strings.LastIndex(id, "-")+1:], goodAt}
}

func (k StreamKey) id(camera string) string { return camera + "-" + k.Serial }

// A name's last field, which earlier readers pass over, then begins with key1.SERIAL.GOOD and a dot.
// GOOD is in hexadecimal milliseconds from the piece's start.
const keyField = "key1"

func (p Piece) keyPrefix() string {
	if p.StreamKey.Serial == "" {
		return ""
	}
	good := min(max(0, p.StreamKey.GoodAt.Sub(p.Start)), MaxPieceLength)
	return fmt.Sprintf("%s.%s.%x.", keyField, p.StreamKey.Serial, good.Milliseconds())
}

// stemWithoutArrivals never leaves out the key. If there is no room for that, the last flaws become one.
func (p Piece) stemWithoutArrivals() string {
	if p.StreamKey.Serial == "" {
		return p.fields()
	}
	for {
		stem := fmt.Sprintf("%s_%s-%d-0", p.fields(), p.keyPrefix(), p.Start.UnixMilli())
		if len(stem) <= longestStem || len(p.Flaws) < 2 {
			return stem
		}
		p.Flaws = fitFlaws(append([]Flaw(nil), p.Flaws...), len(p.Flaws)-1)
	}
}

// readStreamKey takes that from the last of its flaws, if it is there. A malformed one gives a piece whose Key is another.
func (p *Piece) readStreamKey() {
	last := len(p.Flaws) - 1
	if last < 0 {
		return
	}
	parts := strings.SplitN(string(p.Flaws[last].Cause), ".", 4)
	if len(parts) < 4 || parts[0] != keyField {
		return
	}
	good, _ := strconv.ParseUint(parts[2], 16, 32)
	p.StreamKey = StreamKey{parts[1], p.Start.Add(time.Duration(good) * time.Millisecond)}
	if p.Flaws[last].Cause = Cause(parts[3]); parts[3] == "" {
		p.Flaws = append([]Flaw(nil), p.Flaws[:last]...)
	}
}
