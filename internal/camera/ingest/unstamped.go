package ingest

import (
	"bytes"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
)

const (
	// placedAfter is how many pictures show the finest step of their order counts, among sixteen B-frames.
	placedAfter = 8
	// jitter is how much quicker than any before it a picture may come by luck.
	jitter = 25 * time.Millisecond
	// So much waits for a timestamp. It is then counted, at assumedStep if no rate is known.
	mostHeld, mostHeldBytes, assumedStep = 600, 2 * MaxUnit, 40 * time.Millisecond
)

// stamper works out the timestamps that MPEG-TS leaves out, since it needs one only every 0.7 s (ISO/IEC 13818-1 §2.7.4).
// They are counted on from the last that came: DTS by the pictures since, and PTS by their order counts.
// Pictures wait for the next timestamp only where there is none to count from, or no rate: at the start, and after a loss.
type stamper struct {
	sparse  bool // some picture has lately had none
	lacking int  // the number of the last such

	sets      bitstream.Sets
	last      heading
	nth       int // of the last picture
	order     int // its order count, unwrapped
	reordered bool
	stride    int // of order counts, from one picture to the next that is shown

	stamped  placed          // the last that came with timestamps
	unbroken bool            // nothing has been lost since
	steps    []time.Duration // between pictures, by the last few such

	// The arrival of a picture stamped zero, going by the quickest, and whether the last was no quicker.
	quickest time.Time
	paced    bool

	held      []placed
	heldBytes int
	// Of those that have gone: the one to count from, the last, the place of order count zero, and that of the next after all.
	anchor, gone placed
	origin, end  int
	taken        []time.Duration
}

// placed is a picture with its place in the order of decoding, and in that of showing.
type placed struct {
	Unit
	nth, order, shown int
	stamped, restarts bool
	completes         bool // it is only the rest of the last, as a second field is
}

// heading is what a picture's header says, if it can be read.
type heading struct {
	bitstream.Slice
	read, restarts, completes bool
}

func (s *stamper) headingAfter(last heading, codec Codec, data []byte) (h heading) {
	switch codec {
	case H264, H265:
		h.Slice, h.read = s.sets.FirstSlice(string(codec), bytes.SplitSeq(data, []byte(startCode)))
		h.restarts = h.IDR
	case MPEG2:
		before, _, _ := bytes.Cut(data, []byte(startCode+"\x00"))
		h.Slice, h.read = bitstream.ReadMPEG2(data)
		h.restarts = bytes.Contains(before, []byte(startCode+"\xb8"))
	}
	h.completes = h.read && last.read && !h.restarts && h.Number == last.Number &&
		(h.Field && last.Field && !last.completes || h.Order == last.Order && h.Reference == last.Reference)
	return h
}

// join puts each picture's two fields together, of parts that came as one.
func (s *stamper) join(codec Codec, data []byte, starts []int) (pictures [][]byte) {
	var last heading
	from := 0
	for _, at := range append([]int{0}, starts...) {
		if last = s.headingAfter(last, codec, data[at:]); at > 0 && last.read && !last.completes {
			pictures, from = append(pictures, data[from:at:at]), at
		}
	}
	return append(pictures, data[from:])
}

// take is given each unit in turn, and whether its timestamps are its own.
func (s *stamper) take(u Unit, stamped bool, emit func(Unit)) {
	const kept = 3
	p := s.place(u, stamped)
	s.held, s.heldBytes = append(s.held, p), s.heldBytes+len(u.Data)
	if !stamped && !p.completes {
		s.lacking = p.nth
	}
	s.unbroken, s.sparse = s.unbroken && !u.Lost, s.lacking > 0 && p.nth-s.lacking < mostHeld
	if stamped && !p.completes {
		if passed := u.DTS - s.stamped.DTS; s.unbroken && passed > 0 {
			s.steps = append(s.steps[max(0, len(s.steps)-kept+1):], passed/time.Duration(p.nth-s.stamped.nth))
		} else if passed < 0 { // it may be another sender
			s.steps, s.quickest = nil, time.Time{}
		}
		zero := u.Arrived.Add(-u.DTS)
		if s.paced = !u.Arrived.IsZero() && !s.quickest.IsZero() && s.quickest.Sub(zero) <= jitter; s.quickest.IsZero() || zero.Before(s.quickest) {
			s.quickest = zero
		}
		s.stamped, s.unbroken = p, true
	}
	countable := s.unbroken && len(s.steps) > 0 && s.nth >= placedAfter
	if countable || len(s.held) == 1 && (stamped || p.completes) || len(s.held) >= mostHeld || s.heldBytes > mostHeldBytes {
		s.release(emit)
	}
}

