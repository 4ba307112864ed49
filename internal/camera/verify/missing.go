package verify

import (
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
)

// missing finds where whole pictures may have been lost before a stream's container was made. It has two rules, and learns no exception to either:
//
//   - A number or a reference that is left out is a missing picture.
//   - A gap in the timestamps is doubted if it has room for a loss that the numbers would not show.
type missing struct {
	// lossless is the operator's word that nothing is lost unseen. Numbers then count only at a gap, and no gap hides a keyframe.
	lossless bool

	sequence   sequence
	references references
	reaches    reaches
	slots      slots
	gaps       gaps
	since      int      // pictures since the last IDR picture, with it
	predicted  bool     // some picture has been built on another
	lately     []hiding // since the last keyframe
}

// clues are what a picture's headers and timestamp say of its place in the stream.
type clues struct {
	codec string
	slice
	numbered bool // its slice could be read
	slot     bitstream.Slot
	key      bool
	step     time.Duration // from the last decoding timestamp, in any unit
	counted  bool          // the timestamps are only a count, and show no gap
	guessed  bool          // they are made up from those of showing, so among B-frames a gap shows late
}

// hiding is the step before a picture, and the fewest pictures whose loss there its numbers would not show.
type hiding struct {
	step     time.Duration
	pictures int
}

// finding says why a picture may be built on one that did not come. It is zero if none can be.
type finding struct {
	why  Doubt
	back int // so many pictures before it may be too
}

// before takes the next picture in the order of decoding.
func (m *missing) before(p clues) finding {
	numbered := m.follows(p)
	m.predicted = m.predicted || !p.key
	gap, hidden := m.gapBefore(p, numbered)
	heeded := !m.lossless || gap || p.counted && !p.Sparse
	found := m.numbersLack(p, heeded)
	if found.why == "" {
		found = hidden
	}
	if m.since++; p.IDR {
		m.since = 1
	}
	if p.numbered {
		m.reaches.note(p.slice, p.key, found.why != "")
	}
	if found.why != "" {
		m.sequence.newest = slice{}
	}
	return found
}

// follows reports whether a picture's numbers can be compared with the last one's.
func (m *missing) follows(p clues) bool {
	if p.codec == "hevc" {
		return p.numbered && p.Names && p.Orders == m.references.orders
	}
	return p.numbered && p.Numbers > 0 && p.Numbers == m.sequence.last.Numbers
}

// numbersLack applies the first rule, if the numbers are heeded.
func (m *missing) numbersLack(p clues, heeded bool) finding {
	unfilled, back := m.slots.unfilled(p.slot)
	var skips, lacks bool
	if p.numbered {
		skips = m.sequence.skips(p.slice, p.key) || p.key && m.references.keyLacks(p.slice)
		lacks = m.references.lacks(p.slice, p.key, heeded) || m.reaches.restarted(p.slice)
	} else {
		m.sequence, m.references = sequence{longest: m.sequence.longest, run: m.sequence.run}, references{}
	}
	switch {
	case lacks, heeded && skips && !p.Sparse:
		return finding{why: PicturesMissing}
	case heeded && (skips || unfilled): // an encoder may leave these numbers out
		return finding{numbersLeftOut, back}
	}
	return finding{}
}

// gapBefore applies the second rule. It also reports whether there is a gap at all.
func (m *missing) gapBefore(p clues, numbered bool) (gap bool, found finding) {
	if m.since == 0 || p.counted { // the stream's first picture has no step
		return false, finding{}
	}
	opening := !m.gaps.known
	room := m.gaps.room(p.step)
	if !numbered && p.slot.Orders == 0 && !p.key && !m.lossless { // a steady loss would pass for a lower frame rate
		room = max(room, m.gaps.roomAtFastest(p.step))
	}
	if p.key {
		m.lately = nil
	}
	jumped := p.step < 0 || room > MostReordered
	if jumped && p.IDR && m.reordersEarly(p) { // the guesses begin again, and are as uneven as at first
		m.gaps = gaps{}
	}
	m.lately = append(m.lately[max(0, len(m.lately)-MostReordered):], hiding{p.step, m.unnoticed(p, numbered)})
	suspects := m.lately[len(m.lately)-1:]
	if p.guessed && m.sequence.longest > 0 {
		const lag = 2 // B-frames are nested no deeper in practice
		suspects = m.lately[max(0, len(m.lately)-1-lag):]
	}
	hides := func(h hiding) bool { return room >= h.pictures }
	if opening && m.gaps.known && !m.reordersEarly(p) { // only now can the first steps be judged
		suspects = m.lately
		hides = func(h hiding) bool { return fits(h.step, m.gaps.pace()*(1+jitter)/(2-jitter)) >= h.pictures }
	}
	if at := slices.IndexFunc(suspects, hides); at >= 0 {
		found = finding{unexplainedGap, len(suspects) - 1 - at}
	}
	return room > 0, found
}

// reordersEarly reports whether B-frames have made the first timestamps uneven.
func (m *missing) reordersEarly(p clues) bool {
	return p.guessed && (m.sequence.longest > 0 || slices.ContainsFunc(m.lately, func(h hiding) bool { return h.step <= 1 }))
}

// unnoticed returns the fewest pictures whose loss before this one its numbers would not show. Those wrap, and an IDR picture starts them anew.
func (m *missing) unnoticed(p clues, numbered bool) int {
	wrap := shownBy(p.codec, p.slice) + 1
	switch {
	case !m.predicted:
		return math.MaxInt
	case p.IDR || m.lossless:
		return wrap
	case !numbered:
		return 1
	case p.codec == "hevc": // it names what a lost interval has too, or what a lost IDR picture began
		var latest int
		for _, named := range p.Named {
			latest = max(latest, named.Order)
		}
		return min(wrap, m.since, max(1, latest+1-m.sequence.longest))
	case m.reaches.wrapped(p.slice), p.Number == 0 && !p.Field:
		return wrap
	}
	return min(wrap, max(1, p.Number))
}
