package history

import "github.com/steadycast/steadycast/internal/camera/cameratest"

const (
	frameTime = cameratest.FrameTime
)

var (
	clip = cameratest.Clip
)
