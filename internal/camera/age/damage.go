package age

import "time"

// Damage follows a loss on a source's link through our decoder.
//
// The decoder patches what is missing with the last picture that it has, and builds the next ones on that.
// They bear new timestamps, and show the view from before the loss until the source's next keyframe.
type Damage struct {
	packets, lastKey int
	broken           bool
	from             int           // the first packet that may mend it
	begun            bool          // a gradual refresh has, since then
	disowned         []int         // packets yet to go in
	pts              time.Duration // of the last that went in

	// Once a keyframe has gone in: its timestamp, and how many earlier pictures may still come out.
	mendedAt time.Duration
	inside   int
}

// Lost says that the stream is not whole, up to so many packets after the last that went in.
func (d *Damage) Lost(ahead int) {
	d.broken, d.begun, d.from = true, false, max(d.from, d.packets+ahead+1)
}

// LostBefore says that something is missing before the nth packet, which may have gone in some time ago.
func (d *Damage) LostBefore(nth int) {
	if d.lastKey < nth {
		d.Lost(nth - d.packets)
	}
}

// Cut says that the nth packet is a keyframe which lacks a part, and so mends nothing. It may have gone in some time ago.
func (d *Damage) Cut(nth int) {
	if d.lastKey <= nth {
		d.Lost(nth - d.packets)
	}
}

// Packet takes the next one to go in. A gradual keyframe only begins a refresh, which the next one ends.
func (d *Damage) Packet(pts time.Duration, key, gradual bool) {
	if d.packets++; key && !gradual {
		d.lastKey = d.packets
	}
	d.pts = pts
	for len(d.disowned) > 0 && d.disowned[0] <= d.packets {
		d.disowned, key = d.disowned[1:], key && d.disowned[0] < d.packets
	}
	if key {
		d.mend(d.packets, gradual)
	}
}

// Disown says that the nth packet, which is yet to go in, mends nothing though it is flagged as a keyframe.
// So many can wait as there are lines in a pipe.
func (d *Damage) Disown(nth int) { d.disowned = append(d.disowned, nth) }

// Broken reports whether a keyframe is awaited.
func (d *Damage) Broken() bool { return d.broken }

func (d *Damage) mend(nth int, gradual bool) {
	if !d.broken || nth < d.from {
		return
	}
	if gradual && !d.begun {
		d.begun = true
		return
	}
	d.broken, d.mendedAt, d.inside = false, d.pts, deepest
}

// Picture takes one that has come out, and reports whether it may be damaged.
func (d *Damage) Picture(pts time.Duration) bool {
	// One that is far beyond the keyframe is from before a jump of the timestamps.
	if after := pts - d.mendedAt; -rounding <= after && after < 3*time.Second {
		d.inside = 0
	}
	d.inside = max(d.inside-1, 0)
	return d.broken || d.inside > 0
}
