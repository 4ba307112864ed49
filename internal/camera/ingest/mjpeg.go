package ingest

import (
	"bufio"
	"bytes"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/mjpeg"
)

// isMJPEG reports whether an answer has JPEG pictures one after another. It may wait for the first to begin.
func isMJPEG(answer *http.Response, body *bufio.Reader) bool {
	const longestLead = 16 << 10
	start, _ := body.Peek(body.Buffered())
	if bytes.HasPrefix(start, []byte(mjpeg.Start)) {
		return answer.ContentLength < 0 // or it is a file
	}
	declared := strings.HasPrefix(strings.ToLower(answer.Header.Get("Content-Type")), "multipart/")
	if !declared && !bytes.HasPrefix(bytes.TrimSpace(start), []byte("--")) {
		return false
	}
	for !bytes.Contains(start, []byte(mjpeg.Start)) {
		if _, err := body.Peek(len(start) + 1); err != nil || len(start) >= longestLead {
			return false
		}
		start, _ = body.Peek(body.Buffered())
	}
	return true
}

// arrivedJPEG is a picture, and when its last byte came.
type arrivedJPEG struct {
	mjpeg.Picture
	at time.Time
}

// jpegClock gives a connection's pictures their timestamps: the camera's if its clock is vouched for and its first two show
// that it has any, or else their arrivals. A clock that runs slow looks just like a backlog, so one that nobody vouches for is not read.
type jpegClock struct {
	stream *Stream
	first  *arrivedJPEG // while it waits for the second
	begun  bool
	timed  bool
	origin time.Duration // of the camera's timestamps
	lost   bool

	last arrivedJPEG // without its bytes
	sum  uint32      // of those
	pts  time.Duration
}

func (s *Stream) readMJPEG(body io.Reader) error {
	clock := &jpegClock{stream: s}
	defer clock.release(arrivedJPEG{})
	for pictures := mjpeg.NewReader(body, MaxUnit); ; {
		switch p, err := pictures.Next(); err {
		case nil:
			clock.take(arrivedJPEG{p, s.LastHeard()})
		case mjpeg.ErrNotJPEG, mjpeg.ErrTooLarge:
			clock.lost = true
			s.lost(err)
		default:
			return err
		}
	}
}

func (c *jpegClock) take(p arrivedJPEG) {
	if !c.stream.config.Synchronised {
		p.Stamp = 0
	}
	if !c.begun && c.first == nil && p.Stamp > 0 {
		c.first = &p
		return
	}
	c.release(p)
	c.emit(p)
}

// release takes the second picture, if there is one. A server that has no time to give may send a constant, or another unit than seconds.
func (c *jpegClock) release(second arrivedJPEG) {
	const cachedFor, day = 10 * time.Second, 24 * time.Hour // the first may be from before the call
	first := c.first
	if first == nil {
		return
	}
	step := second.Stamp - first.Stamp
	c.timed = step > 0 && step < second.at.Sub(first.at)+cachedFor
	c.first, c.origin = nil, first.Stamp.Truncate(day) // so the next connection's carry on
	c.emit(*first)
}

func (c *jpegClock) emit(p arrivedJPEG) {
	const leastDate = 1e9 * time.Second // in 2001. A clock that says less counts from its own start
	var taken time.Time
	sum := crc32.ChecksumIEEE(p.JPEG)
	stuck := p.Stamp == c.last.Stamp && sum != c.sum // another picture was not taken at the same time
	stamped := c.timed && p.Stamp > 0 && !stuck
	switch {
	case stamped && p.Stamp != c.last.Stamp:
		c.pts = p.Stamp - c.origin
	case stamped: // it is the same picture again, and no newer
		c.pts += time.Millisecond
	case c.begun:
		c.pts += max(p.at.Sub(c.last.at), time.Millisecond)
	}
	if stamped && p.Stamp >= leastDate {
		taken = time.Unix(0, int64(p.Stamp))
	}
	u := Unit{Codec: MJPEG, Data: p.JPEG, PTS: c.pts, DTS: c.pts, Key: true, Lost: c.lost && c.begun, Unmarked: p.Unmarked, Untimed: !c.timed}
	p.JPEG = nil
	c.begun, c.lost, c.last, c.sum = true, false, p, sum
	c.stream.emitDated(u, p.at, taken)
}
