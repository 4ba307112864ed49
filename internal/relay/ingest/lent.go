package ingest

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
	"github.com/steadycast/steadycast/internal/protocol/codec/entropy"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// Reading a keyframe takes about a twentieth of these. The next is not read sooner, so no publisher can fill a loop with them.
	restPerByte, restPerMacroblock = 4 * time.Microsecond, 6 * time.Microsecond
	// mostMacroblocks is the largest picture of H.264's level 5.2.
	mostMacroblocks = 36_864
)

// lentSets checks a keyframe that is given parameter sets from before a loss, in which newer ones may have gone.
// Read by the wrong ones, its slices do not end where their bytes do.
type lentSets struct {
	checking bool
	frame    []byte
	restsTo  units.Instant
}

// admits takes a framer's next piece. It refuses the last of a keyframe that does not fit its sets, so that no viewer has it whole.
func (l *lentSets) admits(now units.Instant, f *codec.Framer, p codec.Piece) bool {
	if p.First {
		l.checking, l.frame = p.Keyframe && f.LentOldSets(), nil
	}
	if !l.checking {
		return true
	}
	if len(l.frame) <= media.MaxFrameSize {
		l.frame, _ = codec.Join(l.frame, media.H264, p.Payload) // what is left out of it shows as it is read
	}
	if !p.Last {
		return true
	}
	frame := l.frame
	if l.frame = nil; now < l.restsTo || !l.fits(now, frame) {
		return false
	}
	f.TrustSets()
	return true
}

// fits also passes a keyframe that cannot be read at all, as one with slice groups or of a larger size.
func (l *lentSets) fits(now units.Instant, frame []byte) bool {
	reader := avc.Reader{MostMacroblocks: mostMacroblocks}
	err := reader.Read(slices.Collect(bytes.SplitSeq(frame, []byte{0, 0, 0, 1})))
	l.restsTo = now.Add(time.Duration(len(frame))*restPerByte + time.Duration(reader.Macroblocks)*restPerMacroblock)
	return !errors.Is(err, entropy.ErrBroken) && !errors.Is(err, avc.ErrNoSuchSet)
}
