package sim

import (
	"sync"

	"github.com/steadycast/steadycast/internal/base/prefetch"
)

const (
	// Packets come in two sizes, so that reports do not crowd the cache.
	smallPacket, largePacket = 128, 1280
	// bundle is how many packets pass between a shelf and its depot at a time.
	bundle = 256
	// readied is how many packets before its use one is sent for.
	readied = 3
)

// stock is one worker's unused packets.
type stock struct {
	small, large shelf
	_            [128]byte // keeps workers off each other's cache lines
}

// shelf is a stack of packets of one size. Unlike a sync.Pool, it can tell which will be used next.
type shelf struct {
	packets []*packet
	depot   *depot
}

// depot evens out the shelves, since one worker may send more than it receives.
type depot struct {
	room    int
	mu      sync.Mutex
	packets []*packet
}

func newStocks(workers int) []stock {
	stocks, small, large := make([]stock, workers), &depot{room: smallPacket}, &depot{room: largePacket}
	for i := range stocks {
		stocks[i].small.depot, stocks[i].large.depot = small, large
	}
	return stocks
}

func (s *stock) shelfFor(size int) *shelf {
	if size <= smallPacket {
		return &s.small
	}
	return &s.large
}

// packet returns one whose datagram is head followed by body.
func (s *stock) packet(head, body []byte) *packet {
	p := s.shelfFor(len(head) + len(body)).take()
	*p = packet{datagram: append(append(p.datagram[:0], head...), body...)}
	return p
}

func (s *stock) clone(p *packet) *packet {
	twin := s.packet(p.datagram, nil)
	datagram := twin.datagram
	*twin = *p
	twin.datagram = datagram
	return twin
}

func (s *stock) release(p *packet) {
	shelf := s.shelfFor(cap(p.datagram))
	if shelf.packets = append(shelf.packets, p); len(shelf.packets) > 8*bundle {
		shelf.depot.mu.Lock()
		defer shelf.depot.mu.Unlock()
		move(&shelf.packets, &shelf.depot.packets)
	}
}

func (s *shelf) take() *packet {
	if len(s.packets) <= readied {
		s.refill()
	}
	last := len(s.packets) - 1
	p := s.packets[last]
	prefetch.ToWrite(s.packets[last-readied], s.depot.room)
	s.packets = s.packets[:last]
	return p
}

func (s *shelf) refill() {
	d := s.depot
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.packets) < bundle {
		d.packets = append(d.packets, d.make())
	}
	move(&d.packets, &s.packets)
}

func move(from, to *[]*packet) {
	rest := len(*from) - bundle
	*from, *to = (*from)[:rest], append(*to, (*from)[rest:]...)
}

// make returns a packet that lies right before its bytes, so that both can be fetched without reading either.
func (d *depot) make() *packet {
	if d.room == smallPacket {
		both := new(struct {
			packet
			room [smallPacket]byte
		})
		both.datagram = both.room[:0]
		return &both.packet
	}
	both := new(struct {
		packet
		room [largePacket]byte
	})
	both.datagram = both.room[:0]
	return &both.packet
}
