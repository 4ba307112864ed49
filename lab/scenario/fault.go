package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Action is what a fault does.
type Action string

// The actions.
const (
	Kill         Action = "kill"          // the process dies, and restarts empty after For, if set
	Pause        Action = "pause"         // the process is frozen for For
	Isolate      Action = "isolate"       // packets are lost between the relay and From
	Stall        Action = "stall"         // frozen for the first Each of every Every
	SlowFeedback Action = "slow_feedback" // viewers' reports wait for Lag
	Degrade      Action = "degrade"       // the relay works on, with Loss, an Egress limit or less CPU
	Drain        Action = "drain"         // a planned shutdown, and a restart after For, if set
	ControlDown  Action = "control_down"  // the bus is gone, for all relays or for those chosen
	Split        Action = "split"         // nothing passes between Zone and the rest: of the cluster's, or with From All, of anyone's
)

// Peers is whom an isolated relay is cut off from.
type Peers string

// The sets of peers.
const (
	All     Peers = "all"
	Viewers Peers = "viewers"
	Cameras Peers = "cameras"
	Cluster Peers = "cluster" // the other relays and the bus
)

// Direction is which packets an isolated relay loses.
type Direction string

// The directions, as the relay sees them.
const (
	Both     Direction = "both"
	Inbound  Direction = "inbound"
	Outbound Direction = "outbound"
)

// Rule is how a fault picks its relay.
type Rule string

// The rules.
const (
	Numbered Rule = "number"  // relay number Target.Index
	Busiest  Rule = "busiest" // the one with the most viewers
	Random   Rule = "random"
	OfCamera Rule = "camera" // the one to which Scenario.Cameras[Target.Index] publishes
	InZone   Rule = "zone"   // all of Fault.Zone
)

// Target says which relays a fault hits. That depends on the state of the
// system, so it is settled only when the fault strikes: see [Fault.Victims].
type Target struct {
	Rule  Rule   `json:"rule"`
	Index int    `json:"index,omitempty"`
	Count int    `json:"count"`
	Seed  uint64 `json:"seed"`
}

// Fault is one thing that goes wrong.
type Fault struct {
	At        time.Duration `json:"at"`
	Do        Action        `json:"do"`
	Relay     Target        `json:"relay,omitzero"` // zero for Split, and for a ControlDown of all
	Zone      Place         `json:"zone,omitempty"`
	For       time.Duration `json:"for,omitempty"` // zero: to the end of the run
	From      Peers         `json:"from,omitempty"`
	Direction Direction     `json:"direction,omitempty"`
	Each      time.Duration `json:"each,omitempty"`
	Every     time.Duration `json:"every,omitempty"`
	Lag       time.Duration `json:"lag,omitempty"`
	// Loss is the share of packets that Degrade loses, and CPU the share of its core that it leaves the relay, unless zero.
	Loss float64 `json:"loss,omitempty"`
	CPU  float64 `json:"cpu,omitempty"`
	// Egress, unless zero, is the rate to which Degrade holds the relay. Packets wait for up to Queue, and are then dropped.
	Egress units.Bitrate `json:"egress,omitempty"`
	Queue  time.Duration `json:"queue,omitempty"`
}

// RelayState is what choosing a fault's victims needs to know of a relay.
type RelayState struct {
	Live    bool
	Zone    Place
	Viewers int
	Source  bool // the target's camera publishes to it
}

// Victims returns the distinct live relays that the fault hits. When its rule
// names fewer than its count, the rest are drawn at random.
func (f *Fault) Victims(relays []RelayState) []int {
	if f.Relay.Rule == InZone {
		var all []int
		for i, r := range relays {
			if r.Live && r.Zone.Within(f.Zone) {
				all = append(all, i)
			}
		}
		return all
	}
	rank := func(i int) int {
		switch t := f.Relay; {
		case t.Rule == Busiest:
			return relays[i].Viewers
		case t.Rule == Numbered && i == t.Index, t.Rule == OfCamera && relays[i].Source:
			return 1
		}
		return 0
	}
	order := rand.New(rand.NewPCG(f.Relay.Seed, 0)).Perm(len(relays))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(rank(b), rank(a)) })
	if f.Relay.Rule == Numbered && f.Relay.Count == 1 {
		order = order[:1] // nobody stands in for a relay that was named and is dead
	}
	order = slices.DeleteFunc(order, func(i int) bool { return !relays[i].Live })
	return order[:min(f.Relay.Count, len(order))]
}

