package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/still"
)

const (
	// However thin the link, a still may take a byte for so many pixels. With less it is no longer sharp.
	pixelsPerByte = 32
	// ffmpeg's quantisers for JPEG.
	finest, coarsest = 2, 31
	// squareAndFull gives a picture square pixels and JPEG's colours, at its own size.
	squareAndFull = "scale=iw*sar:ih:interl=-1:out_color_matrix=bt601:out_range=pc,setsar=1,format=yuvj420p"
)

// recipe is a way to decode one picture again.
type recipe struct {
	input  []string // ffmpeg's arguments
	stdin  func(io.Writer)
	video  string // the stream to read, if not the first
	choose string // a filter that passes the picture first
	proof  *proof // nil for a layer, whose frames are our own
}

// Still is a client.PublishConfig's. It makes one of the best copy that is kept, and that proves to be the picture.
func (h *History) Still(ctx context.Context, request client.StillRequest) (client.Still, error) {
	picture, recipes := h.find(request.Captured)
	if picture.captured.IsZero() {
		return client.Still{}, client.ErrFrameGone
	}
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	if r, ok := h.loop.recipe(reading, h.source, picture); ok {
		recipes = slices.Insert(recipes, 0, r)
	}
	err := client.ErrFrameGone
	for _, r := range recipes {
		var raw rawPicture
		failure := err
		if raw, err = r.run(ctx); err != nil {
			continue
		}
		if r.proof == nil && failure != client.ErrFrameGone {
			h.log.Warn("a still is made of a layer, and not of the source", "because", failure)
		}
		var jpeg []byte
		if jpeg, err = raw.compress(ctx, request.Size); err == nil {
			return client.Still{Captured: picture.captured, FilmedBy: picture.received, JPEG: jpeg, OfLayer: r.proof == nil, Telemetry: picture.telemetry}, nil
		}
	}
	if err != client.ErrFrameGone && ctx.Err() == nil {
		h.log.Warn("a still could not be made", "because", err)
	}
	return client.Still{}, err
}

// find returns the picture of that time, or with none the newest that the encoders have done with, and its copies from the best.
func (h *History) find(captured time.Time) (keptPicture, []recipe) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.pictures); captured.IsZero() && n > 0 && !h.outdated() && time.Since(h.pictures[n-1].captured) < still.Kept {
		newest := h.pictures[n-1]
		// One that was never sent cannot be asked for again, as is so of every other picture at 60 a second.
		within := 100 * time.Millisecond
		if captured = newest.captured; newest.unit == 0 {
			within = time.Second
		}
		for _, layer := range h.layers {
			if n := len(layer.frames); n > 0 && newest.captured.Sub(layer.frames[n-1].at) < within {
				captured = layer.frames[n-1].at
			}
		}
	}
	i := slices.IndexFunc(h.pictures, func(p keptPicture) bool { return p.captured.Equal(captured) })
	if i < 0 {
		return keptPicture{}, nil
	}
	picture := h.pictures[i]
	var recipes []recipe
	// In an open group of pictures, or a gradual refresh, the last keyframe is not enough.
	for keyframes := 1; keyframes <= 2; keyframes++ {
		if frames := h.units.upTo(func(c coded) bool { return c.serial == picture.unit }, keyframes); frames != nil {
			recipes = append(recipes, recipeFor(frames, &picture.proof))
		}
	}
	for _, layer := range slices.Backward(h.layers[:]) {
		if frames := layer.upTo(func(c coded) bool { return c.at.Equal(captured) }, 1); frames != nil {
			recipes = append(recipes, recipeFor(frames, nil))
		}
	}
	return picture, recipes
}

