package feed

import (
	"sync"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

// scratch is room for one report's details. Feeds share it, so it stays in the cache.
type scratch struct {
	arrivals []wire.Arrival
	samples  []path.Sample
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// near is what a Feed points to, kept within it. Looking up a page takes longer
// than fetching from it, and these can be looked up before any pointer has come.
type near struct {
	policy bwe.Policy // unused by the lab's baselines
	// Enough for the top layer on a short path.
	ledger [128]path.Sent
	log    [256]send.Packet
}

// A frame of the top layer is about so many packets, and a report tells of so many.
const frameful, reportful = 13, 26

// prefetchForReport fetches what taking a report is about to read.
func (f *Feed) prefetchForReport() {
	prefetch.Pages(f)
	prefetch.Until(f, &f.near.ledger)
	prefetch.Of(&f.link.Camera.Clock)
	for l := range f.link.Camera.Tracks {
		f.link.Camera.Tracks[l].Prefetch()
	}
	unreported := f.link.Ledger.Unreported()
	f.link.Ledger.Prefetch(min(unreported, reportful), 0)
	f.track.repairs.Log.Prefetch(f.track.repairs.Log.Head()-int64(unreported), min(unreported, reportful))
}

// Prefetch fetches what sending a frame will touch. A relay that calls it for
// all of a camera's feeds, before it advances any, has them wait together.
func (f *Feed) Prefetch() {
	prefetch.Until(f, &f.near)
	f.link.Ledger.Prefetch(0, frameful)
	f.track.repairs.Log.Prefetch(f.track.repairs.Log.Head(), frameful)
	f.track.repairs.Log.Prefetch(f.track.repairs.Log.Tail(), frameful)
}
