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
				pixels := decode(t, frames)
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
	// The old sender's last pictures are read in one burst with the jump, so nothing says how long they waited for us.
	t.Run("a backlog that forms during our stall", func(t *testing.T) {
		for _, queue := range []time.Duration{hidden, 0} {
			s := stutter{flown: 10 * time.Second, from: -hidden, until: 2 * time.Second, queue: queue, formed: hidden}
			s.fromArrival = source.Source{Name: "udp://:1234"}.Basis() == client.Arrival
			if fresh, understated := s.play(); understated > 0 || queue == 0 && fresh < 145 {
				t.Errorf("behind %v, %d pictures were shown in the end, and %d passed for younger than they were", queue, fresh, understated)
			}
		}
	})
	// The camera takes 30 pictures a second or 15, and its link carries just 15.
	t.Run("a link that carries just a usual rate", func(t *testing.T) {
		agent := countedSource(source.Source{Name: "http://camera.example"}, 15)
		for n := range time.Duration(1000) {
			p := picture{arrived: takeOff.Add(2 * n * frameTime)}
			agent.source.counter.restamp(&p)
			if dated := agent.date(&p); agent.Source.Basis() != client.Arrival || p.captured.After(p.arrived) || n > 30 && !dated {
				t.Fatalf("picture %d is dated from %s: %v, as %v old", n, agent.Source.Basis(), dated, p.arrived.Sub(p.captured))
			}
		}
	})
}
