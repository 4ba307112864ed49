package hls

import (
	"context"
	"io"
	"time"
)

// Where a list has ended, its names, numbers and bytes may all leave in doubt whether a segment has new video. Its pictures settle that.

// Content is how a segment's pictures compare with those that have been given. It is zero if it has none.
type Content struct {
	// Given says that every one of them has been, in whatever container.
	Given bool
	// After is how much later its first timestamp is than the newest of those.
	After time.Duration
}

// inspect reads a segment that is not wanted. It has no content unless the follower's reader compares.
func (f *Follower) inspect(ctx context.Context, e entry) (sum checksum, c Content, err error) {
	f.forget()
	defer f.forget()
	s := new(Segment)
	if s.answer, err = f.fetcher.open(ctx, e.resource, f.patience()); err != nil {
		return sum, c, err
	}
	defer s.answer.close()
	if err = s.sniff(f.config.Accepts); err != nil && err != ErrFormat && err != io.EOF {
		return sum, c, err
	}
	body := &lastingError{Reader: io.TeeReader(s.answer, &sum)}
	if err == nil && f.config.Compare != nil && f.position.list.ended {
		if s.Init, err = f.initOf(ctx, e, f.patience()); err != nil {
			return sum, c, err
		}
		s.Key = s.answer.key
		c = f.config.Compare(s, body)
	}
	_, err = io.Copy(io.Discard, body)
	return sum, c, err
}

// lastingError repeats the error that has ended a reader.
type lastingError struct {
	io.Reader
	err error
}

func (r *lastingError) Read(p []byte) (n int, err error) {
	if r.err == nil {
		n, r.err = r.Reader.Read(p)
	}
	return n, r.err
}

// sequel returns the first segment of another rendition that is mostly later than all that have been given.
// The timestamps of renditions must match (§6.2.4). If its list has no earlier segment, nothing shows that they do.
func (f *Follower) sequel(ctx context.Context, rank int, list *playlist) (number int64, found bool) {
	if f.choice.compared[rank] == list.last() {
		return 0, false
	}
	_, newest, err := f.inspect(ctx, list.segments[len(list.segments)-1])
	if err != nil {
		return 0, false
	}
	if f.choice.compared[rank] = list.last(); newest == (Content{}) {
		return 0, false
	}
	after := newest.After
	for n := len(list.segments) - 1; n >= 0; n-- {
		e := list.segments[n]
		if e.number < list.last() {
			after -= e.duration
		}
		if after+e.duration/2 <= 0 {
			return e.number + 1, e.number < list.last()
		}
	}
	return 0, false
}
