package archiver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestAPlaylistsFirstSegmentsAreDatedByTheFirstThatIsTimed(t *testing.T) {
	t.Parallel()
	const length, wait = 6 * second, 4 * second
	v := encode(ingest.H264, "96x64", 24, "-c:v libx264 -preset ultrafast -g 25 -f mpegts")
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		time.Sleep(3*length - frame + wait) // a segment is listed with its last frame
		var held time.Duration
		for n, u := range v.units {
			if time.Duration(n)*frame == 3*length {
				time.Sleep(length)
				held = wait
			}
			if u.Arrived, u.Held = time.Now(), held; n%25 == 0 {
				synctest.Wait()
			}
			a.Frame(camera.Reencoded{Unit: u, Connection: 1, Segmented: true})
		}
		r.check(a.Close())
		r.wantListed(4*length, "h264 0-24")
	})
}
