package tap

import (
	"bytes"
	"io"
	"slices"
	"sync"
)

// FLV may send new parameter sets in a record of their own. ffmpeg decodes by those, but tells only of their length.
// So whatever could be one is kept as it passes.

// recordMarks come before one of H.264, and of H.265 in either of its forms. Each ends with its first byte.
var recordMarks = []string{"\x17\x00\x00\x00\x00\x01", "\x1c\x00\x00\x00\x00\x01", "\x90hvc1\x01"}

const recordMark, longestRecord, mostRecords = 6, 4 << 10, 16

// Records has the bytes that followed the last such marks.
type Records struct {
	mu   sync.Mutex
	last []byte // of what has passed, in which a mark may have begun
	kept [][]byte
}

// Watch passes a stream on.
func (r *Records) Watch(stream io.Reader) io.Reader { return io.TeeReader(stream, r) }

func (r *Records) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n, kept := range r.kept {
		r.kept[n] = append(kept, p[:min(len(p), longestRecord-len(kept))]...)
	}
	passed := append(r.last, p...)
	for _, mark := range recordMarks {
		for rest := passed; bytes.Contains(rest, []byte(mark)); {
			rest = rest[bytes.Index(rest, []byte(mark))+recordMark-1:]
			r.kept = append(r.kept[max(0, len(r.kept)+1-mostRecords):], bytes.Clone(rest[:min(len(rest), longestRecord)]))
		}
	}
	r.last = append(passed[:0], passed[max(0, len(passed)+1-recordMark):]...)
	return len(p), nil
}

// Find returns so many of the last bytes that are a record, or nil.
func (r *Records) Find(length int, isRecord func([]byte) bool) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kept := range slices.Backward(r.kept) {
		if length <= len(kept) && isRecord(kept[:length:length]) {
			return kept[:length:length]
		}
	}
	return nil
}
