package verify

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// Continuity tells from one connection's headers and timestamps which of its pictures may be garbled, by the live picture's rules.
// It needs no decoder, so it does for a camera that nobody watches.
type Continuity struct {
	headers headers
	hints   bitstream.Hints
	missing missing
	order   decodingOrder
	bFrames int
	dts     time.Duration
	lately  []time.Duration // when the last pictures are shown
	begun   bool
	unread  bool // the last picture's header

	broken  bool
	proved  bool // that is more than a doubt
	mending int  // pictures, until a refresh is complete
	spreads bool
	back    time.Duration
}

// Break says that the last unit is damaged.
func (c *Continuity) Break() { c.broken, c.mending, c.proved = true, 0, true }

// Moved says that the last unit's timestamps were out by so much, and gives the true ones of the units up to it.
func (c *Continuity) Moved(by time.Duration, stamps []time.Duration) {
	c.dts += by
	if !c.Reorders() {
		c.missing.gaps.revise(stamps)
	}
}

// Doubts reports whether the last damage is only feared, and no loss is proved.
func (c *Continuity) Doubts() bool { return !c.proved }

// Spreads reports whether the last unit has put others in doubt than those from it on: earlier ones, or the B-frames that lead a keyframe.
// The earliest of those that have come is shown so long before it.
func (c *Continuity) Spreads() (back time.Duration, spreads bool) { return c.back, c.spreads }

// Reorders reports whether the headers so far show or allow B-frames, or cannot be read.
func (c *Continuity) Reorders() bool { return c.unread || c.bFrames > 0 || c.headers.Depth() > 0 }

// Garbled takes the next unit in the order of decoding, and reports whether it may be.
func (c *Continuity) Garbled(u ingest.Unit) bool {
	found := c.lostBefore(u)
	c.proved = c.proved && c.broken
	if u.Lost || !c.begun || found.why != "" && found.why.Proved() {
		c.Break()
	} else if found.why != "" {
		c.broken, c.mending = true, 0
	}
	c.lately = append(c.lately[max(0, len(c.lately)-MostReordered):], u.PTS)
	c.back = u.PTS - slices.Min(c.lately[max(0, len(c.lately)-1-found.back):])
	c.spreads = found.back > 0 || found.why != "" && u.Key && c.bFrames > 0
	c.begun = true
	if c.mending > 0 {
		c.mending--
		c.broken = c.mending > 0
	}
	if !u.Key {
		return c.broken
	}
	var r Refresh
	var gradual bool
	if u.Codec == ingest.H264 {
		r, gradual = ReadRefresh(u.Data)
	}
	if !gradual || r.exact && r.Pictures == 0 {
		c.broken, c.mending = false, 0
	} else if c.broken && r.exact && c.mending == 0 {
		c.mending = r.Pictures
	}
	return c.broken
}

func (c *Continuity) lostBefore(u ingest.Unit) finding {
	if u.PTS < c.dts-time.Second { // it may be another encoder
		c.order = decodingOrder{}
	}
	if u.NoDTS {
		c.order.forgetBefore(u.PTS, reorderedBy(c.bFrames, c.headers.Depth()))
		u.DTS = c.order.next(u.PTS, c.bFrames > 0 || u.Codec == ingest.MPEG4 && isBVOP(u.Data))
	}
	p := c.headers.clues(string(u.Codec), u.Data, u.Key)
	if u.Codec == ingest.AV1 {
		p.slot = c.slotOfAV1(u.Data)
	}
	p.step, p.guessed, c.dts = u.DTS-c.dts, u.NoDTS, u.DTS
	c.missing.lossless = u.Lossless
	found := c.missing.before(p)
	c.unread = !p.numbered && (u.Codec == ingest.H264 || u.Codec == ingest.H265)
	if p.numbered {
		c.bFrames = c.missing.sequence.reorders(p.slice)
	} else if u.Codec == ingest.MPEG4 && isBVOP(u.Data) {
		c.bFrames = 1
	}
	return found
}

// slotOfAV1 returns the place of the picture that a temporal unit shows.
func (c *Continuity) slotOfAV1(data []byte) (last bitstream.Slot) {
	for _, unit := range ingest.OBUs(data) {
		if unit.Kind == av1.OBUTypeSequenceHeader {
			c.hints.Learn(unit.Payload)
		} else if unit.BeginsFrame() {
			temporal, spatial := unit.Layers()
			if slot, shown := c.hints.Slot(unit.Payload, temporal, spatial); shown {
				last = slot
			}
		}
	}
	return last
}
