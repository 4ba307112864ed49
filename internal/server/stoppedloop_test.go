package server_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// stoppable is a loop that can lose its core in Control.
type stoppable struct {
	session.Loop
	stop    atomic.Pointer[func()]
	cameras sync.Map // of which it has admitted a session
}

func (l *stoppable) Admit(now units.Instant, id session.ID, request session.Request) *session.Refusal {
	l.cameras.Store(request.Camera, true)
	return l.Loop.Admit(now, id, request)
}

func (l *stoppable) Control(now units.Instant, f func(units.Instant)) {
	if f == nil { // so it is the relay's own work, such as reviews
		if stop := l.stop.Swap(nil); stop != nil {
			(*stop)()
		}
	}
	l.Loop.Control(now, f)
}

func TestALoopThatStopsInSharedWorkFreezesOnlyItsOwnViewers(t *testing.T) {
	const fill, frames = 12, 15 // a camera fills a loop, and its viewer joins it there; half a second
	for _, stopped := range []int{0, 2} {
		t.Run(fmt.Sprint("loop ", stopped+1), func(t *testing.T) {
			f, names := newFirm(t), oneOnEach(3)
			var loops []*stoppable
			tap := func(shell session.Shell, build func(session.Shell) session.Server) session.Server {
				loops = append(loops, &stoppable{Loop: build(shell).(session.Loop)})
				return loops[len(loops)-1]
			}
			r := f.start(server.Config{Loops: len(names), Lab: server.Lab{Fill: fill, Tap: tap}})
			var viewers []*viewer
			for _, name := range names {
				f.publish(r, name, footage.Pipeline())
				viewers = append(viewers, f.watch(r, name, client.WatchConfig{}))
				viewers[len(viewers)-1].awaitVideo()
			}

			var standing atomic.Bool
			resumed := make(chan struct{})
			resume := sync.OnceFunc(func() { close(resumed) })
			defer resume()
			loops[stopped].stop.Store(new(func() {
				standing.Store(true)
				<-resumed
			}))
			eventually(t, "the loop stands still", standing.Load)
			others := 0
			for i, v := range viewers {
				if _, own := loops[stopped].cameras.Load(names[i]); !own {
					had := len(v.got())
					eventually(t, "the viewer of "+names[i]+" gets more frames", func() bool { return len(v.got()) >= had+frames })
					others++
				}
			}
			if others == 0 {
				t.Error("no viewer was on another loop")
			}
			resume()
			viewers[stopped].awaitVideo()
		})
	}
}
