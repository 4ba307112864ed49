package player

import (
	"encoding/binary"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Keyframes are cut into packets of about one size, and mostly these are larger than large.
	large = 1150
	// So many holes, over so long, are not those of one outage.
	manyHoles, holesFor = 4, 3 * time.Second
	// A large packet may still be smaller than a keyframe's, so it vouches only for so long with no frame at all.
	vouchedFor = 25 * time.Second
	// Now and then a keyframe may just fit, and bring a few frames.
	manyFrames = 150
)

// holes notices a path that passes small frames, and silently loses the packets of every keyframe.
type holes struct {
	wide   bool // the connection has brought a large packet that was not the last of its frame
	frames int
	seq    uint16
	count  int
	since  units.Instant
}

// frame notes that one has come whole.
func (h *holes) frame() {
	h.frames++
	h.count = 0
}

// narrow takes a datagram, and reports whether the path is such a one.
func (h *holes) narrow(now units.Instant, datagram []byte) bool {
	const header, marker, farthest = 12, 0x80, 1000 // a longer step is to another stream
	if len(datagram) < header || h.frames >= manyFrames {
		return false
	}
	// A frame's last packet has whatever is left, which says nothing of the others' size.
	h.wide = h.wide || len(datagram) > large && datagram[1]&marker == 0
	if h.wide && h.frames > 0 || !isVideo(datagram) {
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
	patience := holesFor
	if h.wide {
		patience = vouchedFor
	}
	return h.count >= manyHoles && now.Sub(h.since) >= patience
}
