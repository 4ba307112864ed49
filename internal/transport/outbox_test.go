package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// starved is a link whose writer waits for a core first. It reports whether its
// write came after the word that there would be none.
type starved struct {
	link
	said     *atomic.Bool
	overtook chan bool
}

func (s starved) write(_ []train, expires units.Instant) {
	time.Sleep(session.StaleAfter / 3)
	report(s.overtook, s.said.Load() && Now() <= expires)
}

func TestNoVideoFollowsTheWordThatItHasStopped(t *testing.T) {
	release := control.AppendJSON(nil, control.KindRelease, control.Release{})
	for word, say := range map[string]func(e *Endpoint, viewer, courier session.ID){
		"a goodbye": func(e *Endpoint, viewer, _ session.ID) { e.Close(viewer) },
		"a release": func(e *Endpoint, _, courier session.ID) { e.Send(courier, release, nil) },
	} {
		relay := start(t, Config{Listen: "127.0.0.1:0", Crowded: true, Workers: 2})
		viewer, courier := connect(t, relay, Config{}).atRelay.id, connect(t, relay, Config{}).atRelay.id
		slow := starved{relay.port, new(atomic.Bool), make(chan bool, 1)}
		relay.do(func(units.Instant) {
			relay.peers[viewer].route.link, relay.outbox.spare = slow, 0
			relay.Send(viewer, video(1, 100), nil)
			relay.outbox.flush()
			say(relay.Endpoint, viewer, courier)
			slow.said.Store(true)
		})
		if await(t, slow.overtook) {
			t.Errorf("%s overtook video that a worker had yet to write", word)
		}
	}
}

// witness is a link that tells of each write.
type witness struct {
	link
	wrote chan bool
}

func (w witness) write([]train, units.Instant) { report(w.wrote, true) }

func TestTheLoopWritesWhatNoWorkerComesFor(t *testing.T) {
	s := connect(t, start(t, Config{Listen: "127.0.0.1:0", Crowded: true, Workers: 1}), Config{})
	port := witness{s.relay.port, make(chan bool, 1)}
	s.relay.do(func(now units.Instant) {
		o, l := &s.relay.outbox, &s.relay.outbox.lanes[0]
		defer func(bell chan struct{}) { l.bell = bell }(l.bell)
		s.relay.peers[s.atRelay.id].route.link, o.spare, l.bell = port, 0, make(chan struct{})
		s.relay.Send(s.atRelay.id, video(1, 100), nil)
		o.flush()
		if o.relieve(l.rung.Add(wakeTime)); len(port.wrote) != 0 {
			t.Error("the worker was given no time to come")
		}
		if o.relieve(l.rung.Add(2 * wakeTime)); len(port.wrote) != 1 {
			t.Error("the video is still waiting")
		}
	})
}
