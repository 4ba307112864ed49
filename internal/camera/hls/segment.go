package hls

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

const (
	readSize           = 64 << 10
	tsPacket, syncByte = 188, 0x47
	// A server may be silent for leastPatience, or for longer than a segment, before it is asked again. That doubles with each stall.
	leastPatience, mostPatience = 3 * time.Second, time.Minute
	// mostRetried is how long a segment that stays listed may fail, while the playlist goes on growing.
	// The first has less, since a source must soon bring a picture.
	mostRetried, mostRetriedFirst = 30 * time.Second, 5 * time.Second
	// leastTries are made for one that is no longer listed, since its server must keep it for a while (§6.2.2).
	leastTries = 3
)

var (
	// ErrLost says that the rest of a segment cannot be had. The follower's Lost has been told why.
	ErrLost = errors.New("a segment is lost")
	// ErrFormat says that one is of another container than any that its reader accepts.
	ErrFormat = errors.New("a segment is neither MPEG-TS, fragmented MP4 nor WebM")

	errPage     = passing{errors.New("its server gives a page in place of a segment")}
	errReplaced = errors.New("a segment was written over while it was read")
	errCutShort = fmt.Errorf("a segment ends within a packet or a box: %w", io.ErrUnexpectedEOF)
)

// checksum stands for a segment's bytes so far.
type checksum struct {
	size int64
	crc  uint32
}

func (c *checksum) Write(p []byte) (int, error) {
	c.size, c.crc = c.size+int64(len(p)), crc32.Update(c.crc, crc32.IEEETable, p)
	return len(p), nil
}

// Segment is one that has begun to come. Read gives its bytes once each, however often it has to be asked for, and ends with io.EOF or ErrLost.
type Segment struct {
	// MP4 says that it is fragmented MP4, and WebM that it is that. Any other is MPEG-TS, or one that Config.Accepts.
	MP4, WebM bool
	// Key is set if its pictures are encrypted.
	Key *SampleKey
	// Init is the bytes that a reader needs before it (EXT-X-MAP), if any.
	Init []byte
	// Date is when the playlist says that its first picture was taken, or zero.
	Date time.Time
	// FineDates says that the playlist does not round its dates to seconds.
	FineDates bool
	// Length is how long the playlist says that it lasts, or zero. Rank is its rendition's.
	Length time.Duration
	Rank   int
	// Nominal says that Length is rounded to seconds, or is only the usual one.
	Nominal bool
	// MayBeCut is for its reader to set. It is called at the end of an answer, and reports whether what has been read seems to lack its end.
	MayBeCut func() bool
	// Discontinuous says that it need not follow on from the last, and AfterLoss that video is missing between the two.
	Discontinuous, AfterLoss bool
	// Waited is the most by which its last byte came later than it could have, were the playlist watched without a pause and the link
	// infinitely wide. It is known once it has been read, and is zero if it was not seen as it was listed.
	Waited time.Duration

	follower *Follower
	ctx      context.Context
	answer   *answer
	given    checksum
	boxes    boxes
	answered time.Time
	patience time.Duration
	pause    time.Duration
	failing  time.Time // since when it has been, while the playlist was not
	tries    int       // that have failed
	aligned  bool      // it begins with a packet of MPEG-TS
	other    bool      // its container is one that Config.Accepts
	cutAt    int64     // where an answer last seemed to be cut short
	ended    error
}

// open asks for it until an answer has begun, and has brought all that was given before.
func (s *Segment) open() error {
	for {
		err := s.ask()
		if err == nil {
			return nil
		}
		if err = s.wait(err); err != nil {
			return err
		}
	}
}

func (s *Segment) ask() (err error) {
	f := s.follower
	e := f.position.wanted[0].entry
	if s.Init, err = f.initOf(s.ctx, e, s.patience); err != nil {
		return err
	}
	if s.answer, err = f.fetcher.open(s.ctx, e.resource, s.patience); err != nil {
		return err
	}
	s.answered, s.Key = time.Now(), s.answer.key
	switch {
	case f.position.isLeftOver(e, s.answer.head.Header):
		err = errLeftOver
	case s.given.size == 0:
		err = s.sniff(f.config.Accepts)
	default:
		err = s.passOverGiven()
	}
	if err != nil {
		s.answer.close()
	}
	return err
}

// sniff finds its format. A server may answer with a page that tells of an error, and call that a success.
func (s *Segment) sniff(accepts func([]byte) bool) error {
	body := bufio.NewReaderSize(s.answer.Reader, readSize)
	s.answer.Reader = body
	start, err := body.Peek(3 * tsPacket)
	if err != nil && (err != io.EOF || len(start) == 0) {
		return err
	}
	boxes := []string{"ftyp", "styp", "moov", "moof", "sidx", "emsg", "prft", "free", "skip", "uuid"}
	s.MP4 = len(start) >= 8 && slices.Contains(boxes, string(start[4:8]))
	const ebmlHeader, cluster = "\x1a\x45\xdf\xa3", "\x1f\x43\xb6\x75"
	s.WebM = bytes.HasPrefix(start, []byte(ebmlHeader)) || bytes.HasPrefix(start, []byte(cluster))
	s.aligned = start[0] == syncByte
	switch {
	case s.MP4 || s.WebM || isMPEGTS(start):
		return nil
	case bytes.HasPrefix(bytes.TrimSpace(start), []byte("<")):
		return errPage
	case accepts != nil && accepts(start):
		s.other, s.aligned = true, false
		return nil
	}
	return ErrFormat
}

