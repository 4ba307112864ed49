package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"
	"golang.org/x/sync/errgroup"

	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// Label is what is said of a clip beside its bytes.
type Label struct {
	// Start is the time of its first frame. Any other's is that, and its time in the file.
	Start, End Time
	// Frame is the time of the one that shows at the time asked for, or else of the first after it.
	Frame Time
	Basis string
	// FilmedBy is when the last of its frames reached the agent, and FrameFilmedBy when that one did. Each is zero if that was not stored.
	FilmedBy, FrameFilmedBy Time
	// Late is the longest after its time that a frame of its pieces reached the agent.
	Late time.Duration
	// Holes counts the times that are missing, damaged or not known, in it or in what was asked for until Next.
	Holes  int
	SHA256 string
	// Next is where the next part begins, if there is one.
	Next Time
}

// FileName returns what to call a camera's clip. Clips that differ have different names.
func (l Label) FileName(camera string) string {
	return fmt.Sprintf("%s_%s_%.8s.mp4", camera, l.Start.UTC().Format(FileTime), url.PathEscape(l.SHA256))
}

// Clip is an ordinary MP4 file. The same frames always make the same bytes.
type Clip struct {
	Label
	*io.SectionReader
}

// Cut reads the pieces, checks them, and makes the clip.
func (p *Plan) Cut(ctx context.Context, s Store) (*Clip, error) {
	track, frames, err := p.read(ctx, s)
	if err != nil {
		return nil, err
	}
	// Times are given out to the millisecond, and each must find its own frame again.
	const rounding = time.Millisecond - 1
	origin, last := p.pieces[0].Start, p.pieces[len(p.pieces)-1]
	count := len(frames)
	frames, allEnd := p.Within.sift(frames, origin, last.covers().To.Sub(origin))
	sifted, from := len(frames) < count, later(p.From, origin)
	for _, h := range account(p.pieces, from, from).Holes {
		if !h.Cause.Damages() {
			from = h.To.Time
		}
	}
	since, until := from.Sub(origin)+rounding, min(p.To.Sub(origin), 24*time.Hour)+rounding
	first, whole := entry(last.Codec, frames, since, until)
	unrefreshed := !whole && first >= 0 && frames[first].At <= since
	if unrefreshed && origin.After(p.Within.From) && p.reachBack() {
		return p.Cut(ctx, s)
	}
	if sifted && (first < 0 || from.Sub(origin) >= allEnd) {
		return nil, p.Within.needsOutside()
	}
	if first < 0 {
		return nil, errNoKeyframe
	}
	frames, shown, end := trim(frames[first:], since, until, allEnd)
	at := func(d time.Duration) Time { return Time{origin.Add(d).Truncate(time.Millisecond)} }
	clip := &Clip{Label: Label{Start: at(frames[0].At), End: at(end), Frame: at(shown), Basis: last.Basis, Next: Time{p.next}}}
	if clip.Holes = p.holes(clip.Start.Time, from); unrefreshed {
		clip.Holes = max(clip.Holes, 1)
	}
	within := p.Within.cropListing(account(p.pieces, clip.Start.Time, clip.End.Add(-time.Millisecond)))
	for _, holes := range [][]Hole{within.Holes, within.Unknown} {
		for i := range holes {
			holes[i].Why, holes[i].Empty, holes[i].Take = "", false, "" // new words must not change a checksum
		}
	}
	about := map[string]any{
		"steadycast": Version, "camera": p.Camera, "start": clip.Start, "end": clip.End, "basis": last.Basis, "reencoded": last.Reencoded,
		"holes": within.Holes, "unknown": within.Unknown,
	}
	clip.stateArrivals(about, p, frames, shown)
	if readings := readingsOf(frames, clip.Start.Time); readings != nil {
		about["telemetry"] = readings
	}
	note, _ := json.Marshal(about)
	header, err := clipHeader(track, frames, end, clip.Start.Time)
	if err != nil {
		return nil, err
	}
	var file chunks
	file.add(header)
	for _, f := range frames {
		file.add(f.Data)
	}
	file.add(freeBox(note))
	sum := sha256.New()
	for _, data := range file.data {
		sum.Write(data)
	}
	clip.SHA256, clip.SectionReader = hex.EncodeToString(sum.Sum(nil)), io.NewSectionReader(&file, 0, file.size)
	return clip, nil
}

// holes counts those of a clip that starts at a time. What is recorded before that, but has no keyframe to be shown from, is one more.
func (p *Plan) holes(start, recorded time.Time) int {
	from, to := p.From, p.To
	if start.Before(from) {
		from = start
	}
	if !p.next.IsZero() {
		to = later(from, p.next.Add(-time.Millisecond))
	}
	l := p.Within.cropListing(account(p.near, from, to))
	count := len(l.Holes) + len(l.Unknown)
	if p.unshown || p.narrowed || start.Sub(recorded) > MaxOverlap {
		count++
	}
	return count
}

