package encode

import "github.com/steadycast/steadycast/internal/camera/cameratest"

const (
	frameTime = cameratest.FrameTime
)

var (
	eventually = cameratest.Eventually
)
