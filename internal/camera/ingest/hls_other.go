package ingest

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net/url"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/hls"
)

// A playlist whose codec or container is not read here is still followed here, since ffmpeg asks for no segment again, and follows no restart.
// Its segments are joined into one stream, as a pipe would bring them.

// hasOtherCodec takes why a playlist has brought no unit.
func hasOtherCodec(why error) bool {
	_, unsupported := errors.AsType[Unsupported](why)
	return unsupported
}

// readJoined reads a playlist from its start again. One that has ended by now ends with its last segment.
func (s *Stream) readJoined(c hls.Config, text []byte, at *url.URL) error {
	c.Accepts = func(start []byte) bool { return needsNoSeek(start) || container.BeginsStream(start) }
	follower, err := s.follow(c, text, at)
	if err != nil {
		return err
	}
	s.anyCodec, s.joined = true, true
	return s.readPlain(piecesOf(&joinedSegments{stream: s, follower: follower, finished: follower.Ended(), rest: bytes.NewReader(nil)}), false)
}

// joinedSegments gives each segment, after its initialization section wherever that is new.
type joinedSegments struct {
	stream   *Stream
	follower *hls.Follower
	finished bool // its playlist was, at the start
	init     []byte
	rest     io.Reader // of the present segment
}

func (j *joinedSegments) Read(b []byte) (int, error) {
	for {
		if n, err := j.rest.Read(b); n > 0 {
			return n, nil
		} else if err != io.EOF {
			return 0, err
		}
		if j.stream.finishing.Load() || j.finished && j.follower.Exhausted() {
			return 0, io.EOF
		}
		if err := j.next(); err != nil {
			return 0, err
		}
	}
}

// next takes a segment whole if it can, since a part of one would spoil the next for ffmpeg.
func (j *joinedSegments) next() error {
	const mostHeld = 32 << 20
	segment, err := j.follower.Next(j.stream.life)
	if err != nil {
		return err
	} else if segment.Key != nil { // which only ffmpeg's own reader could decrypt
		return errNoPicture
	}
	j.stream.joinedListing.begin(segment, j.follower.Target())
	body := heardReader{segment, j.stream}
	start, err := io.ReadAll(io.LimitReader(body, mostHeld))
	if err == hls.ErrLost { // of which the follower has told
		return nil
	} else if err != nil {
		return err
	}
	if segment.Discontinuous || !bytes.Equal(segment.Init, j.init) {
		j.init, start = segment.Init, append(bytes.Clone(segment.Init), start...)
	}
	j.rest = io.MultiReader(bytes.NewReader(start), body)
	return nil
}

// joinedListing is a listing for joined segments, whose units ffmpeg may give on another goroutine.
type joinedListing struct {
	mu      sync.Mutex
	listing listing
	target  time.Duration
	present *hls.Segment
	arrived time.Time     // its last unit, if it has brought any
	newest  time.Duration // of its timestamps
}

// begin takes the next segment, once the last has been read.
func (j *joinedListing) begin(next *hls.Segment, target time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if next.Discontinuous {
		j.listing = listing{}
	} else if !j.arrived.IsZero() {
		j.listing.segment(j.arrived, j.newest, j.present.Waited)
	}
	j.present, j.target, j.arrived, j.newest = next, target, time.Time{}, math.MinInt64
}

func (j *joinedListing) date(u *Unit) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.arrived, j.newest, u.Segmented = u.Arrived, max(j.newest, u.PTS), true
	u.Polled, u.Listed = j.listing.waits(u.Arrived, u.PTS, j.target)
}

// IsPlaylist reports whether the stream follows one, which it asks again by itself for as long as it lasts.
func (s *Stream) IsPlaylist() bool { return s.follower.Load() != nil }
