package camera

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// Each late source here sends just what its healthy twin does, so it may be shown. But it is given no time of capture,
// and its age covers the time since it arrived. The same test in package age has the cases that take hours.
func TestNoAgeIsStatedThatWasNotProved(t *testing.T) {
	const hidden = 500 * time.Millisecond
	for name, start := range map[string]func(t *testing.T, late bool) (i *inspection, arrives time.Duration){
		"a lookahead that the stream does not name": func(t *testing.T, late bool) (*inspection, time.Duration) {
			url, options, held := "rtmp://"+freeAddress()+"/live/drone", "", time.Duration(0)
			if late {
				options, held = "-preset medium -tune film -threads 4 -bf 0", 45*frameTime
			}
			return inspect(t, source.Source{Name: url, Listen: true}, newDrone(), options+" -bsf:v filter_units=remove_types=6 -f flv -tcp_nodelay 1 "+url), held
		},
		"a link beyond a forwarder": func(t *testing.T, late bool) (*inspection, time.Duration) {
			link, near := new(longLink), freeAddress()
			if late {
				link.set(hidden)
			}
			return inspect(t, source.Source{Name: "udp://" + near}, newDrone(), "-f mpegts udp://"+link.udp(t, near)), time.Duration(link.delay.Load())
		},
	} {
		for twin, late := range map[string]bool{"": true, ", and its healthy twin": false} {
			t.Run(name+twin, func(t *testing.T) {
				t.Parallel()
				i, arrives := start(t, late)
				i.awaitPicture()
				frames := i.frames()
				pixels := bandsOf(t, frames)
				for n, f := range frames {
					if short := f.Reached.Sub(i.drone.filmed(pixels[bands*n:]).Add(arrives)); f.Basis != client.Arrival || !f.Captured.IsZero() || short > unrevealed {
						t.Fatalf("a frame is dated from %s, as captured at %v, and %v after it arrived", f.Basis, f.Captured, short)
					}
				}
			})
		}
	}
	t.Run("a file, which may yet grow", func(t *testing.T) {
		t.Parallel()
		i := inspect(t, source.Source{Name: film(t, small)}, nil, "")
		i.awaitPicture()
		for _, f := range i.frames() {
			if f.Basis != client.Recorded || !f.Captured.IsZero() {
				t.Fatalf("a frame is dated from %s, as captured at %v", f.Basis, f.Captured)
			}
		}
	})
}

func TestOnlyASourceWhoseClockIsKnownIsDatedFromCapture(t *testing.T) {
	pipe, _ := standingPipe(t)
	for want, sources := range map[client.Basis][]source.Source{
		client.Capture:  {{Name: "test"}, {Name: "rtsp://camera.example/main", Synchronised: true}},
		client.Recorded: {{Name: "basis_test.go"}, {Name: "file://basis_test.go"}, {Name: "rtsp://camera.example/main", Synchronised: true, Recorded: true}},
		client.Arrival: {
			{Name: "rtsp://camera.example/main"}, {Name: "rtmp://127.0.0.1/live", Listen: true, Delay: time.Millisecond},
			{Name: "srt://camera.example:9000"}, {Name: "udp://:9000", Open: true}, {Name: "http://camera.example/a.mp4"}, {Name: "/dev/video0"}, pipe,
		},
	} {
		for _, src := range sources {
			if got := prepare(t, src, client.VP8).Source.Basis(); got != want {
				t.Errorf("%s is dated from %s, want %s", src.Name, got, want)
			}
		}
	}
}
