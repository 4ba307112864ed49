package recording

import (
	"bytes"
	"math"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"github.com/steadycast/steadycast/client"
)

// header is all of a file that comes before its frames.
type header struct {
	EBML    webm.EBMLHeader
	Segment struct {
		Info   webm.Info
		Tracks struct{ TrackEntry track }
	} `ebml:",size=unknown"`
}

type track struct {
	Name                             string `ebml:",omitempty"`
	TrackNumber, TrackUID, TrackType uint64
	CodecID                          string
	CodecPrivate                     []byte `ebml:",omitempty"`
	Video                            *size
}

// size has a fixed length, so that another can be written over it.
type size struct {
	PixelWidth, PixelHeight uint32      `ebml:",size=4"`
	Projection              *projection `ebml:",omitempty"`
}

// projection turns the picture, by degrees counter-clockwise from -180 to 180 (RFC 9559 §5.1.4.1.28.46).
type projection struct{ ProjectionPoseRoll float64 }

// rewriter is an output whose first bytes can be replaced.
type rewriter interface{ rewrite(header []byte) error }

func (w *Writer) begin(first client.Frame) error {
	entry, err := describe(first)
	if err != nil {
		return err
	}
	entry.Name, entry.TrackNumber, entry.TrackUID, entry.TrackType = first.Camera, 1, 1, 1
	if first.Rotation != 0 && entry.Video != nil {
		entry.Video.Projection = &projection{math.Remainder(-float64(first.Rotation), 360)}
	}
	w.rotation = first.Rotation
	w.header.EBML = webm.EBMLHeader{
		EBMLVersion: 1, EBMLReadVersion: 1, EBMLMaxIDLength: 4, EBMLMaxSizeLength: 8,
		DocType: "matroska", DocTypeVersion: 4, DocTypeReadVersion: 2,
	}
	segment := &w.header.Segment
	segment.Info = webm.Info{TimecodeScale: uint64(time.Millisecond), MuxingApp: "steadycast", WritingApp: "steadycast", DateUTC: first.Reached}
	segment.Tracks.TrackEntry = entry
	return ebml.Marshal(&w.header, w.out)
}

// enlarge has the file declare a keyframe's size, if it is the largest yet: a viewer begins on the
// base layer, and players size their windows by the header. It is done at once, in case of a crash.
// All that came before the frame must have been flushed.
func (w *Writer) enlarge(f client.Frame) error {
	declared := w.header.Segment.Tracks.TrackEntry.Video
	if !f.Keyframe || w.file == nil || declared == nil {
		return nil
	}
	entry, _ := describe(f) // one that does not say is still a frame to keep
	if entry.Video == nil || entry.Video.pixels() <= declared.pixels() {
		return nil
	}
	declared.PixelWidth, declared.PixelHeight = entry.Video.PixelWidth, entry.Video.PixelHeight
	var text bytes.Buffer
	if err := ebml.Marshal(&w.header, &text); err != nil {
		return err
	}
	return w.file.rewrite(text.Bytes())
}

func (s size) pixels() uint64 { return uint64(s.PixelWidth) * uint64(s.PixelHeight) }
