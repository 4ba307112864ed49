package drill

import (
	"context"
	"sync"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

// awaitedDrops ends a drill once it has seen each of the drops that it awaits.
type awaitedDrops struct {
	record.Sink
	mu   sync.Mutex
	seen map[record.Drop]bool
	all  int
	stop func()
}

func (a *awaitedDrops) Drop(e record.Drop) {
	a.Sink.Drop(e)
	a.mu.Lock()
	defer a.mu.Unlock()
	e.At, e.To = 0, min(e.To, 0) // whichever relay pulled
	if a.seen[e] = true; len(a.seen) == a.all {
		a.stop()
	}
}

func TestDropsAreRecordedWithTheirOwner(t *testing.T) {
	s := parse(t, `
relays: 2
backbone: {loss: {rate: 5%}}
links: {lossy: {loss: {rate: 5%}}, backward: {reverse: {loss: {rate: 5%}}}}
cameras: [{name: clean, path: [backward], layers: [300kbps]}, {name: lossy, path: [lossy], layers: [300kbps]}]
viewers:
  - {name: clean, path: [backward], watch: {cameras: clean}, join: {at: 0s, over: 0s}}
  - {name: lossy, path: [lossy], watch: {cameras: clean}, join: {at: 0s, over: 0s}}
faults: # so that the video must cross the backbone
  - {at: 0s, do: isolate, relay: 0, from: viewers}
  - {at: 0s, do: isolate, relay: 1, from: cameras}`)
	want := []record.Drop{
		{Viewer: 1, Camera: record.NoCamera, To: record.NoRelay, Random: true},
		{Viewer: record.NoViewer, Camera: 1, To: record.NoRelay, Random: true},
		{Viewer: record.NoViewer, Camera: 0, Random: true},
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	drops := &awaitedDrops{Sink: check.New(s), seen: map[record.Drop]bool{}, all: len(want), stop: stop}
	_, err := Run(ctx, s, drops, Options{Command: asRelay, Progress: t.Output()})
	for _, d := range want {
		if !drops.seen[d] {
			t.Errorf("%+v is not among %+v; the drill ended with %v", d, drops.seen, err)
		}
	}
}