// recipeFor decodes the last of some frames, which are fed as the live decoder's are.
func recipeFor(frames []coded, proof *proof) recipe {
	codec := frames[0].codec
	origin := frames[0].id.Ticks - 10*container.TicksPerSecond
	input := "-probesize 32 -analyzeduration 0 -fpsprobesize 0 -fflags +noparse -copyts -flags2:v +showall -f ivf -i pipe:0"
	if codec == ingest.H265 {
		input = "-c:v hevc " + input
	}
	return recipe{
		input: strings.Fields(input), proof: proof,
		choose: fmt.Sprintf(`settb=1/%d,select=eq(pts\,%d)`, container.TicksPerSecond, frames[len(frames)-1].id.Ticks-origin),
		stdin: func(w io.Writer) {
			w.Write(container.IVFHeader(decode.FourCCs[codec], 0, 0))
			if blank := decode.Blanks[codec]; blank != "" {
				container.WriteIVF(w, nil, frames[0].id.Ticks-origin, []byte(strings.Repeat(blank, 10)))
			}
			var explicit decode.Explicit
			for n, f := range frames {
				u := ingest.Unit{Codec: codec, Data: f.data}
				if n+1 < len(frames) {
					explicit.Foresee(u, true, func() (ingest.Unit, error) { return ingest.Unit{Codec: codec, Data: frames[n+1].data}, nil })
				}
				container.WriteIVF(w, nil, f.id.Ticks-origin, explicit.Data(u)) // if ffmpeg has ended, it says why
			}
		},
	}
}

// rawPicture is one in YUV4MPEG2.
type rawPicture struct {
	y4m           []byte
	width, height int
}

func (r recipe) run(ctx context.Context) (raw rawPicture, err error) {
	video := cmp.Or(r.video, source.FirstVideo)
	graph, check := "["+video+"]"+r.choose+","+squareAndFull+"[still]", ""
	if r.proof != nil {
		graph = fmt.Sprintf("[%s]%s,split[a][b];[a]%s[still];[b]%s,limiter=min=1:planes=1,field=top,extractplanes=y[proof]", video, r.choose, squareAndFull, r.proof.filter)
		check = "-map [proof] -frames:v 1 -fps_mode passthrough -f hash -hash crc32 pipe:2"
	}
	var out bytes.Buffer
	said, err := ffmpeg.RunAside(ctx, r.stdin, &out, slices.Concat([]string{"-threads", "2"}, r.input, []string{"-filter_complex_threads", "1", "-filter_complex", graph},
		strings.Fields("-map [still] -frames:v 1 -fps_mode passthrough -f yuv4mpegpipe pipe:1 "+check))...)
	if err != nil {
		return raw, err
	}
	raw.y4m = out.Bytes()
	header, i420, ok := bytes.Cut(raw.y4m, []byte("\nFRAME\n"))
	if _, err := fmt.Sscanf(string(header), "YUV4MPEG2 W%d H%d", &raw.width, &raw.height); err != nil || !ok {
		return raw, errors.New("decoding it again gave no picture")
	}
	if r.proof != nil && !strings.Contains(said, fmt.Sprintf("CRC32=%08x", r.proof.sum)) {
		return raw, errors.New("decoding it again gave another picture")
	}
	if r.proof != nil && r.proof.interlaced && raw.width%2 == 0 && raw.height%4 == 0 {
		encode.Deinterlace(i420, raw.width, raw.height)
	}
	return raw, nil
}

// compress returns a JPEG of nearly so many bytes, or the finest if that has fewer, or the coarsest if that has more.
func (raw rawPicture) compress(ctx context.Context, size int) (best []byte, err error) {
	if size == 0 {
		size = still.MaxSize
	}
	size = min(max(size, raw.width*raw.height/pixelsPerByte), still.MaxSize)
	usual := min(max(raw.width*raw.height/size/2, finest), coarsest)
	for tooFine, fits, q := finest-1, coarsest+1, usual; fits-tooFine > 1 && len(best) < size*4/5; {
		var out bytes.Buffer
		if _, err := ffmpeg.RunAside(ctx, func(w io.Writer) { w.Write(raw.y4m) }, &out,
			strings.Fields(fmt.Sprintf("-f yuv4mpegpipe -i pipe:0 -threads 1 -q:v %d -bitexact -f mjpeg pipe:1", q))...); err != nil {
			return nil, err
		}
		if out.Len() <= size || q == coarsest {
			fits, best = q, out.Bytes()
		} else {
			tooFine = q
		}
		// Size falls more slowly than the quantiser rises, so this guess is bolder than their ratio.
		ratio := float64(out.Len()) / (0.9 * float64(size))
		q = max(tooFine+1, min(fits-1, int(math.Round(float64(q)*math.Pow(ratio, 1.3)))))
	}
	return best, nil
}
