package transport

import (
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

const loops = 3

func startLoops(t *testing.T) *probe {
	return start(t, Config{Listen: "127.0.0.1:0", Crowded: true, TCP: true, Loops: loops, Workers: 2})
}

// next has the next session go to a loop.
func (p *probe) next(loop int) *probe {
	p.place.Store(int32(loop))
	return p
}

// carries is works, from a session's own loop.
func (s pair) carries(t *testing.T, sequence uint16) {
	t.Helper()
	own := &probe{Endpoint: s.relay.crew.carrier(s.atRelay.id), t: t, received: s.relay.received}
	pair{own, s.viewer, s.atRelay, s.atViewer}.works(t, sequence)
}

func TestEachLoopCarriesItsSessionsOnTheOnePort(t *testing.T) {
	t.Parallel()
	relay := startLoops(t)
	for loop := range loops {
		if got := len(relay.crew.atWork()); got != max(loop, 1) {
			t.Errorf("%d loops are at work before loop %d has a session", got, loop)
		}
		for _, way := range []Config{{}, newNAT(t, func(bool, []byte) bool { return false }).config()} {
			s := connect(t, relay.next(loop), way)
			if s.carries(t, 1); relay.crew.carrier(s.atRelay.id).index != loop {
				t.Errorf("session %d is not on loop %d", s.atRelay.id, loop)
			}
			relay.do(func(units.Instant) { relay.Close(s.atRelay.id) })
			await(t, s.viewer.closed)
		}
	}
	eventually(t, "no route is left", func() bool {
		relay.crew.port.mu.Lock()
		defer relay.crew.port.mu.Unlock()
		return len(relay.crew.port.routes) == 0
	})
}

func TestAViewerOnAnyLoopIsFollowedByItsReportsAlone(t *testing.T) {
	for name, join := range map[string]func(*testing.T, *probe, Config) pair{
		"a page": connectPage, "a Go client": func(t *testing.T, relay *probe, c Config) pair { return connect(t, relay, c) },
	} {
		t.Run(name, func(t *testing.T) {
			relay := startLoops(t)
			join(t, relay.next(1), Config{}).carries(t, 1) // a neighbour with the same SSRC and index
			var moved atomic.Bool
			socket := newNAT(t, func(outward bool, data []byte) bool { return !(moved.Load() && outward && data[0] == 0) })
			s := join(t, relay.next(2), socket.config())
			s.carries(t, 1)
			moved.Store(true)
			to := socket.rebind()
			s.viewer.send(s.atViewer.id, receiverReport())
			if got := await(t, relay.received); got.id != s.atRelay.id {
				t.Errorf("the report went to session %d, want %d", got.id, s.atRelay.id)
			}
			if got := await(t, relay.moved); got != to {
				t.Errorf("it moved to %v, want %v", got, to)
			}
			s.carries(t, 2)
		})
	}
}

func TestASessionTakesOverAnAddressFromAnotherLoop(t *testing.T) {
	relay := startLoops(t)
	var crashed atomic.Bool
	old := connect(t, relay.next(1), newNAT(t, func(bool, []byte) bool { return !crashed.Load() }).config())
	crashed.Store(true)
	old.viewer.stop()
	again := Config{socket: func() (net.PacketConn, error) { return net.ListenPacket("udp", old.atRelay.Remote.String()) }}
	connect(t, relay.next(2), again).carries(t, 1)
	if why := await(t, relay.closed); !strings.Contains(why.Detail, "at its address") {
		t.Errorf("the old session ended with %+v", why)
	}
}

func TestAReleaseOnOneLoopOvertakesNoVideoOfAnother(t *testing.T) {
	relay := startLoops(t)
	viewer, courier := connect(t, relay.next(1), Config{}).atRelay.id, connect(t, relay.next(0), Config{})
	slow, e := starved{relay.port, new(atomic.Bool), make(chan bool, 1)}, relay.Loops()[1]
	e.Post(func(units.Instant) {
		e.peers[viewer].Route.Link = slow
		e.outbox.Spare(0)
		e.Send(viewer, video(1, 100), nil)
		e.now = e.now.Add(patience) // so that no stall of the test's machine makes the release stale
		e.Send(courier.atRelay.id, control.AppendJSON(nil, control.KindRelease, control.Release{}), nil)
		slow.said.Store(true)
	})
	if await(t, courier.viewer.received); await(t, slow.overtook) {
		t.Error("it overtook video that a worker had yet to write")
	}
}

func TestALoopThatIsStuckHoldsUpControlAndNoOthersVideo(t *testing.T) {
	relay := startLoops(t)
	others := []pair{connect(t, relay.next(0), Config{}), connect(t, relay.next(2), Config{})}
	stuck, release, controlled := make(chan bool), make(chan bool), make(chan bool, 1)
	relay.Loops()[1].Hand(func(units.Instant) {
		relay.crew.port.readers[0].mu.Lock() // as if it were reading for all, too
		defer relay.crew.port.readers[0].mu.Unlock()
		stuck <- true
		<-release
	})
	await(t, stuck)
	free := sync.OnceFunc(func() { close(release) })
	defer free()
	relay.Post(func(units.Instant) { controlled <- true })
	relay.barrier()
	for _, other := range others {
		other.viewer.send(other.atViewer.id, receiverReport())
		if await(t, relay.received); len(controlled) > 0 {
			t.Error("Control ran while a loop was in a call")
		}
	}
	free()
	await(t, controlled)
}

func TestTheSieveKnowsEveryLoopsSessionsButThoseThatFlood(t *testing.T) {
	relay := startLoops(t)
	quiet, loud := connect(t, relay.next(1), Config{}).atRelay, connect(t, relay.next(2), Config{}).atRelay
	e, known := relay.Loops()[2], make(chan []session.AddrPort, 1)
	e.Post(func(now units.Instant) {
		for range 100_000 {
			e.receive(link.Route{Link: e.port, Addr: loud.Remote}, []byte("garbage garbage"), now)
		}
		relay.Post(func(units.Instant) { known <- relay.quietAddresses(now) })
	})
	if got := await(t, known); !slices.Equal(got, []session.AddrPort{quiet.Remote}) || relay.crew.port.junk.Load() == 0 {
		t.Errorf("the sieve passes %v, after %d of junk", got, relay.crew.port.junk.Load())
	}
}

func TestAStrangerIsCountedOnceHoweverManyLoopsLook(t *testing.T) {
	relay := startLoops(t)
	s := connect(t, relay.next(2), Config{})
	strangers := func() (n uint64) {
		s.carries(t, uint16(relay.Stats().PacketsIn))
		for range 2 {
			for _, e := range relay.Loops() {
				e.barrier()
			}
		}
		for _, e := range relay.Loops() {
			n += e.Stats().Dropped[Stranger]
		}
		return n
	}
	before := strangers()
	loopback(t).WriteTo(video(1, 100), net.UDPAddrFromAddrPort(relay.Addr()))
	if got := strangers() - before; got != 1 {
		t.Errorf("it was counted %d times", got)
	}
}

func TestTwoLoopsThatAreStuckReadingThePortHoldUpNoThird(t *testing.T) {
	relay := startLoops(t)
	third := connect(t, relay.next(2), Config{})
	for i := range 2 {
		r := relay.crew.port.readers[i]
		r.mu.Lock()
		defer r.mu.Unlock()
	}
	third.viewer.send(third.atViewer.id, receiverReport())
	await(t, relay.received)
}
