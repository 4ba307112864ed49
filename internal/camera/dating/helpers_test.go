package dating

import (
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/camera/decode/decodetest"
)

const (
	smallH265  = cameratest.SmallH265
	unrevealed = cameratest.Unrevealed
	frameTime  = cameratest.FrameTime
)

var (
	background  = cameratest.Background
	clip        = cameratest.Clip
	encodeTo    = cameratest.EncodeTo
	encodedBy   = cameratest.EncodedBy
	eventually  = cameratest.Eventually
	freeAddress = cameratest.FreeAddress
)

var (
	open         = decodetest.Open
	pipeOf       = decodetest.PipeOf
	playThrough  = decodetest.PlayThrough
	standingPipe = decodetest.StandingPipe
)
