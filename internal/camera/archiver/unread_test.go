package archiver

import (
	"context"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
)

// recordUnread has a gateway record 20 s with no time to read them. The picture at 12.4 s lacks its end. It is for a test in a bubble.
func recordUnread(t *testing.T) *rig {
	a, r := startAtDusk(t)
	a.Close()
	fleet := testkit.Must(StartFleet(r.Config))
	call := testkit.Must(fleet.Connect(name, nil))
	for i, u := range plain().units[:500] {
		if u.Arrived = time.Now(); i == 310 {
			u.Data = slices.Concat(u.Data[:len(u.Data)/2], []byte{0x80})
		}
		call.Unit(camera.SourceID{}, u)
		call.Picture(camera.Picture{Unread: true})
		time.Sleep(frame)
	}
	r.check(fleet.Close())
	return r
}

func TestAPictureThatIsYetToBeReadIsNotListedAsSound(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, `it is listed as sound`) {
		return
	}
	plain()
	synctest.Test(t, func(t *testing.T) {
		if told(t, recordUnread(t).store(), 0, 20*second) == "h264 0-20" {
			t.Error("it is listed as sound")
		}
	})
}

func TestAPictureThatThereWasNoTimeToReadIsListedLater(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		r := recordUnread(t)
		fleet := testkit.Must(StartFleet(r.Config))
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		fleet.Proofread(ctx, camera.NewAllowance(1))
		r.check(fleet.Close())
		r.wantListed(20*second, "h264 0-20, loss 12.4-13")
		r.wantClip(between(13*second, 20*second), v.pictures[325:500])
		store := newMemory()
		r.work(r.uploaderTo(store), 10*second)
		if left, _ := os.ReadDir((&Archiver{Config: r.Config, disk: r.disk}).beside(unreadFolder, "")); len(left) > 0 || len(store.objects) != 3 || told(t, store, 0, 20*second) != "h264 0-20, loss 12.4-13" {
			t.Errorf("%d are left to read, and the store has %v", len(left), store.keys())
		}
	})
}
