package camera

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/framing"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Some encoders write a bare stream's parameter sets only at its start. So the next decoder of such a pipe is given them first.

// bareSets are those of a stream's last keyframe that had any, in ffmpeg's format for its codec.
type bareSets struct {
	codec  string
	units  []byte
	failed bool // the last decoder that was given them did, so the next tries without
}

// keepSets takes ffmpeg's copy of a keyframe, which begins with the stream's first sets. If it has its own too, those replace them.
func (d *decoder) keepSets(codec string, keyframe []byte) {
	const avcSPS, avcPPS, hevcVPS, hevcPPS = 7, 8, 32, 34
	if spss := countSPS(codec, keyframe); spss == 0 || spss == 1 && d.sets.Load() != nil {
		return
	}
	sets := &bareSets{codec: codec}
	for unit := range nalUnits(keyframe, false) {
		if len(unit) > 0 && (codec == "h264" && (unit[0]&0x1f == avcSPS || unit[0]&0x1f == avcPPS) || codec == "hevc" && unit[0]>>1 >= hevcVPS && unit[0]>>1 <= hevcPPS) {
			sets.units = append(append(sets.units, "\x00"+startCode...), bytes.TrimRight(unit, "\x00")...)
		}
	}
	d.sets.Store(sets)
}

func (d *decoder) bareSets() *bareSets {
	if !d.untimed.Load() {
		return nil
	}
	return d.sets.Load()
}

// goesOn reports whether a pipe's next bytes may be from the middle of such a stream.
func goesOn(start []byte) bool {
	return !framing.BeginsContainer(start) && countSPS("h264", start)+countSPS("hevc", start) == 0
}

// prefix returns what a decoder is given before the rest of the stream.
func (b *bareSets) prefix() []byte {
	const unspecified = startCode + "\x78\x01" // a unit that both codecs skip, to take what is left of the one that was being read
	return slices.Concat(b.units, []byte(unspecified))
}

// after returns the source for a decoder that is given them.
func (s Source) after(sets *bareSets) Source {
	s.standIn, s.probe = "pipe:0", slices.Concat(s.probing(), []string{"-f", sets.codec})
	return s
}

// decodeAfter has ffmpeg read the sets, and then the pipe, which it closes.
func (s Source) decodeAfter(ctx context.Context, sets *bareSets, pipe *os.File) (*decoder, error) {
	s = s.after(sets)
	s.feed = func(_ *decoder, child io.Writer) error {
		io.Copy(child, io.MultiReader(bytes.NewReader(sets.prefix()), pipe)) // ffmpeg has the better account of why it ends
		return nil
	}
	d, err := s.decode(ctx, new(tap.Tap), func(child *ffmpeg.Child) {
		context.AfterFunc(child.Life, func() {
			pipe.SetReadDeadline(time.Now())
			time.AfterFunc(handover, func() { pipe.Close() })
		})
	})
	sets.failed = err != nil
	return d, err
}