// isMPEGTS allows for a tag before the first packet, or for the end of the last segment's.
func isMPEGTS(start []byte) bool {
	for at := range min(tsPacket, len(start)-2*tsPacket) {
		if start[at] == syncByte && start[at+tsPacket] == syncByte && start[at+2*tsPacket] == syncByte {
			return true
		}
	}
	return bytes.HasPrefix(start, []byte("ID3")) || start[0] == syncByte && len(start)%tsPacket == 0
}

func (s *Segment) passOverGiven() error {
	var again checksum
	if _, err := io.CopyN(&again, s.answer, s.given.size); err != nil {
		return err
	}
	if again != s.given {
		return errReplaced
	}
	return nil
}

// wait takes why a try has failed. It returns nil when it is time for another.
func (s *Segment) wait(why error) error {
	f := s.follower
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	if !f.begun && !tap.Passing(why) {
		return why
	}
	if w := f.position.wanted[0]; w.sliver && s.given.size == 0 && f.position.list.ended && errors.Is(why, tap.Status(http.StatusNotFound)) {
		f.position.done(checksum{}, false)
		return ErrLost
	}
	f.fail(why)
	s.tries++
	if errors.Is(why, errStalled) {
		s.patience = min(2*s.patience, mostPatience)
	}
	if s.failing.IsZero() || f.failing {
		s.failing = time.Now()
	}
	w := f.position.wanted[0]
	followed := w.number < f.position.list.last() || f.position.list.ended
	notFound := errors.Is(why, tap.Status(http.StatusNotFound)) || errors.Is(why, errLeftOver)
	// Only the clock offers such a segment, and its packager may be about to write it.
	early := !w.due.IsZero() && !followed && notFound
	if (f.owesAll() || s.tries >= leastTries) && !early {
		f.retrying.Store(&why)
	}
	neverMade := !w.due.IsZero() && time.Since(w.due) > mostRetried && notFound
	gone := (neverMade || !f.position.listed(w)) && s.tries >= leastTries
	longest := mostRetried
	if !f.begun {
		longest = mostRetriedFirst
	}
	if overdue := followed && time.Since(s.failing) > longest; why == errReplaced || gone || overdue {
		f.giveUp(why)
		return ErrLost
	}
	s.pause = min(max(2*s.pause, shortestPoll), max(shortestPoll, f.position.list.target/2))
	rank := f.choice.rank
	if err := f.pollUntil(s.ctx, time.Now().Add(s.pause)); err != nil {
		return err
	}
	if len(f.position.wanted) > 0 && f.position.wanted[0].serial == w.serial {
		return nil
	}
	// The playlist has dropped it and has said why, or another rendition's is wanted in its place.
	f.retrying.Store(nil)
	f.afterLoss = f.afterLoss || f.choice.rank == rank || s.given.size > 0
	return ErrLost
}

func (s *Segment) Read(p []byte) (n int, err error) {
	for n == 0 && s.ended == nil {
		n, err = s.answer.Read(p)
		if n > 0 && s.answer.sized() { // or it may have been sent as it was filmed
			s.answered = time.Now()
		}
		if n > 0 { // a whole film may be one segment, and break off many times
			s.failing = time.Time{}
		}
		if s.MP4 {
			s.boxes.pass(p[:n])
		}
		if s.given.Write(p[:n]); err == nil {
			continue
		}
		s.answer.close()
		if err == io.EOF && s.mayBeCutShort() {
			err, s.cutAt = errCutShort, s.given.size
		}
		if err == io.EOF && n == 0 && s.askOnceMore() {
			continue
		}
		if err == io.EOF && n == 0 {
			s.finish()
		} else {
			s.answer.Reader, s.answer.close = broken{err}, func() {}
		}
		if n == 0 && s.ended == nil {
			s.resume(err)
		}
	}
	if n > 0 {
		return n, nil
	}
	return 0, s.ended
}

// broken keeps an error for the next read, so that the bytes which came with it are not held up.
type broken struct{ err error }

func (b broken) Read([]byte) (int, error) { return 0, b.err }

func (s *Segment) resume(why error) {
	if s.ended = s.wait(why); s.ended == nil {
		s.ended = s.open()
	}
}

// mayBeCutShort reports whether an answer that has ended should be asked for once more. A server may give a file that is still being written.
func (s *Segment) mayBeCutShort() bool {
	within := s.given.size%tsPacket != 0 && !s.WebM && !s.other && (s.aligned || s.answer.endsUnmarked())
	if s.MP4 {
		within = s.boxes.unfinished()
	}
	return within && s.given.size != s.cutAt
}

// askOnceMore reports whether another answer has begun, for a segment whose reader doubts its end. It may well be whole, so a failure is no loss.
func (s *Segment) askOnceMore() bool {
	if s.MayBeCut == nil || s.given.size == s.cutAt || !s.MayBeCut() {
		return false
	}
	answered := s.answered
	s.cutAt = s.given.size
	asked := sleepUntil(s.ctx, time.Now().Add(shortestPoll)) == nil && s.ask() == nil
	s.answered = answered
	return asked
}

func (s *Segment) finish() {
	f := s.follower
	if unlisted := f.position.wanted[0].unlisted; !unlisted.IsZero() {
		s.Waited = s.answered.Sub(unlisted)
	}
	f.position.done(s.given, true)
	f.position.modified = modifiedAt(s.answer.head.Header)
	f.choice.served(time.Now())
	f.fail(nil)
	f.retrying.Store(nil)
	s.ended = io.EOF
}
