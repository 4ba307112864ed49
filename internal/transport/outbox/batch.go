package outbox

import (
	"sync"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

const (
	batchPackets = link.MaxWrite
	batchBytes   = batchPackets * 1280
	// The limits of one UDP segmentation offload.
	maxTrainPackets = 64
	maxTrainBytes   = 65000
)

// batch is datagrams that the machine has sent and the kernel has not yet had.
// Each is copied once, to where it is sealed and from where it is written.
type batch struct {
	decided   units.Instant // the machine's now for the first of them
	serial    uint64        // differs between uses
	datagrams [][]byte
	runs      []run
	trains    []link.Train // scratch
	size      int          // of bytes
	bytes     [batchBytes]byte
}

// run is consecutive datagrams of one session, which will make one train.
type run struct {
	to           link.Route
	departures   *departures   // nil if the machine sent none of them
	decided      units.Instant // of the last that it did
	first, count int
}

// Endpoints share batches, so that an idle one holds none.
var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) full() bool {
	return len(b.datagrams) == batchPackets || b.size+link.MaxDatagram > batchBytes
}

// room returns where the next datagram is to be put.
func (b *batch) room() []byte { return b.bytes[b.size:b.size] }

// add takes the datagram that is in its room, and returns the run that it is in.
// One that keeps no order may go before a shorter one, and so share its train.
func (b *batch) add(to link.Route, datagram []byte, ordered bool) *run {
	n := len(b.datagrams)
	b.datagrams, b.size = append(b.datagrams, datagram), b.size+len(datagram)
	if n > 0 && b.runs[len(b.runs)-1].to == to {
		r := &b.runs[len(b.runs)-1]
		if !ordered && r.count == 1 && len(datagram) > len(b.datagrams[r.first]) {
			b.datagrams[r.first], b.datagrams[n] = datagram, b.datagrams[r.first]
		}
		if isTrain(b.datagrams[r.first:]) {
			r.count++
			return r
		}
	}
	b.runs = append(b.runs, run{to: to, first: n, count: 1})
	return &b.runs[len(b.runs)-1]
}

// isTrain reports whether datagrams make a link.Train, given that all but the last do.
func isTrain(datagrams [][]byte) bool {
	n, size := len(datagrams), len(datagrams[0])
	return len(datagrams[n-2]) == size && len(datagrams[n-1]) <= size && n <= maxTrainPackets && n*size <= maxTrainBytes
}

// write writes the batch, with one call for each change of link.
func (b *batch) write(expires units.Instant) {
	leaving := link.Now()
	for i := range b.runs {
		r := &b.runs[i]
		if r.departures != nil {
			r.departures.add(r.decided, leaving)
		}
		b.trains = append(b.trains, link.Train{To: r.to.Addr, Datagrams: b.datagrams[r.first:][:r.count]})
		if last := i+1 == len(b.runs); last || b.runs[i+1].to.Link != r.to.Link {
			r.to.Link.Write(b.trains, expires)
			if b.trains = b.trains[:0]; !last {
				leaving = link.Now()
			}
		}
	}
}

func (b *batch) recycle() {
	clear(b.runs) // lets go of their sessions
	b.size, b.datagrams, b.runs = 0, b.datagrams[:0], b.runs[:0]
	batches.Put(b)
}
