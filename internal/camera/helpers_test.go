package camera

import "github.com/steadycast/steadycast/internal/camera/cameratest"

const (
	frameTime = cameratest.FrameTime
	patience  = cameratest.Patience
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
)
