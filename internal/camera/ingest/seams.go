package ingest

import (
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/camera/hls"
)

var errCutShort = errors.New("one of its segments lacks its end")

// seam finds a segment of MPEG-TS that was cut between two packets, which no length shows.
//
// One that ends within a picture, or sooner than its playlist says, is asked for again. But a camera may have paused, and a playlist may
// round its lengths. So a loss is told only if the next segment's continuity counter shows it too, where that has been seen to run on.
type seam struct {
	// Of the present segment: its pictures' first and last decoding timestamps, and the longest step between them.
	pictures          int
	first, last, step time.Duration

	before ending // of the last one

	runsOn bool          // the counter did, from the last whole segment to the next
	slack  time.Duration // the most that a playlist has overstated a whole segment
}

func (s *seam) picture(dts time.Duration) {
	if s.pictures++; s.pictures == 1 {
		s.first, s.step = dts, 0
	} else {
		s.step = max(s.step, dts-s.last)
	}
	s.last = dts
}

// lacks returns by how much a segment's pictures so far are shorter than it should be, or 0 if no further one would fit.
func (s *seam) lacks(segment *hls.Segment, d *demuxer) time.Duration {
	if d.stamper == nil || d.stamper.sparse {
		return 0
	}
	first, step := s.first, max(s.step, d.step)
	if s.pictures == 0 {
		first = d.dts
	}
	if short := segment.Length - (d.dts + step - first); short > s.slack+step/2 && d.dts >= first {
		return short
	}
	return 0
}

// unclosed reports whether the last picture lacks the mark that ended the one before.
func unclosed(d *demuxer) bool { return d.inHeader || d.open && d.unmarked == 0 }

// mayBeCut reports whether a segment whose answer has ended should be asked for again.
func (s *seam) mayBeCut(segment *hls.Segment, d *demuxer) bool {
	return unclosed(d) || s.lacks(segment, d) > 0
}

// ending is how a segment ends. It is zero for one that was not read to its end.
type ending struct {
	known, unclosed bool
	rank            int
	count           uint8 // that its video's next packet would have
	shortfall       time.Duration
}

// endOf takes a segment whose bytes have all been read, before its last picture is let go.
func (s *seam) endOf(segment *hls.Segment, d *demuxer) ending {
	e := ending{true, unclosed(d), segment.Rank, d.counts[d.video] & 0xf, s.lacks(segment, d)}
	if d.counts[d.video] == 0 { // it has no video
		e.known, e.count = s.before.known, s.before.count
	}
	return e
}

// begin takes a segment's first picture, and whether a gap comes before it. It reports whether the segment before is proved to have been cut.
func (s *seam) begin(segment *hls.Segment, d *demuxer, gap bool) (cut bool) {
	e := s.before
	if !e.known || segment.Rank != e.rank || segment.Discontinuous {
		return false
	}
	skipped := d.firstCount != e.count
	if skipped && s.runsOn && (e.unclosed || gap && e.shortfall > 0) {
		return true
	}
	if !gap {
		s.slack = max(s.slack, e.shortfall)
	}
	s.runsOn = !skipped && (s.runsOn || e.count != 0) // a packager that counts each segment from zero ends at zero by chance
	return false
}
