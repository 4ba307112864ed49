package camera

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// Continuity tells from one connection's headers and timestamps which of its pictures may be garbled, by the live picture's rules.
// It needs no decoder, so it does for a camera that nobody watches.
type Continuity struct {
	headers headers
	missing missing
	order   decodingOrder
	gaps    gaps
	shows   int // how many lost pictures their numbers would
	bFrames int
	dts     time.Duration
	begun   bool
	unread  bool // the last picture's header

	broken  bool
	mending int // pictures, until a refresh is complete

	proved, acquitted bool // some damage since the last IDR picture was more than a doubt; see Acquits
}

// Break says that the last unit is damaged.
func (c *Continuity) Break() { c.broken, c.mending, c.proved = true, 0, true }

// Moved says that the last unit's timestamps were out by so much.
func (c *Continuity) Moved(by time.Duration) { c.dts += by }

// Acquits reports whether the last unit was a keyframe which shows that those since the one before were whole after all.
func (c *Continuity) Acquits() bool { return c.acquitted }

// Reorders reports whether the headers so far show or allow B-frames, or cannot be read.
func (c *Continuity) Reorders() bool { return c.unread || c.bFrames > 0 || c.headers.Depth() > 0 }

// Garbled takes the next unit in the order of decoding, and reports whether it may be.
func (c *Continuity) Garbled(u ingest.Unit) bool {
	if lost, doubted := c.lostBefore(u); lost || u.Lost || !c.begun {
		c.Break()
	} else if doubted {
		c.broken, c.mending = true, 0
	}
	idr := isIDR(u)
	c.acquitted, c.proved = idr && c.broken && !c.proved && !c.unread && c.missing.keys.follows, c.proved && !idr
	c.begun = true
	if c.mending > 0 {
		c.mending--
		c.broken = c.mending > 0
	}
	if !u.Key {
		return c.broken
	}
	var r refresh
	var gradual bool
	if u.Codec == ingest.H264 {
		r, gradual = readRefresh(u.Data)
	}
	if !gradual || r.exact && r.pictures == 0 {
		c.broken, c.mending = false, 0
	} else if c.broken && r.exact && c.mending == 0 {
		c.mending = r.pictures
	}
	return c.broken
}

func (c *Continuity) lostBefore(u ingest.Unit) (lost, doubted bool) {
	if u.PTS < c.dts-time.Second { // it may be another encoder
		c.order = decodingOrder{}
	}
	if u.NoDTS {
		c.order.forgetBefore(u.PTS, reorderedBy(c.bFrames, c.headers.Depth()))
		u.DTS = c.order.next(u.PTS, c.bFrames > 0 || u.Codec == ingest.MPEG4 && isBVOP(u.Data))
	}
	codec, step := string(u.Codec), u.DTS-c.dts
	if c.dts = u.DTS; !c.begun {
		step = 0
	}
	gap := c.gaps.room(step) > c.shows
	s, ok := c.headers.read(codec, u.Data, u.Key)
	if c.unread = !ok && (u.Codec == ingest.H264 || u.Codec == ingest.H265); !ok {
		if c.missing.unread(); u.Codec == ingest.MPEG4 && isBVOP(u.Data) {
			c.bFrames = 1
		}
		return gap && !u.Key, false
	}
	lost = c.missing.before(codec, s, u.Key, step, false)
	c.shows, c.bFrames = shownBy(codec, s), c.missing.sequence.reorders(s)
	return lost && !c.missing.doubts || gap && !u.Key, c.missing.doubts
}
