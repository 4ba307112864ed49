package outbox

import (
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// witness is a link that counts its writes.
type witness struct {
	link.Link
	writes atomic.Int32
}

func (w *witness) Write([]link.Train, units.Instant) { w.writes.Add(1) }

func TestTheLoopWritesWhatNoWorkerComesFor(t *testing.T) {
	var o Outbox
	o.Start(1, true, new(link.Counters))
	defer o.Stop()
	l, s, port := &o.lanes[0], Stream{}, new(witness)
	defer func(bell chan struct{}) { l.bell = bell }(l.bell)
	s.Route.Link, l.bell = port, make(chan struct{})
	o.Add(link.Now(), &s, linktest.Video(1, 100), nil)
	o.Flush()
	if o.Relieve(l.rung.Add(wakeTime)); port.writes.Load() != 0 {
		t.Error("the worker was given no time to come")
	}
	if o.Relieve(l.rung.Add(2 * wakeTime)); port.writes.Load() != 1 {
		t.Error("the video is still waiting")
	}
}

func TestAPanicInWritingABatchIsNotContained(t *testing.T) {
	defer func() { _ = recover() }()
	broken := &batch{serial: 1}
	contain.Guard(func(contain.Panic) {}).Try(1, func() { new(Outbox).write(nil, broken) })
	t.Error("the loop would go on, with the lane locked")
}