// Cuts reports whether an Isolate fault loses the packets that pass between
// its relay and peers in a direction, Inbound or Outbound.
func (f *Fault) Cuts(peers Peers, direction Direction) bool {
	return f.Do == Isolate && f.Concerns(peers, direction)
}

// Concerns reports whether From and Direction take in the packets that pass between the relay and peers in a direction.
func (f *Fault) Concerns(peers Peers, direction Direction) bool {
	return (f.From == All || f.From == peers) && (f.Direction == Both || f.Direction == direction)
}

func (r *resolver) fault(n node) Fault {
	f := Fault{
		At:  n.need("at", "60s").duration(span, 0),
		Do:  choice(n.need("do", "kill"), "", Kill, Pause, Isolate, Stall, SlowFeedback, Degrade, Drain, ControlDown, Split),
		For: n.get("for").duration(period, 0),
	}
	keys := []string{"at", "do", "for", "relay", "count", "zone"}
	switch f.Do {
	case ControlDown:
		if !slices.ContainsFunc(keys[3:], func(key string) bool { return n.get(key).present() }) {
			n.keys(keys...)
			return f
		}
	case Split:
		n.keys("at", "do", "for", "zone", "from")
		f.Zone, f.From = r.place(n.need("zone", "eu")), choice(n.get("from"), All, All, Cluster)
		return f
	case Degrade:
		keys = append(keys, "loss", "egress", "queue", "cpu")
		f.Loss, f.CPU = share.read(n.get("loss"), 0), share.read(n.get("cpu"), 0)
		f.Egress, f.Queue = units.Bitrate(rate.read(n.get("egress"), 0)), n.get("queue").duration(span, 0)
		n.require(f.Loss > 0 || f.CPU > 0 || f.Egress > 0, "degrades nothing; give it a loss, an egress or a cpu above zero")
		n.get("cpu").require(f.CPU == 0 || r.Scenario.RelayCPU > 0, "needs relay_cpu, or the relay's work costs nothing")
		fallthrough
	case Isolate:
		keys = append(keys, "from", "direction")
		f.From = choice(n.get("from"), All, All, Viewers, Cameras, Cluster)
		f.Direction = choice(n.get("direction"), Both, Both, Inbound, Outbound)
	case Stall:
		keys = append(keys, "each", "every")
		f.Each, f.Every = n.need("each", "150ms").duration(period, 0), n.need("every", "1s").duration(period, 0)
		n.get("each").require(f.Each < f.Every, "must be less than every, which is %v; a relay that never runs is a pause", f.Every)
	case SlowFeedback:
		keys = append(keys, "lag")
		f.Lag = n.need("lag", "300ms").duration(period, 0)
	}
	n.keys(keys...)
	if zone := n.get("zone"); zone.present() {
		zone.require(!n.get("relay").present() && !n.get("count").present(), "hits all of its relays; leave out relay and count")
		f.Zone, f.Relay = r.place(zone), Target{Rule: InZone}
		zone.require(slices.ContainsFunc(r.Scenario.Zones, func(z Zone) bool { return z.Name.Within(f.Zone) && z.Relays > 0 && z.From <= f.At }),
			"%s has no relays at %v", f.Zone, f.At)
		return f
	}
	f.Relay = r.target(n.need("relay", "busiest"))
	f.Relay.Count = n.get("count").integer(1, r.Scenario.Relays, 1)
	f.Relay.Seed = r.dice.of("fault").of(f.At.String()).of(string(f.Do)).seed
	for _, earlier := range r.Scenario.Faults {
		if earlier.Relay.Seed == f.Relay.Seed { // the same fault at the same time need not hit the same relay
			f.Relay.Seed++
		}
	}
	return f
}

func (r *resolver) target(n node) Target {
	text := n.word("")
	if rule := Rule(text); rule == Busiest || rule == Random {
		return Target{Rule: rule}
	}
	if name, ok := strings.CutPrefix(text, "camera:"); ok {
		index := slices.IndexFunc(r.Scenario.Cameras, func(c Camera) bool { return c.Name == name })
		n.require(index >= 0, "there is no camera %q; write its group and a number from 0, as in camera:cam-0", name)
		return Target{Rule: OfCamera, Index: index}
	}
	index, err := strconv.Atoi(text)
	n.require(err == nil && index >= 0 && index < r.Scenario.Relays,
		"%q is no relay; write a number from 0 to %d, busiest, random or camera:NAME", text, r.Scenario.Relays-1)
	return Target{Rule: Numbered, Index: index}
}
