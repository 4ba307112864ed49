package feed

import (
	"sync"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/prefetch"
	"github.com/steadycast/steadycast/internal/wire"
)

// scratch is room for one report's details. Feeds share it, so it stays in the cache.
type scratch struct {
	arrivals []wire.Arrival
	samples  []path.Sample
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// A frame of the top layer is about so many packets, and a report tells of so many.
const frameful, reportful = 13, 26

// prefetchForReport fetches what taking a report is about to read.
func (f *Feed) prefetchForReport() {
	prefetch.Until(f, &f.shipped)
	f.shipped.Prefetch()
	prefetch.Of(&f.Camera.Clock)
	for l := range f.Camera.Tracks {
		f.Camera.Tracks[l].Prefetch()
	}
	unreported := f.ledger.Unreported()
	f.ledger.Prefetch(min(unreported, reportful), 0)
	f.repairs.log.Prefetch(f.repairs.log.Head()-int64(unreported), min(unreported, reportful))
}

// Prefetch fetches what sending a frame will touch. A relay that calls it for
// all of a camera's feeds, before it advances any, has them wait together.
func (f *Feed) Prefetch() {
	prefetch.Until(f, &f.shipped)
	f.ledger.Prefetch(0, frameful)
	f.repairs.log.Prefetch(f.repairs.log.Head(), frameful)
	f.repairs.log.Prefetch(f.repairs.log.Tail(), frameful)
}