// read returns the pieces' frames, timed from the start of the first. It ends the plan before one that cannot follow the rest in a file.
func (p *Plan) read(ctx context.Context, s Store) (Track, []Frame, error) {
	const atOnce = 4
	each, kinds := make([][]Frame, len(p.pieces)), make([]Track, len(p.pieces))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(atOnce)
	for i, piece := range p.pieces {
		reading.Go(func() (err error) {
			defer contain.AsError(&err)
			data, err := Read(ctx, s, p.Camera, piece)
			if err == nil {
				kinds[i], each[i], err = decode(piece, data)
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return Track{}, nil, err
	}
	var shift time.Duration
	for i := 1; i < len(each); i++ {
		if piece, last := p.pieces[i], p.pieces[i-1]; !piece.continues(last) {
			if !resetsDecoder(piece.Codec, each[i][0]) {
				p.pieces, each = p.pieces[:i], each[:i]
				if p.next = later(piece.Start, last.End()); p.next.After(p.To) {
					p.next = time.Time{}
				} else if !p.Part {
					return Track{}, nil, p.needsParts("the video goes on at a picture that cannot follow those before it")
				}
				break
			}
			each[i] = slices.DeleteFunc(each[i], func(f Frame) bool { return f.At < 0 }) // they are built on what is missing
		}
		start := p.pieces[i].Start.Sub(p.pieces[0].Start)
		if !p.pieces[i].Keyless { // one that was dated a little early must still come after the last
			shift = max(0, slices.MaxFunc(each[i-1], byTime).At+time.Millisecond-slices.MinFunc(each[i], byTime).At-start)
		}
		for j := range each[i] {
			each[i][j].At += start + shift
		}
	}
	return kinds[0], slices.Concat(each...), nil
}

func byTime(a, b Frame) int { return cmp.Compare(a.At, b.At) }

// trim takes frames from a keyframe on, and keeps what it takes to show each from one time to another. It returns
// the time of the first of those too, and when the last ends, given when all do.
func trim(frames []Frame, from, to, allEnd time.Duration) (kept []Frame, shown, end time.Duration) {
	start := frames[0].At
	frames = slices.DeleteFunc(frames, func(f Frame) bool { return f.At < start }) // they are built on what came before
	shown = start
	count, latest := 1, start
	for i, f := range frames {
		if f.At <= from {
			shown = max(shown, f.At)
		}
		if f.At <= max(to, latest) { // a B-frame brings in a later one, and that one all between
			count, latest = i+1, max(latest, slices.MaxFunc(frames[count-1:i+1], byTime).At)
		}
	}
	if end = allEnd; count < len(frames) {
		end = slices.MinFunc(frames[count:], byTime).At
	}
	return frames[:count], shown, max(end, latest+time.Millisecond)
}

// clipHeader returns all of a file that comes before its frames' bytes.
func clipHeader(video Track, frames []Frame, end time.Duration, start time.Time) ([]byte, error) {
	times := decodingTimes(frames, toTicks(frames[0].At))
	times = append(times, max(times[len(times)-1]+1, toTicks(end)))
	var delay int64 // so that no frame is shown before it is decoded
	for i, f := range frames {
		delay = max(delay, times[i]-toTicks(f.At))
	}
	times[len(frames)] += delay // which the library takes from the length that it states
	track := &pmp4.Track{ID: 1, TimeScale: timescale, TimeOffset: int32(-delay), Codec: video.codec}
	for i, f := range frames {
		track.Samples = append(track.Samples, &pmp4.Sample{
			Duration: uint32(times[i+1] - times[i]), PTSOffset: int32(toTicks(f.At) - times[i] + delay), IsNonSyncSample: !f.Key,
			PayloadSize: uint32(len(f.Data)), GetPayload: func() ([]byte, error) { return nil, nil },
		})
	}
	var header bytes.Buffer
	if err := (pmp4.Presentation{Tracks: []*pmp4.Track{track}}).Marshal(&header); err != nil {
		return nil, err
	}
	// The library leaves out the time of creation, which follows the box's version and flags (ISO/IEC 14496-12 §8.2.2).
	const since1904 = 2_082_844_800
	kind := mp4.BoxTypeMvhd()
	_, movie, _ := bytes.Cut(header.Bytes(), kind[:])
	binary.BigEndian.PutUint32(movie[4:], uint32(start.Unix()+since1904))
	return video.withEntry(header.Bytes())
}

// chunks reads as one file, with no copy made of them.
type chunks struct {
	data [][]byte
	ends []int64
	size int64
}

func (c *chunks) add(data []byte) {
	c.size += int64(len(data))
	c.data, c.ends = append(c.data, data), append(c.ends, c.size)
}

func (c *chunks) ReadAt(into []byte, offset int64) (n int, err error) {
	for i, _ := slices.BinarySearch(c.ends, offset+1); n < len(into); i++ {
		if i == len(c.data) {
			return n, io.EOF
		}
		n += copy(into[n:], c.data[i][len(c.data[i])-int(c.ends[i]-offset)+n:])
	}
	return n, nil
}
