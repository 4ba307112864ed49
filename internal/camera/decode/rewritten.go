package decode

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/remux"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// packedFile is one whose units an ffmpeg takes out.
type packedFile struct {
	name    string
	headers bool // see remux.Source
}

func newPackedFile(s source.Source) *packedFile {
	f := &packedFile{name: s.Name}
	if name, err := filepath.EvalSymlinks(s.Name); err == nil && s.StandardInput() { // that ffmpeg has another
		f.name = name
	}
	if file, err := os.Open(f.name); err == nil {
		defer file.Close()
		start, _ := io.ReadAll(io.LimitReader(file, 16))
		f.headers = container.IsMP4(start) || ingest.IsFLV(start)
	}
	return f
}

// read gives emit each unit from the keyframe before a place in the file, which has the timestamp zero.
func (f *packedFile) read(ctx context.Context, from time.Duration, emit func(ingest.FileUnit)) error {
	input := []string{"-i", "file:" + f.name}
	if from > 0 {
		input = append([]string{"-ss", fmt.Sprintf("%dus", from.Microseconds())}, input...)
	}
	file := remux.Source{Input: func([]string) ([]string, string) { return input, "" }, Video: source.BestVideoOfFile(f.name), Headers: f.headers}
	emitted := false
	err := contain.Call(func() error {
		return ingest.ReadFile(ctx, file, func(u ingest.FileUnit) { emitted = true; emit(u) })
	})
	if f.headers && !emitted && ctx.Err() == nil { // it has another codec
		f.headers = false
		return f.read(ctx, from, emit)
	}
	return err
}

const (
	// unitsAhead are read of a rewritten file, which covers the start of each pass's ffmpeg.
	unitsAhead = 32
	// A pass of no more bytes is kept, so that a file of a few pictures needs no ffmpeg for each.
	keptPass = 8 << 20
)

// Rewritten is a file that a decoder is fed by way of Explicit, with the file's own timestamps.
type Rewritten struct {
	units lookahead[ingest.FileUnit]
	first ingest.FileUnit
	loop  atomic.Pointer[pass] // once the first has been read
}

// pass is when the pictures of a file begin and end.
type pass struct{ start, end time.Duration }

// OpenRewritten reads a file from a place in it, and again and again if that is wanted and one decoder can go on from its end to its start.
func OpenRewritten(ctx context.Context, s source.Source, from time.Duration, loop bool) (*Rewritten, error) {
	r, units := new(Rewritten), make(chan ingest.FileUnit, unitsAhead)
	var ended error
	go func() {
		defer close(units)
		ended = r.play(ctx, newPackedFile(s), from, loop, func(u ingest.FileUnit) {
			select {
			case units <- u:
			case <-ctx.Done():
			}
		})
	}()
	r.units.next = func(context.Context) (ingest.FileUnit, error) {
		if u, more := <-units; more {
			return u, nil
		}
		return ingest.FileUnit{}, ended
	}
	var err error
	r.first, err = r.units.peek(ctx)
	return r, err
}

// play returns why it has ended, which may be io.EOF.
func (r *Rewritten) play(ctx context.Context, file *packedFile, from time.Duration, loop bool, emit func(ingest.FileUnit)) error {
	var kept []ingest.FileUnit
	var size int
	start, end := time.Duration(math.MaxInt64), time.Duration(math.MinInt64)
	err := file.read(ctx, from, func(u ingest.FileUnit) {
		loop = loop && (size > 0 || needsNoEarlier(u.Unit))
		if size += len(u.Data); size <= keptPass {
			kept = append(kept, u)
		} else {
			kept = nil
		}
		if !u.Hidden {
			start, end = min(start, u.PTS), max(end, u.PTS+u.Duration)
		}
		emit(u)
	})
	if loop = loop && end > start; loop {
		r.loop.Store(&pass{start, end})
	}
	for shift := end - start; loop && err == nil && ctx.Err() == nil; shift += end - start {
		again := func(u ingest.FileUnit) {
			u.PTS += shift
			emit(u)
		}
		if kept == nil {
			err = file.read(ctx, 0, again)
		}
		for _, u := range kept {
			again(u)
		}
	}
	if err == nil {
		return io.EOF
	}
	return err
}

// needsNoEarlier reports whether no picture from a unit on is built on one before it.
func needsNoEarlier(u ingest.Unit) bool {
	switch u.Codec {
	case ingest.MPEG2: // closed_gop, H.262 §6.2.2.6
		_, group, _ := bytes.Cut(u.Data, []byte(startCode+"\xb8"))
		return len(group) > 3 && group[3]&0x40 != 0
	case ingest.MPEG4: // closed_gov, ISO/IEC 14496-2 §6.2.4
		_, group, _ := bytes.Cut(u.Data, []byte(startCode+"\xb3"))
		return u.Key && (len(group) < 3 || group[2]&0x20 != 0 || u.PTS == u.DTS)
	}
	from, ok := bareStart(u.Data)
	return ok && from == 0
}

// Input returns ffmpeg's arguments for reading what Feed writes, and the filters, each with a comma after it, that come first.
func (r *Rewritten) Input() (args []string, filters string) {
	options, filters := lookOf(r.first.Unit)
	options = append(options, "-c:v", string(r.first.Codec)) // older versions have no tag for H.265
	args = slices.Concat(strings.Fields("-probesize 32 -analyzeduration 0 -fpsprobesize 0 -fflags +noparse -copyts"), options, strings.Fields("-f ivf -i pipe:0"))
	// A picture that has only a decoding timestamp gets that of the unit which pushes it out, and one may push out several.
	rising := fmt.Sprintf("setpts='if(lte(PTS,PREV_OUTPTS),PREV_OUTPTS+%d,PTS)',", container.Ticks(r.first.Duration))
	return args, "select='not(mod(pts,2))'," + rising + filters
}

// Feed returns why the file has ended, or nil if ffmpeg has. A picture that is hidden has an odd timestamp.
func (r *Rewritten) Feed(ctx context.Context, stdin io.Writer) error {
	stdin.Write(container.IVFHeader(FourCCs[r.first.Codec], 0, 0))
	if blank := Blanks[r.first.Codec]; blank != "" {
		container.WriteIVF(stdin, nil, container.Ticks(r.first.DTS-time.Second)|1, []byte(strings.Repeat(blank, 10)))
	}
	var explicit Explicit
	for {
		u, err := r.units.read(ctx)
		if err != nil {
			return err
		}
		explicit.Foresee(u.Unit, true, func() (ingest.Unit, error) {
			next, err := r.units.peek(ctx)
			return next.Unit, err
		})
		ticks := container.Ticks(u.PTS) &^ 1
		if u.Hidden {
			ticks++
		}
		if container.WriteIVF(stdin, nil, ticks, explicit.Data(u.Unit)) != nil {
			return nil
		}
	}
}

// looped takes a picture's timestamp, and returns how much of that the passes before have added.
func (r *Rewritten) looped(stamp time.Duration) time.Duration {
	const rounding = time.Millisecond
	if p := r.loop.Load(); p != nil {
		return (stamp - p.start + rounding).Truncate(p.end - p.start)
	}
	return 0
}
