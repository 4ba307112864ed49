package decode

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// A recorded picture of MPEG-1, -2, -4 or H.263 can be checked only by decoding it. ffmpeg's complaints name no picture,
// so the one that is at fault is found as the end of the shortest run that draws one.

// Malformed takes units of one codec, from a keyframe on, and reports which of them lack a part, or follow such a one in its group.
func Malformed(ctx context.Context, units []ingest.Unit) (malformed []bool, err error) {
	malformed = make([]bool, len(units))
	for from, length := 0, len(units); from < len(units); {
		rest, clean := units[from:], 0
		draws := func(n int) (complaint bool) {
			if err == nil {
				complaint, err = drawsComplaint(ctx, rest[:n])
			}
			return complaint
		}
		for length = min(length, len(rest)); !draws(length); length = min(2*length, len(rest)) {
			if clean = length; clean == len(rest) {
				return malformed, err
			}
		}
		from += clean + sort.Search(length-clean-1, func(n int) bool { return draws(clean + n + 1) })
		for first := from; from < len(units) && (from == first || !units[from].Key); from++ {
			malformed[from] = true
		}
		const afterDamage = 16 // since more may follow soon
		length = afterDamage
	}
	return malformed, err
}

func drawsComplaint(ctx context.Context, units []ingest.Unit) (complaint bool, err error) {
	feed := func(stdin io.Writer) {
		stdin.Write(container.IVFHeader(FourCCs[units[0].Codec], 0, 0)) // if a write fails, so does ffmpeg
		container.WriteIVF(stdin, nil, 0, standIn(units[0]))
		for n, u := range units {
			container.WriteIVF(stdin, nil, int64(n+1)*serialStep, u.Data)
		}
	}
	args := strings.Fields(ffmpeg.LogAll + " -probesize 32 -analyzeduration 0 -fflags +noparse -threads 1 -f ivf -i - -vf setpts=N/TB -fps_mode passthrough -f null -")
	err = ffmpeg.ReadAside(ctx, feed, func(line string) {
		complaint = complaint || patched.MatchString(line) || undecoded.MatchString(line) || strings.Contains(line, flagging)
	}, args...)
	if complaint {
		return true, ctx.Err()
	}
	return false, err
}

// standIn returns a keyframe as it is decoded once before its turn, since ffmpeg passes over B-frames that have no earlier picture to be built on.
// In MPEG-4 that must have an earlier time, which it has without its group's header.
func standIn(key ingest.Unit) []byte {
	const group, picture = startCode + "\xb3", startCode + "\xb6"
	if from, to := bytes.Index(key.Data, []byte(group)), bytes.Index(key.Data, []byte(picture)); key.Codec == ingest.MPEG4 && 0 <= from && from < to {
		return slices.Concat(key.Data[:from], key.Data[to:])
	}
	return key.Data
}
