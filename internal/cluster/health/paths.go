package health

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A path is lossy while it loses lossyShare of its packets, and says nothing with fewer than leastPackets in a second.
	lossyShare, leastPackets = 0.02, 8
	// A path is proven once it has carried provenPackets, and lost under provenShare of all that it has carried.
	provenPackets, provenShare = 100, 0.01
	// The smallest networks that the Internet routes. Addresses within one share their way to a relay.
	prefix4, prefix6 = 24, 48
)

// Counts is what has become of a path's packets since it began.
type Counts struct {
	Packets, Lost int64
	Queued        int64 // they arrived, but had waited in a queue
}

// Plus adds two Counts.
func (c Counts) Plus(d Counts) Counts {
	return Counts{c.Packets + d.Packets, c.Lost + d.Lost, c.Queued + d.Queued}
}

func (c Counts) minus(d Counts) Counts {
	return Counts{c.Packets - d.Packets, c.Lost - d.Lost, c.Queued - d.Queued}
}

func (c Counts) lossy() bool { return c.Lost > 0 && float64(c.Lost) >= lossyShare*float64(c.Packets) }

func (c Counts) queued() bool { return c.Queued > 0 && 2*c.Queued >= c.Packets }

// Trail is one path's Counts at the last two samples. The zero Trail is ready to use.
type Trail struct {
	older, old Counts
	layers     [window]media.Layer // at each sample, the newest first
	// proven says that the path has been clean. One that has always been lossy says nothing against this relay:
	// its client may have been handed over by another, which blamed itself for the same loss.
	proven bool
}

// advance takes the path's Counts, and returns those of the last two periods.
func (t *Trail) advance(total Counts) Counts {
	recent := total.minus(t.older)
	t.older, t.old = t.old, total
	t.proven = t.proven || total.Packets >= provenPackets && float64(total.Lost) < provenShare*float64(total.Packets)
	return recent
}

// Since returns a path's Counts since its last sample. It must be asked before the next is taken.
func (t *Trail) Since(total Counts) Counts { return total.minus(t.old) }

// Choked reports whether a path has lost or delayed any packet since its last sample. It must be asked before the next is taken.
func (t *Trail) Choked(total Counts) bool {
	return total.Lost > t.old.Lost || total.Queued > t.old.Queued
}

// Spoilt takes the Counts of a path to a peer, and reports whether it has lately lost or delayed packets.
func (t *Trail) Spoilt(total Counts) bool {
	recent := t.advance(total)
	return recent.lossy() || recent.queued()
}

// Network is the clients that may share a bad link of their own.
type Network struct {
	site   string
	prefix netip.Prefix
	crowd  string // the camera that they watch
}

// Crowd returns the Network of a camera's viewers who have no address in common, but seem to share a link. See joinCrowd.
func Crowd(camera string) Network { return Network{crowd: camera} }

// NetworkOf returns a client's: its site, if the operator has named one, or else its address's prefix.
func NetworkOf(site string, address netip.Addr) Network {
	if site != "" {
		return Network{site: site}
	}
	address, bits := address.Unmap(), prefix6
	if address.Is4() {
		bits = prefix4
	}
	prefix, _ := address.Prefix(bits) // an invalid address has the zero Prefix
	return Network{prefix: prefix}
}

// Census is one sample of some clients' paths. Each network counts once, however many clients it has.
type Census map[Network]paths

type paths struct {
	Counts
	proven  bool
	lowered bool // some viewer has lost a layer within the window
}

// Add takes one path's Counts, and its layer if it is a viewer's. It must be called at every sample.
func (c Census) Add(n Network, t *Trail, total Counts, layer media.Layer) {
	copy(t.layers[1:], t.layers[:])
	t.layers[0] = layer
	if recent := t.advance(total); recent.Packets >= leastPackets {
		c[n] = paths{c[n].Plus(recent), c[n].proven || t.proven, c[n].lowered || layer < slices.Max(t.layers[:])}
	}
}

// Merge adds the paths of another Census of the same sample.
func (c Census) Merge(other Census) {
	for n, p := range other {
		had := c[n]
		c[n] = paths{had.Plus(p.Counts), had.proven || p.proven, had.lowered || p.lowered}
	}
}

// joinCrowd counts all the Crowds as one network, unless they watch many cameras. Cameras are spread
// over the relays, so a link that the viewers of many share would show on the peers too.
func (c Census) joinCrowd() {
	crowds := slices.DeleteFunc(slices.Collect(maps.Keys(c)), func(n Network) bool { return n.crowd == "" })
	if len(crowds) < 2 || len(crowds) >= leastNetworks {
		return
	}
	for _, n := range crowds[1:] {
		all, p := c[crowds[0]], c[n]
		c[crowds[0]] = paths{all.Plus(p.Counts), all.proven || p.proven, all.lowered || p.lowered}
		delete(c, n)
	}
}

// lowered returns how many networks have a viewer who has lately lost a layer.
func (c Census) lowered() (n int) {
	for _, p := range c {
		if p.lowered {
			n++
		}
	}
	return n
}

// tally counts all networks, and those that have been proven. Queues count only if asked for, since clients' own links have them all the time.
func (c Census) tally(queues bool) (all, proven Tally) {
	for _, p := range c {
		one := Tally{Networks: 1}
		if p.lossy() || queues && p.queued() {
			one.Lossy = 1
		}
		if all = all.plus(one); p.proven {
			proven = proven.plus(one)
		}
	}
	return all, proven
}
