package archiver

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestAConnectionIsRecordedAtOnceBesideWhatTheLastHadQueued(t *testing.T) {
	t.Parallel()
	v := plain()
	const stalls, replaced = 60, 400 // frames
	for _, tc := range []struct {
		rule       string
		goesOn, to int // when the old one does, and how far
		ends       int
		want       string
	}{
		{"its queue comes", 500, replaced, 700, "h264 0-16, h264 16-30"},
		{"some of it comes", 500, 200, 700, "h264 0-8, h264 16-30, unknown 8-16"},
		{"it ends soon, with nothing more", 0, stalls, 500, "h264 0-2.4, h264 16-30, source 2.4-16"},
		{"it does so too late to be told of", 0, stalls, 700, "h264 0-2.4, h264 16-30, unknown 2.4-16"},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, r := startAtDusk(t)
			ends, old := [...]chan struct{}{1: make(chan struct{}), 2: make(chan struct{})}, 0
			bring := func(connection, n int) {
				u := v.units[n]
				u.Arrived, u.Ended = time.Now(), ends[connection]
				a.Unit(source.ID{Connection: connection}, u)
			}
			for now := range v.units {
				for burst := 0; burst < 5 && old <= now && old < tc.to && (now < stalls || now >= tc.goesOn); burst++ {
					bring(1, old)
					old++
				}
				if now >= replaced {
					bring(2, now)
				}
				if now == replaced+50 { // as a kill would leave it
					if got := told(t, r.store(), 16*second, 17*second); !strings.HasPrefix(got, "h264 16-") || strings.Contains(got, "unknown") {
						t.Errorf("%s: two seconds into the new one, the disk has %s", tc.rule, got)
					}
				}
				if now == replaced+60 {
					wantRefusal(t, r.store(), between(10*second, 11*second), http.StatusServiceUnavailable)
				}
				if now == tc.ends {
					close(ends[1])
				}
				time.Sleep(frame)
			}
			r.check(a.Close())
			r.wantListed(30*second, tc.want)
			r.wantClip(between(0, 30*second), append(v.pictures[:tc.to:tc.to], v.pictures[replaced:]...))
			if all, _ := a.disk.lists(); len(a.disk.unsaved) > 0 || len(all) < 3 {
				t.Errorf("%s: %d pieces are finished, and %d are not", tc.rule, len(all), len(a.disk.unsaved))
			}
		})
	}
}
