// Package wall shares one link among the pictures of a page: the large one first, and small ones with what it leaves.
// It does no I/O. See journal/decisions/clients/a-wall-serves-its-large-picture-first.md.
package wall

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Tick is how often a Wall decides.
const Tick = 50 * time.Millisecond

// A link that brings no picture anything for this long has stalled, as a radio does. One that is merely full goes on delivering.
const stall = 120 * time.Millisecond

// Wall is the pictures of one page. The zero Wall is empty.
type Wall struct {
	pictures  []*Picture // the last is the first to be paused
	large     *Picture
	quota     quota
	detail    detail
	restraint restraint
	stalled   bool // in the link's last crowding
	widened   bool // since then

	// What the large picture last had while it moved, for the next.
	legacy       viewer.Legacy
	legacyAt     units.Instant
	swappedUntil units.Instant
	tickAt       units.Instant
}

// Place puts a picture on the wall, or changes its size. A small one can show no layer above fits.
// One that becomes the large one goes on from the last one's layer. Advance its viewer after this.
func (w *Wall) Place(now units.Instant, p *Picture, large bool, fits media.Layer) {
	if !slices.Contains(w.pictures, p) {
		w.pictures = append(w.pictures, p)
	}
	p.fits, p.large, p.Viewer.Small = fits, large, !large
	switch {
	case large && w.large != p:
		w.large = p
		if now.Sub(w.legacyAt) < time.Second {
			p.Viewer.Inherit(now, w.legacy)
		}
		w.swappedUntil = now.Add(time.Second)
	case !large && w.large == p:
		w.large = nil
	}
	w.allot(now)
}

// Remove takes a picture off the wall, if it is on it.
func (w *Wall) Remove(now units.Instant, p *Picture) {
	w.pictures = slices.DeleteFunc(w.pictures, func(other *Picture) bool { return other == p })
	if w.large == p {
		w.large = nil
	}
	p.limited, p.Viewer.Small = false, false
	w.allot(now)
}

// Advance decides anew, if a Tick has passed. Each picture's Highest may then have changed.
// Do not call it while datagrams wait to be read, since every picture would seem late.
func (w *Wall) Advance(now units.Instant) {
	if now < w.tickAt || len(w.pictures) == 0 {
		return
	}
	w.tickAt = now.Add(Tick)

	var small, playing, timely, late int
	var heard units.Instant
	for _, p := range w.pictures {
		p.judge(now, w.quota.allowed == 0)
		heard = max(heard, p.progress.Heard)
		if p.large {
			continue
		}
		small++
		if !p.Paused() {
			playing++
		}
		switch p.verdict {
		case onTime:
			timely++
		case behind:
			late++
		}
	}
	large := w.large
	if large == nil {
		large = &Picture{} // nothing needs the room
	}
	if large.verdict == onTime {
		w.legacy, w.legacyAt = large.Viewer.Legacy(), now
	}
	// The cameras differ, so pictures that are late together have the link in common. The large one alone may be late by its camera's doing.
	crowded := large.verdict == behind && (late > timely || timely == 0)
	roomy := large.verdict == onTime && large.progress.Layer > media.Base || large.verdict == excused
	if crowded && !w.quota.crowded && playing > 0 {
		w.blame(now, playing, large)
	}
	if w.quota.binds && !w.stalled && large.verdict == onTime && large.progress.Layer >= w.restraint.highest+2 {
		// No small picture's room would pay for two layers. All may come back, and the large one need not make way for them.
		w.quota.forget()
		w.restraint.highest, w.widened = large.progress.Layer, true
	}
	w.quota.decide(now, small, playing, crowded, roomy, large.queuedAt)
	if crowded && now.Sub(heard) > stall {
		w.quota.forget()
		w.restraint, w.stalled = restraint{}, true
	}
	if w.quota.rising() && !w.stalled && small > 0 {
		w.restraint.prolong(now)
	}
	w.detail.decide(now, playing == small && !crowded && now >= w.restraint.until, large)
	w.allot(now)
}

// blame puts a crowding down to the large picture's last climb, or else to the number of small ones.
func (w *Wall) blame(now units.Instant, playing int, large *Picture) {
	swapped := now < w.swappedUntil // two pictures had a high layer for a moment
	climbed := large.progress.Layer > media.Base && (!w.quota.binds || w.widened) && !swapped
	w.stalled, w.widened = false, false
	w.restraint.crowdedAt(now, large.progress.Layer, climbed)
	if climbed || swapped {
		w.quota.forget()
	} else {
		w.quota.blame(now, playing)
	}
}

func (w *Wall) allot(now units.Instant) {
	playing := 0
	for _, p := range w.pictures {
		wasPaused := p.Paused()
		p.limited, p.highest = !p.large || now < w.restraint.until, media.Base
		switch {
		case p.large:
			p.highest = w.restraint.highest
		case w.quota.limits(playing):
			p.highest = media.NoLayer
		case w.detail.allowed:
			p.highest = p.fits
		}
		if !p.large {
			playing++
		}
		if wasPaused && !p.Paused() {
			p.resumedAt = now
		}
	}
}
