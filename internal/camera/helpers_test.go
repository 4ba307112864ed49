package camera

import (
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/camera/decode/decodetest"
)

const (
	smallH265  = cameratest.SmallH265
	unrevealed = cameratest.Unrevealed
	green      = cameratest.Green
	startCode  = cameratest.StartCode
	tsLength   = cameratest.TSLength
	frameTime  = cameratest.FrameTime
	patience   = cameratest.Patience
)

var (
	background       = cameratest.Background
	clip             = cameratest.Clip
	encodeTo         = cameratest.EncodeTo
	encodedBy        = cameratest.EncodedBy
	eventually       = cameratest.Eventually
	freeAddress      = cameratest.FreeAddress
	generated        = cameratest.Generated
	pictureByPicture = cameratest.PictureByPicture
	picturesOf       = cameratest.PicturesOf
	unitsIn          = cameratest.UnitsIn
	within           = cameratest.Within
)

var (
	decodersOf   = decodetest.DecodersOf
	open         = decodetest.Open
	pipeOf       = decodetest.PipeOf
	playThrough  = decodetest.PlayThrough
	standingPipe = decodetest.StandingPipe
)
