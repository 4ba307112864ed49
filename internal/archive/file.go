package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A piece is fragmented MP4. After each fragment comes a checkpoint: a free box, which players skip, with the piece's
// key so far and a checksum of all before. A file that a crash has cut short is whole up to its last good checkpoint.

const (
	timescale        = 90_000
	checkpointPrefix = "steadycast " + Version + " "
)

func toTicks(d time.Duration) int64 {
	return int64((d * 9).Round(100*time.Microsecond) / (100 * time.Microsecond))
}

func fromTicks(ticks int64) time.Duration { return time.Duration(ticks) * 100 * time.Microsecond / 9 }

// Frame is one picture as MP4 stores it.
type Frame struct {
	At        time.Duration // when it is shown, from its piece's start
	Key       bool
	Data      []byte
	Telemetry media.Telemetry
	// Received is when it reached the agent, to the millisecond. It is zero if that was not stored.
	Received time.Time
	// Lead is at most how long before that its Telemetry did, if that is matched by arrival. Otherwise it is zero.
	Lead time.Duration
}

// decodingTimes returns the frames' own times in order, in ticks, but that each is later than the last and none is before least.
// So B-frames need no timestamps but those that RTP has.
func decodingTimes(frames []Frame, least int64) []int64 {
	times := make([]int64, len(frames))
	for i, f := range frames {
		times[i] = toTicks(f.At)
	}
	slices.Sort(times)
	for i := range times {
		times[i] = max(times[i], least)
		least = times[i] + 1
	}
	return times
}

// Encoder makes the bytes of one piece.
type Encoder struct {
	ahead     []byte  // of the next fragment: the header, or revisions
	frames    []Frame // as a reader would have them, without their Data
	sum       uint32
	fragments uint32
	next      int64 // the least decoding time
}

// NewEncoder fails if the codec's parameters cannot be read.
func NewEncoder(t Track) (*Encoder, error) {
	header, err := t.header()
	return &Encoder{ahead: header}, err
}

// Fragment returns what to append to the file for some more frames, in the order of decoding. p describes the piece with them.
func (e *Encoder) Fragment(p Piece, frames []Frame) []byte {
	var body seekablebuffer.Buffer
	if len(frames) > 0 {
		times := decodingTimes(frames, e.next)
		e.next, e.fragments = times[len(times)-1]+1, e.fragments+1
		times = append(times, max(e.next, toTicks(p.Length)))
		track := &fmp4.PartTrack{ID: 1, BaseTime: uint64(times[0])}
		for i, f := range frames {
			track.Samples = append(track.Samples, &fmp4.Sample{
				Duration: uint32(times[i+1] - times[i]), PTSOffset: int32(toTicks(f.At) - times[i]), IsNonSyncSample: !f.Key, Payload: f.Data,
			})
			e.frames = append(e.frames, Frame{At: f.At, Telemetry: f.Telemetry, Lead: f.Lead})
		}
		fmp4.Part{SequenceNumber: e.fragments, Tracks: []*fmp4.PartTrack{track}}.Marshal(&body) // only its writer can fail
	}
	data := slices.Concat(e.ahead, body.Bytes(), telemetryBox(frames), receivedBox(frames), freeBox([]byte(checkpointPrefix+p.Key()+"\x00\x00\x00\x00")))
	covered, sum := data[:len(data)-crc32.Size], data[len(data)-crc32.Size:]
	e.ahead, e.sum = nil, crc32.Update(e.sum, crc32.IEEETable, covered)
	binary.BigEndian.PutUint32(sum, e.sum)
	return data
}

func freeBox(content []byte) []byte { return box(mp4.BoxTypeFree(), content) }

func box(kind mp4.BoxType, content []byte) []byte {
	return append(mp4.EncodeBoxInfo(&mp4.BoxInfo{Type: kind, Size: uint64(mp4.SmallHeaderSize + len(content))}), content...)
}

