// Package link puts netem's links between real sockets, without root.
//
// It works as a proxy. A [Gateway] carries a client's HTTP across a [Path], and
// swaps the candidates in each SDP answer for a tunnel, which carries the
// session's UDP across the same path. A [Front] offers that to any program.
package link

import (
	"container/heap"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport"
)

// tick is the grain of wake-ups. Packets due within one are sent together.
const tick = 200 * time.Microsecond

// Network keeps time for any number of links.
type Network struct {
	ctx     context.Context // ends at Close, and with it every socket
	stop    context.CancelFunc
	running sync.WaitGroup
	loops   []*loop
	paths   atomic.Uint32
	flows   atomic.Uint32
	timing  [len(Timing{})]atomic.Int64

	stalling sync.Mutex
	stalls   []Stall
}

// NewNetwork starts a network, which Close ends.
func NewNetwork() (*Network, error) {
	n := &Network{}
	n.ctx, n.stop = context.WithCancel(context.Background())
	for range runtime.GOMAXPROCS(0) {
		alarm, err := newAlarm()
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("making the link's timer: %w", err)
		}
		l := &loop{alarm: alarm, armed: units.Never}
		n.loops = append(n.loops, l)
		n.running.Go(l.run)
	}
	return n, nil
}

// Close drops what is in flight, and closes every socket made on the network.
func (n *Network) Close() {
	n.stop()
	for _, l := range n.loops {
		l.alarm.close()
	}
	n.running.Wait()
}

// Timing counts delivered packets by how long after their time they were
// written: index i is for i whole milliseconds, and the last for all beyond.
type Timing [101]int64

// Timing returns the counts so far.
func (n *Network) Timing() (t Timing) {
	for i := range t {
		t[i] = n.timing[i].Load()
	}
	return t
}

// Stall is a time in which the machine held packets up for longer than Timing can tell.
type Stall struct{ From, To units.Instant }

// note counts a packet by how late it was written.
func (n *Network) note(due, written units.Instant) {
	late := max(0, int(written.Sub(due)/time.Millisecond))
	if n.timing[min(late, len(n.timing)-1)].Add(1); late < len(n.timing)-1 {
		return
	}
	n.stalling.Lock()
	defer n.stalling.Unlock()
	if last := len(n.stalls) - 1; last >= 0 && due <= n.stalls[last].To {
		n.stalls[last] = Stall{min(due, n.stalls[last].From), max(written, n.stalls[last].To)}
	} else {
		n.stalls = append(n.stalls, Stall{due, written})
	}
}

// Stalls returns those so far.
func (n *Network) Stalls() []Stall {
	n.stalling.Lock()
	defer n.stalling.Unlock()
	return slices.Clone(n.stalls)
}

// Within returns a lateness that the given share of packets stayed under.
func (t *Timing) Within(share float64) time.Duration {
	var all, seen int64
	for _, count := range t {
		all += count
	}
	for i, count := range t {
		if seen += count; float64(seen) >= share*float64(all) {
			return time.Duration(i+1) * time.Millisecond
		}
	}
	return 0
}

// An event is told the time for which it was set, not the time that it runs, so
// one late wake-up is not passed on to the next link.
type event interface{ happen(at units.Instant) }

// loop runs events in order of time.
type loop struct {
	alarm *alarm

	mu     sync.Mutex
	agenda agenda
	serial uint64
	armed  units.Instant // zero while running
}

func (l *loop) at(t units.Instant, e event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serial++
	l.agenda = append(l.agenda, entry{t, l.serial, e})
	heap.Fix(&l.agenda, len(l.agenda)-1)
	l.arm(t)
}

func (l *loop) arm(t units.Instant) {
	if t += units.Instant(tick) - t%units.Instant(tick); t < l.armed {
		l.armed = t
		l.alarm.set(max(1, t.Sub(transport.Now())))
	}
}

func (l *loop) run() {
	for l.alarm.wait() {
		for e, ok := l.next(); ok; e, ok = l.next() {
			e.happen(e.at)
		}
	}
}

// next takes an event that is due, or else sets the alarm for the first.
func (l *loop) next() (entry, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.armed = units.Never
	if len(l.agenda) == 0 {
		return entry{}, false
	}
	first := l.agenda[0]
	if first.at > transport.Now() {
		l.arm(first.at)
		return entry{}, false
	}
	l.armed = 0
	heap.Pop(&l.agenda)
	return first, true
}

type entry struct {
	at     units.Instant
	serial uint64 // keeps a batch in order
	event
}

type agenda []entry

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}

// Push and Pop pass no entry, since an interface value would be allocated.
func (a *agenda) Push(any) {}
func (a *agenda) Pop() any {
	last := len(*a) - 1
	(*a)[last] = entry{}
	*a = (*a)[:last]
	return nil
}
