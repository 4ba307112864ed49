package player

import (
	"encoding/binary"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Keyframes are cut into packets of about one size, and mostly these are larger than large.
	large = 1150
	// So many holes, over so long, are not those of one outage.
	manyHoles, holesFor = 4, 3 * time.Second
	// Now and then a keyframe may just fit, and bring a few frames.
	manyFrames = 150
)

// holes notices a path that passes small frames, and silently loses the packets of every keyframe.
type holes struct {
	wide   bool // the connection has brought a large packet, or manyFrames
	frames int
	seq    uint16
	count  int
	since  units.Instant
}

// frame notes that one has come whole.
func (h *holes) frame() {
	h.frames++
	h.count, h.wide = 0, h.wide || h.frames >= manyFrames
}

// narrow takes a datagram, and reports whether the path is such a one.
func (h *holes) narrow(now units.Instant, datagram []byte) bool {
	const header, farthest = 12, 1000 // a longer step is to another stream
	if h.wide = h.wide || len(datagram) > large; h.wide || len(datagram) < header || !isVideo(datagram) {
		return false
	}
	seq := binary.BigEndian.Uint16(datagram[2:])
	step := seq - h.seq
	if h.seq = seq; step <= 1 || step > farthest {
		return false
	}
	if h.count++; h.count == 1 {
		h.since = now
	}
	return h.count >= manyHoles && now.Sub(h.since) >= holesFor
}
