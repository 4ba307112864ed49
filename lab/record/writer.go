package record

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/steadycast/steadycast/lab/scenario"
)

// The lines that open and close a record.
const (
	magic   = "steadycast-record 2"
	trailer = "end"
)

// Writer is a Sink that writes the file form, compressed with gzip.
type Writer struct {
	mu   sync.Mutex
	text *bufio.Writer // it keeps its first error for Close
	zip  *gzip.Writer
	file io.Closer
}

// Create starts a record of one run of s in a new file.
func Create(path string, s *scenario.Scenario) (*Writer, error) {
	header, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // it fails only on a bad level
	w := &Writer{text: bufio.NewWriterSize(zip, 1<<16), zip: zip, file: file}
	fmt.Fprintf(w.text, "%s\nscenario %s\n", magic, header)
	return w, nil
}

// Close marks the record as complete, and reports any error in writing it.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	fmt.Fprintln(w.text, trailer)
	return errors.Join(w.text.Flush(), w.zip.Close(), w.file.Close())
}

func (w *Writer) line(name string, at time.Duration, fields ...int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	line := append(append(w.text.AvailableBuffer(), name...), ' ')
	line = strconv.AppendInt(line, int64(at), 10)
	for _, field := range fields {
		line = strconv.AppendInt(append(line, ' '), field, 10)
	}
	w.text.Write(append(line, '\n'))
}

func flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// Capture implements Sink.
func (w *Writer) Capture(e Capture) {
	w.line("capture", e.At, int64(e.Camera), int64(e.Layer), int64(e.Stamp), flag(e.Keyframe), int64(e.Size), int64(e.Digest))
}

// Carry implements Sink.
func (w *Writer) Carry(e Carry) {
	w.line("carry", e.At, int64(e.Camera), int64(e.From), int64(e.To), int64(e.Kind), int64(e.Stamp), int64(e.Size))
}

// Send implements Sink.
func (w *Writer) Send(e Send) {
	fields := []int64{int64(e.Viewer), int64(e.Relay), int64(e.Session), int64(e.Camera), int64(e.Kind), int64(e.Stamp), int64(e.Size), int64(e.Connection)}
	if e.Connection == 0 {
		fields = fields[:len(fields)-1]
	}
	w.line("send", e.At, fields...)
}

// Drop implements Sink.
func (w *Writer) Drop(e Drop) {
	w.line("drop", e.At, int64(e.Viewer), int64(e.Camera), int64(e.To), flag(e.Random))
}

// Watch implements Sink.
func (w *Writer) Watch(e Watch) { w.line("watch", e.At, int64(e.Viewer), int64(e.Camera)) }

// Deliver implements Sink.
func (w *Writer) Deliver(e Delivery) {
	w.line("deliver", e.At, int64(e.Viewer), int64(e.Relay), int64(e.Session), int64(e.Stamp), int64(e.Size), int64(e.Digest))
}

// Draw implements Sink.
func (w *Writer) Draw(e Draw) {
	w.line("draw", e.At, int64(e.Viewer), flag(e.Intact), int64(e.Camera), int64(e.Layer), int64(e.Stamp))
}

// Status implements Sink.
func (w *Writer) Status(e Status) {
	w.line("status", e.At, int64(e.Viewer), int64(e.Capacity), int64(e.Target), int64(e.Trend), int64(e.Threshold))
}

// Fault implements Sink.
func (w *Writer) Fault(e Fault) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fields := []any{"fault", int64(e.At), e.Relay, flag(e.Over), e.Do, cmp.Or(e.From, All), cmp.Or(e.Direction, Both)}
	if e.Zone != "" {
		fields = append(fields, e.Zone)
	}
	fmt.Fprintln(w.text, fields...)
}