// Salvage returns the piece that the first Size bytes of a file make. Its Size is zero if none do.
func Salvage(data []byte) Piece { return salvage(section(data)) }

func salvage(file *io.SectionReader) (whole Piece) {
	const longestCheckpoint = 4096
	sum, buffer := crc32.NewIEEE(), make([]byte, min(file.Size()+1, streamBuffer))
	for r := rewound(file); ; {
		box, err := mp4.ReadBoxInfo(r)
		if err != nil || box.Size < box.HeaderSize || box.Size > uint64(file.Size())-box.Offset {
			return whole
		}
		if box.Type != mp4.BoxTypeFree() {
			box.SeekToEnd(r)
			continue
		}
		if box.Size < box.HeaderSize+crc32.Size || box.Size > longestCheckpoint {
			return whole
		}
		content, end := make([]byte, box.Size-box.HeaderSize), int64(box.Offset+box.Size)
		io.ReadFull(r, content) // what cannot be read fails its checksum
		io.CopyBuffer(sum, io.NewSectionReader(file, whole.Size, end-crc32.Size-whole.Size), buffer)
		key, stated := content[:len(content)-crc32.Size], content[len(content)-crc32.Size:]
		p, ok := ParseKey(string(bytes.TrimPrefix(key, []byte(checkpointPrefix))))
		if !ok || sum.Sum32() != binary.BigEndian.Uint32(stated) {
			return whole
		}
		whole, whole.Size = p, end
	}
}

// ErrCorrupt is wrapped by the error for a piece whose bytes are not those that were written.
var ErrCorrupt = errors.New("a piece of the recording has been damaged since it was written")

// Verify checks a file against its checksums and its name.
func Verify(p Piece, data []byte) error { return VerifyFile(p, section(data)) }

// VerifyFile is Verify for one that is not in memory. One that cannot be read fails too.
func VerifyFile(p Piece, file *io.SectionReader) error {
	if whole := salvage(file); whole.Size != file.Size() || whole.Key() != p.Key() {
		return p.corrupt()
	}
	return nil
}

func (p Piece) corrupt() error {
	return fmt.Errorf("%w: the one from %s to %s", ErrCorrupt, Time{p.Start}, Time{p.End()})
}

func decode(p Piece, data []byte) (Track, []Frame, error) {
	if err := Verify(p, data); err != nil {
		return Track{}, nil, err
	}
	track, err := readTrack(data)
	frames := readFrames(data)
	if err != nil || len(frames) == 0 {
		return Track{}, nil, p.corrupt()
	}
	fitTo(p.Length, frames)
	return track, frames, nil
}

// fitTo shortens the frames' times to their piece's length, if their source's timestamps ran fast.
func fitTo(length time.Duration, frames []Frame) {
	last := slices.MaxFunc(frames, byTime).At
	if last <= length || len(frames) < 2 {
		return
	}
	times := decodingTimes(frames, math.MinInt64)
	for i := range times[1:] {
		times[i] = times[i+1] - times[i]
	}
	step := fromTicks(slices.Sorted(slices.Values(times[:len(times)-1]))[(len(times)-2)/2])
	for i, f := range frames {
		frames[i].At = time.Duration(float64(f.At) * float64(length) / float64(last+step))
	}
}

// readFrames returns those of some fragments, or none if they are malformed.
func readFrames(data []byte) []Frame {
	var parts fmp4.Parts
	if parts.Unmarshal(data) != nil {
		return nil
	}
	fragments := make([][]Frame, len(parts))
	for i, part := range parts {
		for _, track := range part.Tracks {
			at := int64(track.BaseTime)
			for _, s := range track.Samples {
				fragments[i] = append(fragments[i], Frame{At: fromTicks(at + int64(s.PTSOffset)), Key: !s.IsNonSyncSample, Data: s.Payload})
				at += int64(s.Duration)
			}
		}
	}
	return annotate(data, fragments)
}
