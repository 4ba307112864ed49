package decode

import "github.com/steadycast/steadycast/internal/camera/cameratest"

const (
	green     = cameratest.Green
	frameTime = cameratest.FrameTime
	patience  = cameratest.Patience
)

var (
	clip      = cameratest.Clip
	encodeTo  = cameratest.EncodeTo
	generated = cameratest.Generated
	unitsIn   = cameratest.UnitsIn
	within    = cameratest.Within
)
