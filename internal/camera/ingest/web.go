package ingest

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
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
	case answer.ContentLength >= 0 && !needsNoSeek(start):
		return OtherSource{}
	}
	s.anyCodec = s.config.AnyFormat
	s.drain.Store(new(client.Drain))
	return s.readPlain(piecesOf(body), false)
}

// needsNoSeek reports whether a file that begins so can be read straight through.
func needsNoSeek(start []byte) bool {
	demuxed := container.NewDemuxer(start) != nil && !bytes.HasPrefix(start, []byte("RIFF"))
	return demuxed || IsFLV(start) || bareCodec(start) != "" || start[0] == syncByte && container.BeginsStream(start)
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
