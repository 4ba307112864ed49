package history

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// fileLoop finds a picture again in a file that is being looped. Only Still uses it, one call at a time.
type fileLoop struct {
	connection    int     // on which it was measured
	first, period float64 // in seconds; the period is zero if ffmpeg cannot seek in it
}

func (l *fileLoop) recipe(ctx context.Context, s source.Source, p keptPicture) (recipe, bool) {
	if s.File() == nil {
		return recipe{}, false
	}
	if l.connection != p.id.Connection {
		if first, period := measureLoop(ctx, s.Name); ctx.Err() == nil {
			*l = fileLoop{p.id.Connection, first, period}
		}
	}
	if l.period <= 0 {
		return recipe{}, false
	}
	const rounding = 0.002
	at := p.skipped.Seconds() + float64(p.id.Ticks)/container.TicksPerSecond
	if p.rewritten {
		file, err := decode.OpenRewritten(ctx, s, time.Duration(max(0, at-rounding)*float64(time.Second)), false)
		if err != nil {
			return recipe{}, false
		}
		input, filters := file.Input()
		return recipe{input: input, stdin: func(w io.Writer) { _ = file.Feed(ctx, w) }, choose: filters + "select='gte(t,0)'", proof: &p.proof}, true
	}
	at -= l.period * float64(int((at-l.first+rounding)/l.period))
	return recipe{input: []string{"-ss", fmt.Sprintf("%f", max(0, at-rounding)), "-i", "file:" + s.Name}, video: source.BestVideoOfFile(s.Name), choose: s.FileColours() + "null", proof: &p.proof}, true
}

// measureLoop returns a file's first timestamp, and what ffmpeg adds to them at each turn, which no header gives exactly.
func measureLoop(ctx context.Context, name string) (first, period float64) {
	var packets bytes.Buffer
	if _, err := ffmpeg.RunAside(ctx, nil, &packets, "-stream_loop", "1", "-i", "file:"+name, "-map", source.BestVideoOfFile(name), "-c:v", "copy", "-f", "framecrc", "pipe:1"); err != nil {
		return 0, 0
	}
	var seconds, ticks, pts float64
	var stamps []float64
	for line := range strings.Lines(packets.String()) {
		if _, err := fmt.Sscanf(line, "0, %f, %f,", new(float64), &pts); err == nil && ticks > 0 {
			stamps = append(stamps, pts*seconds/ticks)
		}
		fmt.Sscanf(line, "#tb 0: %f/%f", &seconds, &ticks)
	}
	if len(stamps) < 2 {
		return 0, 0
	}
	once, again := stamps[:len(stamps)/2], stamps[len(stamps)/2:]
	return max(0, slices.Min(once)), slices.Max(again) - slices.Max(once)
}
