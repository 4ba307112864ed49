package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// starved is a link whose writer waits for a core first. It reports whether its
// write came after the word that there would be none.
type starved struct {
	link.Link
	said     *atomic.Bool
	overtook chan bool
}

func (s starved) Write(_ []link.Train, expires units.Instant) {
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
			relay.peers[viewer].Route.Link = slow
			relay.outbox.Spare(0)
			relay.Send(viewer, video(1, 100), nil)
			relay.outbox.Flush()
			say(relay.Endpoint, viewer, courier)
			slow.said.Store(true)
		})
		if await(t, slow.overtook) {
			t.Errorf("%s overtook video that a worker had yet to write", word)
		}
	}
}
