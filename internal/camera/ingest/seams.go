package ingest

import (
	"errors"
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/camera/hls"
)

var errCutShort = errors.New("one of its segments lacks its end")

// seam finds a segment that was cut between two packets, fragments or clusters, which no length in bytes shows.
//
// One that ends within a picture, or sooner than its playlist says, is asked for again. If it stays short, that is told as a loss unless
// the next segment shows that nothing is missing: by its timestamps, as when a length was rounded, or by its counter, as after a camera's pause.
type seam struct {
	// Of the present segment: its pictures' first and last decoding timestamps, and the longest step between them.
	pictures          int
	first, last, step time.Duration

	before ending // of the last one
	lone   ending // of one that had the stream's only picture so far, until a second step shows how long a picture lasts

	runsOn bool          // the counter did, from the last whole segment to the next
	slack  time.Duration // the most that a playlist has overstated a whole segment
}

// progress is how far a container's reader has come in a segment.
type progress struct {
	dts, step time.Duration // of the last picture that has begun, and since the one before
	sparse    bool          // not every picture has a timestamp
	unclosed  bool          // that picture lacks the mark that ended the one before
	broken    bool          // it lacks bytes that its header has announced
	// If counted, first is the segment's first continuity counter or fragment's number, and next is that which would follow its last.
	counted     bool
	first, next uint32
}

func (r *segments) progressOfMPEGTS() progress {
	d, step := &r.ts, r.ts.step
	if r.step == 0 { // a first picture's is counted from zero
		step = 0
	}
	return progress{
		dts: d.dts, step: step, sparse: d.stamper == nil || d.stamper.sparse,
		unclosed: d.open && d.unmarked == 0, broken: d.inHeader || d.inPES && d.left > 0,
		counted: d.counts[d.video] != 0, first: uint32(d.firstCount), next: uint32(d.counts[d.video] & 0xf),
	}
}

// progress takes the last unit's timestamp and step. A sample may state that it lasts longer.
func (f *fragments) progress(dts, step time.Duration) progress {
	if f.scale != 0 && f.following != 0 {
		step = max(step, f.time(f.next)-dts)
	}
	return progress{dts: dts, step: step, counted: f.following != 0, first: f.first, next: f.following}
}

// picture takes the timestamp of the present segment's next. It returns why an earlier segment counts as cut, or nil.
func (s *seam) picture(dts time.Duration) error {
	step := dts - s.last
	s.pictures, s.last = s.pictures+1, dts
	if s.pictures == 1 {
		s.first, s.step = dts, 0
		return nil
	}
	lone := s.lone
	s.step, s.lone = max(s.step, step), ending{}
	if lone.known && lone.shortfall > step*3/2 {
		lone.shortfall -= step
		return lone.short()
	}
	return nil
}

// lacks returns by how much a segment's pictures so far are shorter than it should be, or 0 if no further one would fit.
func (s *seam) lacks(segment *hls.Segment, p progress) time.Duration {
	first, step := s.first, max(s.step, p.step)
	if s.pictures == 0 {
		first = p.dts
	}
	if short := segment.Length - (p.dts + step - first); !p.sparse && short > step/2 && p.dts >= first {
		return short
	}
	return 0
}

// beyondSlack reports whether a shortfall is more than any whole segment has had.
func (s *seam) beyondSlack(shortfall, step time.Duration) bool {
	return shortfall > s.slack+step/2
}

// mayBeCut reports whether a segment whose answer has ended should be asked for again.
func (s *seam) mayBeCut(segment *hls.Segment, p progress) bool {
	return p.unclosed || p.broken || s.beyondSlack(s.lacks(segment, p), p.step)
}

// ending is how a segment ends. It is zero for one that was not read to its end.
type ending struct {
	progress
	known, nominal bool
	rank           int
	shortfall      time.Duration
}

// endOf takes a segment whose bytes have all been read, before its last picture is let go.
func (s *seam) endOf(segment *hls.Segment, p progress) ending {
	if !p.counted { // it has no video, or its container has no counter
		p.counted, p.next = s.before.counted, s.before.next
	}
	return ending{p, true, segment.Nominal, segment.Rank, s.lacks(segment, p)}
}

func (e ending) short() error {
	return fmt.Errorf("one of its segments has %v less video than its list states", e.shortfall.Round(time.Millisecond))
}

// begin takes a segment's first picture, and whether a gap comes before it. It returns why the segment before counts as cut, or nil.
func (s *seam) begin(segment *hls.Segment, p progress, gap bool) error {
	e := s.before
	if !e.known || segment.Rank != e.rank || segment.Discontinuous {
		return s.leave()
	}
	s.before, s.lone = ending{progress: progress{counted: e.counted, next: e.next}}, ending{}
	skipped := e.counted && p.first != e.next
	ranOn := e.counted && !skipped && (s.runsOn || e.next != 0) // a packager that counts each segment from zero ends at zero by chance
	switch {
	case e.unclosed && skipped && s.runsOn, e.broken && gap:
		return errCutShort
	case e.step == 0:
		s.lone = e
		s.lone.known = !ranOn
	case gap && e.shortfall > 0 && !ranOn:
		return e.short()
	case !gap:
		s.slack = max(s.slack, e.shortfall)
	}
	s.runsOn = ranOn
	return nil
}

// leave is for a segment that no other follows on from. It returns why that counts as cut, or nil.
func (s *seam) leave() error {
	e := s.before
	s.before = ending{}
	switch {
	case e.broken:
		return errCutShort
	case !e.nominal && e.step > 0 && s.beyondSlack(e.shortfall, e.step):
		return e.short()
	}
	return nil
}
