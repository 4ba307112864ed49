// Package recording saves what a viewer gets as a Matroska file (RFC 9559),
// which holds either codec and lets the picture's size change at any keyframe.
package recording

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// clusterLength bounds what is held back while more frames are waiting.
const clusterLength = time.Second

// Writer writes one file, front to back, so that it may be a pipe.
type Writer struct {
	out      *bufio.Writer
	last     client.Frame  // without its Data; zero before the first
	at       time.Duration // of last, in the file
	cluster  webm.Cluster
	header   header
	rotation int      // that the header states
	file     rewriter // nil unless the header can be put right later
}

// NewWriter returns a Writer. Flush must follow the last frame.
func NewWriter(out io.Writer) *Writer {
	file, _ := out.(rewriter)
	return &Writer{out: bufio.NewWriter(out), file: file}
}

// Write adds a frame, and keeps its Data. The first must be a keyframe.
func (w *Writer) Write(f client.Frame) error {
	switch {
	case w.last.Reached.IsZero():
		if err := w.begin(f); err != nil {
			return err
		}
	case !w.holds(f.Codec):
		return fmt.Errorf("the camera changed from %v to %v, and a file holds only one", w.last.Codec, f.Codec)
	default:
		w.at += max(between(w.last, f), time.Millisecond)
	}
	if f.Keyframe || len(w.cluster.SimpleBlock) == 0 || w.at-time.Duration(w.cluster.Timecode)*time.Millisecond >= clusterLength {
		if err := w.Flush(); err != nil {
			return err
		}
		w.cluster.Timecode = uint64(w.at.Milliseconds())
	}
	if err := w.enlarge(f); err != nil {
		return err
	}
	data, err := sample(f)
	if err != nil {
		return err
	}
	w.cluster.SimpleBlock = append(w.cluster.SimpleBlock, ebml.Block{
		TrackNumber: 1, Timecode: int16(uint64(w.at.Milliseconds()) - w.cluster.Timecode), Keyframe: f.Keyframe, Data: [][]byte{data},
	})
	w.last, w.last.Data = f, nil
	return nil
}

func (w *Writer) holds(codec client.Codec) bool {
	return w.last.Reached.IsZero() || codec == w.last.Codec
}

// turnsAt reports whether a frame could begin a file, and has another rotation than this one.
func (w *Writer) turnsAt(f client.Frame) bool {
	return !w.last.Reached.IsZero() && f.Keyframe && f.Rotation != w.rotation
}

// between returns the time from one frame to the next. The camera's timestamps
// are exact, but begin anew if it restarts; capture times are only estimates.
func between(a, b client.Frame) time.Duration {
	stamped, estimated := media.Timestamp(b.Timestamp).Sub(media.Timestamp(a.Timestamp)), b.Reached.Sub(a.Reached)
	if (stamped - estimated).Abs() > media.Deadline {
		return estimated
	}
	return stamped
}

// Flush writes the frames that are held back.
func (w *Writer) Flush() error {
	if len(w.cluster.SimpleBlock) == 0 {
		return nil
	}
	err := ebml.Marshal(&struct{ Cluster webm.Cluster }{w.cluster}, w.out)
	w.cluster.SimpleBlock = nil
	return cmp.Or(err, w.out.Flush())
}
