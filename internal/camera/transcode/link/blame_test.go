package link

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/camera/transcode"
)

// pictureless is any transcoder of a stream that has no keyframe to begin with.
type pictureless struct{}

func (pictureless) Run(ctx context.Context, _ *transcode.Job) error {
	<-ctx.Done()
	return nil
}

func TestAStreamThatNobodyCanDecodeIsNotHeldAgainstAHelper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		z.atHome = pictureless{}
		z.add(0, func(h *helper) { h.transcoder = pictureless{} }, secret)
		time.Sleep(3 * time.Second)
		z.fly("drone", 30, false)
		for second := range 30 {
			time.Sleep(time.Second)
			if working, failing := z.peers.Count(); working != 1 || failing != 0 {
				t.Fatalf("after %d s, %d work and %d are failing", second, working, failing)
			}
		}
	})
}

func TestAHelperThatGivesNoPictureWhereAnotherDoesIsBlamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		z.add(0, func(h *helper) { h.transcoder = pictureless{} }, secret)
		time.Sleep(3 * time.Second)
		f := z.fly("drone", 30, false)
		time.Sleep(6 * time.Second)
		if _, failing := z.peers.Count(); failing != 1 || f.crew.Away() {
			t.Errorf("%d are failing, and the camera is away: %t", failing, f.crew.Away())
		}
	})
}

func TestOtherZonesAreNotFailingWhereThePeersAreTheWholeSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		z.add(0, func(h *helper) { h.id = "home" }, secret)
		z.add(1, func(h *helper) { h.zone = "eu/b" }, secret)
		time.Sleep(3 * time.Second)
		if working, failing := z.peers.Count(); working != 0 || failing != 0 {
			t.Errorf("%d work, and %d are failing", working, failing)
		}
	})
}
