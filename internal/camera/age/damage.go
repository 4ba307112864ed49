package age

import (
	"slices"
	"time"
)

// Damage follows a loss on a source's link through our decoder.
//
// The decoder patches what is missing with the last picture that it has, and builds the next ones on that.
// They bear new timestamps, and show the view from before the loss until the source's next keyframe.
type Damage struct {
	// Held is how many pictures the decoder keeps back. After a loss, ffmpeg may give their timestamps to later ones.
	Held int

	packets, lastKey int
	broken           bool
	since, from      int           // the first packet that may be damaged, and the first that may mend it
	begun            bool          // a gradual refresh has, since then
	disowned         []int         // packets yet to go in
	pts              time.Duration // of the last that went in

	// Once a keyframe has gone in: its timestamp, and how many earlier pictures may still come out.
	mendedAt time.Duration
	inside   int

	// A decoder may be many packets behind, so each keeps its own verdict until its picture is out.
	verdicts         []verdict
	shown            bool // some picture has come out
	mendedBy         int
	keyPTS, shownPTS time.Duration // of lastKey, and of the last picture
}

type verdict struct {
	nth     int
	pts     time.Duration
	damaged bool
}

// Lost says that the stream is not whole, up to so many packets after the last that went in.
func (d *Damage) Lost(ahead int) { d.lost(d.packets, d.packets+ahead) } // the last may lack its end, or its second field

// lost takes the first and the last packet that a loss may be in.
func (d *Damage) lost(first, last int) {
	if !d.broken || first < d.since {
		d.since = first
	}
	d.broken, d.begun, d.from = true, false, max(d.from, last+1)
	d.taint(func(v verdict) bool { return v.nth >= first })
	if first <= d.packets {
		d.taintHeld(first)
	}
}

// taintHeld takes the pictures that are still in the decoder once the nth packet is: those that are shown last.
func (d *Damage) taintHeld(nth int) {
	near := func(v verdict) bool { return v.nth <= nth && v.nth > nth-deepest }
	var stamps []time.Duration
	for _, v := range d.verdicts {
		if near(v) {
			stamps = append(stamps, v.pts)
		}
	}
	slices.Sort(stamps)
	d.taint(func(v verdict) bool { return near(v) && slices.Contains(stamps[max(0, len(stamps)-d.Held):], v.pts) })
}

// Distrust says that any picture which is yet to come out may be damaged.
func (d *Damage) Distrust() { d.taint(func(verdict) bool { return true }) }

func (d *Damage) taint(which func(verdict) bool) {
	for i, v := range d.verdicts {
		d.verdicts[i].damaged = v.damaged || which(v)
	}
}

// taintUpToKey takes a loss that a keyframe has mended since.
func (d *Damage) taintUpToKey(nth int) {
	d.taintHeld(nth - 1)
	d.taint(func(v verdict) bool { return v.nth >= nth-1 && (v.nth < d.lastKey || leads(v.pts, d.keyPTS)) })
}

// leads reports whether a picture that follows a keyframe is shown before it, and so may be built on earlier ones.
func leads(pts, key time.Duration) bool { return pts < key-rounding && pts > key-3*time.Second }

// LostBefore says that something is missing before the nth packet, which may have gone in some time ago.
func (d *Damage) LostBefore(nth int) {
	if d.lastKey < nth {
		d.lost(nth-1, nth)
	} else {
		d.taintUpToKey(nth)
	}
}

// Cut says that the nth packet is a keyframe which lacks a part, and so mends nothing. It may have gone in some time ago.
func (d *Damage) Cut(nth int) {
	if d.lastKey <= nth {
		d.lost(nth-1, nth)
	} else {
		d.taintUpToKey(nth)
	}
}

// Packet takes the next one to go in. A gradual keyframe only begins a refresh, which the next one ends.
func (d *Damage) Packet(pts time.Duration, key, gradual bool) {
	if d.packets++; key && !gradual {
		d.lastKey, d.keyPTS = d.packets, pts
	}
	d.pts = pts
	for len(d.disowned) > 0 && d.disowned[0] <= d.packets {
		d.disowned, key = d.disowned[1:], key && d.disowned[0] < d.packets
	}
	if key {
		d.mend(d.packets, gradual)
	}
	const most = 8192                                  // more than a pipe holds
	if !d.shown || (pts-d.shownPTS).Abs() > rounding { // or it is heard of after its picture
		leading := d.mendedBy > 0 && d.packets-d.mendedBy <= deepest && leads(pts, d.mendedAt)
		d.verdicts = append(d.verdicts[max(0, len(d.verdicts)-most+1):], verdict{d.packets, pts, d.broken && d.packets >= d.since || leading})
	}
	if d.broken && d.packets == d.since {
		d.taintHeld(d.since)
	}
}

// Inside returns how many packets' pictures are yet to come out.
func (d *Damage) Inside() int { return len(d.verdicts) }

// Known reports whether a picture that is yet to come out already counts as damaged.
func (d *Damage) Known(pts time.Duration) bool {
	nth := d.Place(pts)
	return nth == 0 && d.broken || slices.ContainsFunc(d.verdicts, func(v verdict) bool { return v.nth == nth && v.damaged })
}

// Place returns the number of a picture's packet, or 0 if none is known.
func (d *Damage) Place(pts time.Duration) int {
	if i := slices.IndexFunc(d.verdicts, func(v verdict) bool { return (v.pts - pts).Abs() <= rounding }); i >= 0 {
		return d.verdicts[i].nth
	}
	if !d.shown && len(d.verdicts) > 1 && d.verdicts[0].nth == 1 { // ffmpeg does not tell the first one's timestamp
		return 1
	}
	return 0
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
	d.broken, d.mendedAt, d.mendedBy, d.inside = false, d.pts, nth, deepest
}

// Picture takes one that has come out, and reports whether it may be damaged.
func (d *Damage) Picture(pts time.Duration) bool {
	// One that is far beyond the keyframe is from before a jump of the timestamps.
	if after := pts - d.mendedAt; -rounding <= after && after < 3*time.Second {
		d.inside = 0
	}
	d.inside = max(d.inside-1, 0)
	nth := d.Place(pts)
	damaged := nth == 0 && (d.broken || d.inside > 0)
	d.shown, d.shownPTS = true, pts
	d.verdicts = slices.DeleteFunc(d.verdicts, func(v verdict) bool {
		if nth == 0 {
			return v.pts <= pts
		}
		near := v.nth <= nth+deepest // a later one may be from after a jump
		damaged = damaged || v.damaged && near && (v.pts-pts).Abs() <= rounding
		return v.nth == nth || v.nth < nth-deepest || v.nth < nth && v.pts <= pts
	})
	return damaged
}
