package ingest

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/steadycast/steadycast/internal/camera/dash"
	"github.com/steadycast/steadycast/internal/camera/hls"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// OtherSource says that a URL is for a reader that makes its own requests, as ffmpeg does. It is a file in which
// that may seek, a list of another kind than HLS or DASH, or has a codec or a container that is not read here.
type OtherSource struct {
	// List is its text, if it names others.
	List []byte
}

func (OtherSource) Error() string {
	return "it is nothing that the agent reads by itself"
}

// WebBody is the reader of an OtherFormat that is a server's answer.
type WebBody struct {
	io.Reader
	// Asked is when it was asked for.
	Asked time.Time
	// Drain ends it after what has reached this machine.
	Drain func()
}

// orOther takes why a URL has brought no unit. Unless any reader would fail so, it returns an OtherSource.
func orOther(err error, list []byte) error {
	if tap.Passing(err) || tap.Unsafe(err) {
		return err
	}
	return OtherSource{list}
}

// openWeb asks nothing until it is read, since a server's answer may be as long in coming as a picture.
func (s *Stream) openWeb() (read func() error, err error) { return s.readWeb, nil }

// readWeb goes by what the answer begins with. Its URL's ending and its Content-Type often say nothing, or are wrong.
func (s *Stream) readWeb() error {
	const telling = 16 // bytes
	client := s.Link.NewClient(s.life)
	source, err := client.Source()
	if err != nil {
		return OtherSource{}
	}
	answer, err := client.Get(s.life, source, "")
	if err != nil {
		return orOther(err, nil)
	}
	body := bufio.NewReaderSize(heardReader{answer.Body, s}, maxDatagram)
	start, err := body.Peek(telling)
	switch {
	case err != nil && (err != io.EOF || len(start) == 0):
		return orOther(err, nil)
	case hls.IsPlaylist(start), isOtherList(start):
		text, err := hls.ReadList(body)
		if answer.Body.Close(); err == nil && !hls.IsPlaylist(text) && !dash.IsManifest(text) {
			return OtherSource{text}
		}
		if err == nil {
			err = s.readHLS(hls.Config{Get: client.Get, URL: source}, text, answer.Request.URL)
		}
		if s.lastAt.Load() == nil {
			err = orOther(err, text)
		}
		return err
	case isMJPEG(answer, body):
		return s.readMJPEG(body)
	case answer.ContentLength >= 0:
		return OtherSource{}
	case hasOwnCodec(body):
		return s.readPlain(piecesOf(body), false)
	}
	return OtherFormat{WebBody{body, s.called, client.Drain}}
}

// hasOwnCodec reports whether an answer is H.264 or H.265, in MPEG-TS or FLV. It waits for as many bytes as it takes to tell.
func hasOwnCodec(body *bufio.Reader) bool {
	for {
		start, _ := body.Peek(body.Buffered())
		codec, undecided := CodecAt(start)
		if !undecided {
			return codec == H264 || codec == H265
		}
		if _, err := body.Peek(len(start) + 1); err != nil { // or it has filled the buffer
			return false
		}
	}
}

// isOtherList reports whether some bytes begin DASH's manifest, or a list of ffmpeg's own.
func isOtherList(start []byte) bool {
	start = bytes.TrimLeft(start, "\ufeff \t\r\n")
	return bytes.HasPrefix(start, []byte("<")) || bytes.HasPrefix(start, []byte("ffconcat"))
}

// heardReader notes when a source's bytes come.
type heardReader struct {
	io.Reader
	stream *Stream
}

func (r heardReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.stream.heardAt.Store(new(time.Now()))
	}
	return n, err
}

// emitDated takes a unit, when its last byte came, and when the source says that it was taken, or zero.
func (s *Stream) emitDated(u Unit, arrived, taken time.Time) {
	s.arrived, u.Reported = arrived, taken
	if says := (tap.Report{Arrived: s.arrived, Wall: taken}); s.config.Synchronised && !says.FromTheFuture() {
		u.Captured = taken
	}
	s.emit(u)
}

var errNoPicture = errors.New("it has no picture that can be read")