func (s *stamper) place(u Unit, stamped bool) placed {
	h, last := s.headingAfter(s.last, u.Codec, u.Data), s.last
	h.completes = h.completes && !u.Lost
	p := placed{Unit: u, stamped: stamped, completes: h.completes}
	switch s.last = h; {
	case h.restarts && u.Codec == MPEG2:
		p.restarts, s.order = true, h.Order
	case h.restarts, u.Lost, !h.read, h.Orders == 0, h.Orders != last.Orders: // it is taken to be the next that is shown
		p.restarts, s.order = true, 0
	default:
		ahead := (h.Order-last.Order+h.Orders*3/2)%h.Orders - h.Orders/2
		s.order, s.reordered = s.order+ahead, s.reordered || ahead < 0
		for rest := max(s.order, -s.order); rest > 0 && !h.completes; { // Euclid's greatest common divisor
			s.stride, rest = rest, s.stride%rest
		}
	}
	if !h.completes {
		s.nth++
	}
	p.nth, p.order = s.nth, s.order
	return p
}

// release lets all go that wait.
func (s *stamper) release(emit func(Unit)) {
	step := assumedStep
	if len(s.steps) > 0 {
		step = slices.Sorted(slices.Values(s.steps))[(len(s.steps)-1)/2]
	}
	after := func(stamp time.Duration, pictures int) time.Duration {
		return stamp + fromTicks(int64((time.Duration(pictures)*step*9).Round(100_000)/100_000))
	}
	for i := range s.held {
		if p := &s.held[i]; !p.completes {
			if p.restarts {
				s.origin = s.end
			}
			if p.shown = s.origin + p.order/max(s.stride, 1); p.Key || p.shown >= s.end {
				s.end = p.shown + 1
			}
		}
	}
	for i, p := range s.held {
		if p.stamped || p.Lost || s.anchor.nth == 0 {
			if next := slices.IndexFunc(s.held[i:], func(p placed) bool { return p.stamped && !p.completes }); next >= 0 && !p.completes {
				s.anchor = s.held[i+next]
			}
		}
		switch {
		case p.stamped:
		case p.completes:
			p.PTS, p.DTS = s.gone.PTS, s.gone.DTS
		default:
			p.PTS = after(s.anchor.PTS, p.shown-s.anchor.shown)
			p.DTS = min(p.PTS, after(s.anchor.DTS, p.nth-s.anchor.nth))
			// A source may have sped up, and no picture was taken after it came. Among B-frames, to heed that could put them out of order.
			if latest := p.Arrived.Sub(s.quickest) + jitter; s.paced && !s.reordered && p.DTS > latest {
				early := (p.DTS - max(latest, s.gone.DTS+time.Millisecond)).Truncate(time.Millisecond)
				p.PTS, p.DTS = p.PTS-early, p.DTS-early
			}
		}
		if !p.completes {
			for s.sparse && slices.ContainsFunc(s.taken, func(pts time.Duration) bool { return (pts - p.PTS).Abs() < time.Millisecond }) {
				p.PTS += time.Millisecond // an uneven rate has put the count out
			}
			s.taken = append(s.taken[max(0, len(s.taken)-bitstream.MostReordered):], p.PTS)
		}
		if p.Counted, p.Shown = !p.stamped, p.shown; p.completes {
			p.Counted, p.Shown = s.gone.Counted, s.gone.Shown
		}
		s.gone = p
		emit(p.Unit)
	}
	s.held, s.heldBytes = slices.Delete(s.held, 0, len(s.held)), 0
}
