package source

import (
	"errors"
	"fmt"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// KeyframesHelp is advice for the log.
const KeyframesHelp = "a keyframe every second at the source, and no intra-refresh"

// These are why a decoder may be ended. A Line goes by them.
var (
	ErrLate        error = ffmpeg.Verdict("it stayed late")
	ErrRecount     error = ffmpeg.Verdict("fewer pictures came than before, so some may have been waiting in the connection")
	ErrUnmended    error = ffmpeg.Verdict("its pictures need a keyframe, and it sent none")
	ErrOtherFormat error = ffmpeg.Verdict("another writer has begun")
	ErrOtherCodec  error = ffmpeg.Verdict("it has changed its codec")
	ErrStandsStill       = errors.New("its timestamps stand still")
)

// ErrNoStart says that a source has sent nothing that a decoder could start on.
var ErrNoStart = fmt.Errorf("%w, and no keyframe with its parameter sets; try %s", ffmpeg.ErrSilent, KeyframesHelp)

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
