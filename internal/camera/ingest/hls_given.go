package ingest

import (
	"bytes"
	"io"
	"time"

	"github.com/steadycast/steadycast/internal/camera/hls"
)

// given is how far a playlist's timestamps have come.
type given struct {
	newest time.Duration
	clock  unwrapper // of MPEG-TS, by then
}

// after is hls.Config.After.
func (g *given) after(s *hls.Segment, body io.Reader) (by time.Duration, known bool) {
	picturesOf(s, body, g.clock, func(u Unit) {
		if !known {
			by, known = u.PTS-g.newest, true
		}
	})
	return by, known
}

// picturesOf reads a segment by itself, as far as it can be read.
func picturesOf(s *hls.Segment, body io.Reader, clock unwrapper, each func(Unit)) {
	r := &segments{present: s}
	emit := func(u Unit) {
		r.decrypt(&u)
		each(u)
	}
	r.ts.emit, r.mp4.emit, r.webm.emit = emit, emit, emit
	r.ts.clock, r.ts.decrypted, r.mp4.key = clock, s.Key != nil, s.Key
	read := r.ts.readSegment
	if s.MP4 {
		read = r.mp4.read
	} else if s.WebM {
		read = r.webm.read
	}
	if read(bytes.NewReader(s.Init)) == nil {
		_ = read(body)
	}
}

// readSegment reads MPEG-TS that ends with a whole picture.
func (d *demuxer) readSegment(from io.Reader) error {
	for buffer := make([]byte, maxDatagram); ; {
		n, err := from.Read(buffer)
		if failed := d.write(buffer[:n]); failed != nil {
			return failed
		}
		if err == io.EOF {
			defer d.flush(true)
			return d.stopWaiting()
		} else if err != nil {
			return err
		}
	}
}
