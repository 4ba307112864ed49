package transport

import (
	"sync"

	"github.com/steadycast/steadycast/internal/prefetch"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	batchPackets = 128 // small enough to stay in cache from the copy to the write
	batchBytes   = batchPackets * 1280
	// The limits of one UDP segmentation offload.
	maxTrainPackets = 64
	maxTrainBytes   = 65000
)

// batch is datagrams that the machine has sent and the kernel has not yet had.
// They are copied in once, sealed where they lie, and written from there.
type batch struct {
	decided units.Instant // the machine's now for the first of them
	serial  uint64        // differs between uses
	arena   [batchBytes]byte
	used    int
	packets []packet
	runs    []run

	// For writing.
	datagrams [][]byte
	trains    []train
	headers   headers
}

type packet struct {
	start, end int // in the arena, with room for the trailer
	next       int // in its run; zero for the last
}

// run is the packets of one session that will make one train. They need not
// have been sent one after another.
type run struct {
	to          route
	sealer      sealer
	first, last int
	size        int // of each, but that the last may be shorter
	count       int
	ended       bool // by a shorter packet
}

// Endpoints share batches, so that an idle one holds none.
var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) full() bool {
	return len(b.packets) == batchPackets || b.used+maxDatagram > batchBytes
}

// nearlyFull reports whether another frame might not fit.
func (b *batch) nearlyFull() bool { return len(b.packets) >= batchPackets*3/4 }

func (b *batch) add(p *peer, head, body []byte) {
	start := b.used
	b.used += copy(b.arena[b.used:], head)
	b.used += copy(b.arena[b.used:], body)
	b.used += p.keys.sealer.trailer(b.arena[start:])
	index, size := len(b.packets), b.used-start
	b.packets = append(b.packets, packet{start: start, end: b.used})

	if p.place.serial == b.serial {
		if r := &b.runs[p.place.run]; r.takes(p.route, size) {
			b.packets[r.last].next = index
			r.last, r.count, r.ended = index, r.count+1, size < r.size
			return
		}
	}
	p.place.serial, p.place.run = b.serial, len(b.runs)
	b.runs = append(b.runs, run{to: p.route, sealer: p.keys.sealer, first: index, last: index, size: size, count: 1})
}

func (r *run) takes(to route, size int) bool {
	return !r.ended && size <= r.size && r.count < maxTrainPackets && (r.count+1)*r.size <= maxTrainBytes && to == r.to
}

// write seals the batch and writes it, with one call for each change of link.
func (b *batch) write(expires units.Instant, count *counters) {
	if b.datagrams == nil {
		b.datagrams = make([][]byte, 0, batchPackets) // never grows, since trains point into it
	}
	for i := range b.runs {
		prefetch.Of(b.runs[i].sealer.context)
	}
	for i := range b.runs {
		r := &b.runs[i]
		from := len(b.datagrams)
		for next, left := r.first, r.count; left > 0; next, left = b.packets[next].next, left-1 {
			p := b.packets[next]
			if datagram := b.arena[p.start:p.end]; r.sealer.seal(datagram, &b.headers) == nil {
				b.datagrams = append(b.datagrams, datagram)
			} else {
				count.drop(Unsendable, 1)
			}
		}
		if len(b.datagrams) > from {
			b.trains = append(b.trains, train{r.to.addr, b.datagrams[from:]})
		}
		if i+1 == len(b.runs) || b.runs[i+1].to.link != r.to.link {
			r.to.link.write(b.trains, expires)
			b.trains = b.trains[:0]
		}
	}
}

func (b *batch) recycle() {
	clear(b.runs) // lets go of their sessions
	b.used, b.packets, b.runs, b.datagrams = 0, b.packets[:0], b.runs[:0], b.datagrams[:0]
	batches.Put(b)
}
