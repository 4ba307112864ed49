package camera

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestASourceWithNoTimestampsIsShownAtItsOwnRate(t *testing.T) {
	t.Parallel()
	var link longLink
	near := freeAddress()
	i := inspect(t, source.Source{Name: "http://" + link.tcp(t, near)}, newDrone(), "-c:v mjpeg -pix_fmt yuvj420p -threads 1 -listen 1 -f mpjpeg http://"+near)
	defer i.judge()
	i.awaitPicture()
	link.set(time.Second)
	eventually(t, "a backlog still shows", func() bool { return i.delay().Backlog >= media.Deadline })
	link.set(0)
	i.awaitPicture()
}

func TestASourceWithNoTimestampsNeedNotKeepAUsualRate(t *testing.T) {
	t.Run("at a rate of its own", func(t *testing.T) {
		t.Parallel()
		near := freeAddress()
		i := inspect(t, source.Source{Name: "http://" + near}, newDrone(), // 13.3 a second, and unevenly
			`-vf select=lt(mod(n\,9)\,4) -fps_mode passthrough -c:v mjpeg -pix_fmt yuvj420p -threads 1 -listen 1 -f mpjpeg http://`+near)
		defer i.judge()
		i.awaitPicture()
	})

}

func TestImagesInARowHaveNoTimestamps(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"png", "ppm"} {
		d := testkit.Must(open(t.Context(), pipeOf(t, generated(t, "images", "testsrc2=s=64x64:d=1 -c:v "+codec+" -f image2pipe"))))
		if p := testkit.Must(d.Next()); !p.Unit.Untimed {
			t.Errorf("ffmpeg's count of the %s images passes for their timestamps", codec)
		}
		d.End(nil)
	}
}
