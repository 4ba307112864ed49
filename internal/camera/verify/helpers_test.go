package verify

import "github.com/steadycast/steadycast/internal/camera/cameratest"

const (
	frameTime = cameratest.FrameTime
)

var (
	encodeTo  = cameratest.EncodeTo
	generated = cameratest.Generated
	unitsIn   = cameratest.UnitsIn
)
