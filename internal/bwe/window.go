package bwe

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Reno's window regains what a few losses have taken within longestDip, on the paths that it can carry video over.
	longestDip = time.Second
	// deepestDip is the delay that a feed lets wait for the window, and that of a segment sent twice. More is a queue on the link.
	deepestDip = 150 * time.Millisecond
	// A window is short for as long as packets wait for it at least every dipGap.
	dipGap = 150 * time.Millisecond
)

// dip is a stretch of time in which TCP's congestion window has been too small for the video.
//
// Each chance loss halves it, and the wait looks just like a link that has slowed. But TCP
// is already sending less, so no harm comes of waiting to see whether the window grows back.
type dip struct{ since units.Instant }

// explains reports whether a dip may be all that is wrong.
func (d *dip) explains(now units.Instant, g *path.Gauge) bool {
	if g.Withheld == 0 || now.Sub(g.Withheld) > dipGap+g.RTT {
		d.since = now
		return false
	}
	return now.Sub(d.since) < longestDip && g.Queue < deepestDip
}
