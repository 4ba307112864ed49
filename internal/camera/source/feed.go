package source

import (
	"context"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Feed is what one decoder is to read.
type Feed struct {
	Source
	// Link has what is known of the delay before a unit arrived.
	Link      *tap.Tap
	Observers Observers
	// Keeping says that the source is recorded.
	Keeping bool

	// Units follow the first, which has the codec and the format of all. They are nil for a file, a device or the pattern, which ffmpeg opens.
	Units  *Reader
	First  ingest.Unit
	Codec  ingest.Codec
	Format *container.Format
	// Ledger is nil unless the pictures are recorded by way of the decoder, and catchesUp says that the first have been.
	Ledger    *ledger
	CatchesUp bool
	// Resumed says that its connection is under way. If it joins that at a keyframe, so many units are only built on.
	Resumed, Joins bool
	BuiltOn        int

	url       Source // where redirects have led
	start     int    // the unit to start at, if it is not the usual one
	stalledAt Unit   // from which pictures are shown, if somebody can use them
	held      bool   // see dialer.held
	mayBeSlow bool
}

// ReadFrom has it start where a replay does, which it waits for.
func (s *Feed) ReadFrom(ctx context.Context, r *Replay, patience time.Duration) (err error) {
	s.Units, s.Joins = &Reader{replay: r, first: max(1, s.start)}, s.Resumed && s.start == 0
	if s.Joins {
		s.Units.first = r.keyframeFor(s.stalledAt.Nth)
	}
	waiting, stop := context.WithTimeoutCause(ctx, patience, ErrNoStart)
	defer stop()
	if s.First, err = s.Units.Read(waiting); err != nil {
		return err
	}
	s.Codec, s.Format = s.First.Codec, s.First.Format
	if s.Joins {
		newest := r.Newest()
		if s.Stalled() {
			newest = s.stalledAt
		}
		s.BuiltOn = r.shownFrom(newest) - s.Units.nth
	}
	return nil
}

// Stalled reports whether it goes on from where its source fell silent.
func (s Feed) Stalled() bool { return s.stalledAt.Nth > 0 }

// Streamed reports whether another program sends the source as it goes. A pipe outlives its name.
func (s Feed) Streamed() bool { return s.Codec != "" || s.Source.Streamed() }

// Discreet returns err without the secrets of the source's URL, or of one that it has led to.
func (s Feed) Discreet(err error) error { return s.url.Discreet(s.Source.Discreet(err)) }

// Patience returns how long a decoder may give no picture.
func (s Feed) Patience() time.Duration {
	if s.Keeping && (s.Format != nil || s.Web()) {
		return ConnectPatience
	}
	if s.Units != nil && s.Units.Newest().Segmented {
		return ConnectPatience
	}
	if s.Units != nil { // a camera may take its pictures further apart than that
		if s.mayBeSlow && s.Units.Newest().Nth < showsInterval {
			return ConnectPatience
		}
		return min(max(SourcePatience, s.Units.replay.interval()*5/2), ConnectPatience) // one may be known to have ended only by the next
	}
	return SourcePatience
}

// Decoding returns how long ffmpeg keeps even the quickest picture, given the
// time between pictures. journal/decisions/cameras/camera-agent.md has the measurements.
func (s Feed) Decoding(interval time.Duration) time.Duration {
	const work = 10 * time.Millisecond
	switch scheme := address.Parse(s.Name).Scheme; {
	case s.held: // its receiver passes each picture on first
		return 2 * work
	case !s.Streamed(), s.Codec != "" && !s.Parsed(), strings.HasPrefix(scheme, "rtmp"):
		return work
	default: // ffmpeg sees a frame end only when the next begins, and in MPEG-TS twice over
		return work + 2*interval
	}
}

// Parsed reports whether ffmpeg has had to find where each of its units ends.
func (s Feed) Parsed() bool { return s.Format != nil && s.Format.Parsed }

// RecordsUnits reports whether a decoder's units are kept as they come. If not, its pictures are encoded again.
func (s Feed) RecordsUnits() bool { return s.Units != nil && s.Format == nil }
