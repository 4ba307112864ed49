package overview

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/relay"
)

func TestACameraWhosePicturesComeTooOldIsLate(t *testing.T) {
	source := relay.CameraState{Name: "drone", Age: 520 * time.Millisecond}
	source.Ladder[media.Base].Live = true
	if c := (Camera{}).with("relay", source); !c.Late {
		t.Errorf("got %+v", c)
	}
}

func TestACameraWhoseBaseLayerHasStoppedIsStillOnItsRelay(t *testing.T) {
	if c := (Camera{}).with("relay", relay.CameraState{Ladder: media.Ladder{1: {Live: true}}}); c.Relay == "" {
		t.Error("it is on none")
	}
}
