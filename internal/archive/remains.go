package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"time"

	"github.com/abema/go-mp4"
)

// Remains yields the pieces that can be made of an unfinished file which is damaged, and their bytes:
// all that comes before the damage, and each later run of sound fragments from its first keyframe.
func Remains(data []byte) iter.Seq2[Piece, []byte] {
	return func(yield func(Piece, []byte) bool) {
		whole := Salvage(data)
		if whole.Size > 0 && !yield(whole, data[:whole.Size]) {
			return
		}
		// The first checksum covers the header too, so if that fails the header is only known to be readable.
		moof := mp4.BoxTypeMoof()
		track, err := readTrack(data[:max(0, bytes.Index(data, moof[:])-4)])
		if err != nil {
			return
		}
		for told, run := range soundRuns(data, int(whole.Size)) {
			frames := readFrames(run)
			key := slices.IndexFunc(frames, func(f Frame) bool { return f.Key })
			encoder, err := NewEncoder(track)
			if key < 0 || err != nil {
				continue
			}
			p, frames := told.from(frames[key:])
			p.Recorder = fmt.Sprintf("%08x", crc32.ChecksumIEEE(run)) // a take of its own, and the same whoever makes it
			file := encoder.Fragment(p, frames)
			if p.Size = int64(len(file)); !yield(p, file) {
				return
			}
		}
	}
}

// from returns the piece that the last frames of p make, and those timed from its start.
func (p Piece) from(frames []Frame) (Piece, []Frame) {
	cut, flaws := frames[0].At.Truncate(time.Millisecond), p.Flaws
	frames = slices.DeleteFunc(frames, func(f Frame) bool { return f.At < cut }) // they are built on what came before
	for i := range frames {
		frames[i].At -= cut
	}
	p.Start, p.Length, p.Take, p.Cause, p.Gap, p.Keyless, p.Flaws = p.Start.Add(cut), p.Length-cut, p.Number, None, 0, false, nil
	for _, f := range flaws {
		if f.To > cut {
			p.Flaws = append(p.Flaws, Flaw{f.Cause, max(0, f.From-cut), f.To - cut})
		}
	}
	p.Arrivals.Silences = slices.DeleteFunc(slices.Clone(p.Arrivals.Silences), func(s Period) bool { return s.From.Before(frames[0].Received) })
	return p, frames
}

// soundRuns yields each run of fragments after an offset whose checksums hold, and what its last checkpoint says.
// Each sum goes on from the one that is stored before it, so it can be checked whatever has become of earlier bytes.
func soundRuns(data []byte, at int) iter.Seq2[Piece, []byte] {
	return func(yield func(Piece, []byte) bool) {
		var told Piece
		for start := at; ; {
			_, rest, _ := bytes.Cut(data[at:], []byte(checkpointPrefix))
			key, rest, _ := bytes.Cut(rest, []byte(".mp4"))
			more, end := len(rest) >= crc32.Size, len(data)-len(rest)
			p, sound := ParseKey(string(key) + ".mp4")
			if sound && more && at >= crc32.Size &&
				crc32.Update(binary.BigEndian.Uint32(data[at-crc32.Size:]), crc32.IEEETable, data[at:end]) == binary.BigEndian.Uint32(rest) {
				told, at = p, end+crc32.Size
				continue
			}
			if start < at && !yield(told, data[start:at]) || !more {
				return
			}
			start, at = end+crc32.Size, end+crc32.Size
		}
	}
}
