package source

import "github.com/steadycast/steadycast/internal/camera/cameratest"

const (
	frameTime = cameratest.FrameTime
)

var (
	encodeTo    = cameratest.EncodeTo
	encodedBy   = cameratest.EncodedBy
	eventually  = cameratest.Eventually
	freeAddress = cameratest.FreeAddress
	unitsIn     = cameratest.UnitsIn
)
