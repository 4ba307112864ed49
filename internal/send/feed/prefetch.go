package feed

import (
	"sync"
	"unsafe"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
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
	fetched bool       // for the datagram that is about to come
	policy  bwe.Policy // unused by the lab's baselines
	// Enough for the top layer on a short path.
	ledger [128]path.Sent
	log    [256]sentPacket
}

// A frame of the top layer is about so many packets, and a report tells of so many.
const frameful, reportful = 13, 26

// A relay that takes one of these steps for many feeds, before the next for any, has them wait together.

// Prefetch fetches the part of the feed that sending reads.
func (f *Feed) Prefetch() { prefetch.First(f, unsafe.Offsetof(f.near)) }

// PrefetchState fetches that, and the part that decides.
func (f *Feed) PrefetchState() {
	prefetch.Pages(f)
	prefetch.First(f, unsafe.Offsetof(f.near)+unsafe.Offsetof(f.near.ledger))
}

// PrefetchForFrame follows Prefetch, and fetches the rest of what sending a frame will touch.
func (f *Feed) PrefetchForFrame() {
	packets := frameful >> (media.MaxLayers - 1 - f.stream.layer)
	prefetch.Slice(f.Terms.Streams)
	prefetch.Slice(f.head[:min(cap(f.head), 1)])
	f.ledger.Prefetch(1, packets)
	f.repairs.log.Prefetch(f.repairs.log.Head(), packets)
	f.repairs.log.Prefetch(f.repairs.log.Tail(), packets)
}

// PrefetchForReport follows PrefetchState, and fetches the rest of what taking a report will read.
func (f *Feed) PrefetchForReport() {
	f.near.fetched = true
	prefetch.First(f.Camera, unsafe.Offsetof(f.Camera.Tracks))
	unreported := f.ledger.Unreported()
	f.ledger.Prefetch(min(unreported, reportful), 0)
	f.repairs.log.Prefetch(f.repairs.log.Head()-int64(unreported), min(unreported, reportful))
	for l := range f.Camera.Tracks {
		f.Camera.Tracks[l].Prefetch()
	}
}

// prefetchForReport takes both steps, unless the relay has.
func (f *Feed) prefetchForReport() {
	if !f.near.fetched {
		f.PrefetchState()
		f.PrefetchForReport()
	}
	f.near.fetched = false
}
