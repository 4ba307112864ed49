package sim

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// observeEvery is how often a relay's view of its viewers is noted.
const observeEvery = 250 * time.Millisecond

// wallZero is the time of day when a run starts.
var wallZero = time.Unix(1_799_512_000, 0)

// relay is a relay's host, and the process on it.
type relay struct {
	*host
	busSide    int           // of a split of the bus alone
	busServer  *host         // from which its messages set out
	busOutages int           // of its own
	process    *relays.Relay // nil while it is dead
	revoked    *revocation.Marks
	edgeName   string
	starts     uint64
	draining   bool
	wallError  time.Duration // what NTP leaves
}

func (m *sim) addRelay(i int) {
	// Relays' clocks count from their own boot, and run at their own speed.
	random := rand.New(rand.NewPCG(m.scenario.Seed, uint64(i)))
	clock := scenario.Clock{Offset: time.Duration(random.Int64N(int64(time.Hour))), DriftPPM: 40*random.Float64() - 20}
	r := &relay{host: m.newHost(m.world.Island(relayStage), scenario.Cluster, i, clock)}
	r.wallError = m.scenario.RelayClock(i) + time.Duration((10*random.Float64()-5)*float64(time.Millisecond))
	r.address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 8189)
	r.reader, r.place, r.edgeName = r.Timer(r.read), m.scenario.ZoneOf(i).Name, m.scenario.ZoneOf(i).EdgeName()
	address := session.Address(scenario.RelayURL(i))
	m.relays, m.addresses, m.byAddress[address] = append(m.relays, r), append(m.addresses, address), r
	r.After(-r.Now(), r.observe)
}

// start starts a process that knows nothing.
func (r *relay) start() {
	m := r.sim
	r.starts, r.startedAt = r.starts+1, r.Now()
	config := relays.Config{
		Address: m.addresses[r.index], Peers: r.peers(), Ask: r.ask, Capacity: m.scenario.ZoneOf(r.index).RelayCapacity, Policy: m.Policy,
		Zone: placement.Zone(r.place), TCP: r.host, Sites: m.scenario.SiteList(netip.Addr.Unmap), Asymmetry: m.Asymmetry, Seal: token.Secret("sim").Mark,
		MaxDelay: m.scenario.MaxDelay(), Egress: m.Egress[r.index], Thrifty: m.Busy, Heedless: m.Heedless[r.index], Stolen: m.Stolen[r.index], Rand: rand.New(rand.NewPCG(m.scenario.Seed, r.starts<<32|uint64(r.index))),
		Revoked: func(mark string) bool { return r.revoked.Revokes(mark) },
	}
	if config.Edge = r.edge(); config.Edge.Name != "" {
		config.Zone, config.Seal = "", token.Secret(r.place).Mark
	}
	if loops := m.scenario.RelayLoops; loops > 1 {
		r.startCrew(config, loops)
	} else if share := m.scenario.RelayCPU; share > 0 {
		r.core = newCore(r.host, share)
		r.reprice()
		config.Cores, config.Lateness = 1, r.core.loop.outbox.lateness
		r.process = relays.New(r.now(), config, &r.core.loop, busClient{m.bus, r})
		r.machine = r.process
	} else {
		r.process = relays.New(r.now(), config, r.host, busClient{m.bus, r})
		r.machine = r.process
	}
	r.setWallClock()
	r.touch()
}

// kill ends the process, and tells nobody. Its kernel resets its WebSockets.
func (r *relay) kill() {
	for _, e := range r.ends {
		if e != nil {
			e.forget()
		}
	}
	for _, s := range r.sockets {
		s.reset()
	}
	r.process, r.machine, r.draining = nil, nil, false
	if c := r.core; c != nil {
		r.core = nil
		c.handshakes.reset()
	}
	unread := r.overdue
	r.backlog = backlog{reader: r.reader}
	for _, f := range unread {
		f() // the kernel resets the connections that were waiting
	}
	busClient{r.sim.bus, r}.disconnect()
}

// drain has the process hand over its work and exit.
func (r *relay) drain() {
	r.draining = true
	process := r.process
	var poll func()
	poll = func() {
		switch {
		case r.process != process:
		case r.freezes > 0 || !process.Drained():
			r.After(10*time.Millisecond, poll)
		default:
			for _, e := range r.ends {
				if e != nil {
					e.hangUp()
				}
			}
			r.kill()
		}
	}
	r.whenAwake(r.ifSameProcess(func() {
		r.control(process.Drain)
		r.touch()
		poll()
	}))
}

func (r *relay) setWallClock() {
	r.process.SetWallClock(r.now(), wallZero.Add(r.Now()+r.wallError))
}

// reportWork has the relay measure what Options.Busy and Options.Overloaded say.
func (r *relay) reportWork(now units.Instant) {
	const turn = observeEvery / 2
	share := 0.35
	if overloaded := r.sim.Overloaded; overloaded != nil && overloaded(r.Now()) {
		share = 1
		for began := now.Add(-observeEvery); began < now; began = began.Add(turn) {
			r.process.Delayed(began, began.Add(turn))
		}
	}
	r.process.Worked(now, session.Work{Loop: share, Cores: share})
}

func (r *relay) observe() {
	r.After(observeEvery, r.observe)
	if r.process == nil || r.freezes > 0 {
		return
	}
	r.setWallClock()
	if r.sim.Busy {
		r.control(r.reportWork)
	}
	milliseconds := func(ms float32) time.Duration { return time.Duration(ms * float32(time.Millisecond)) }
	for _, v := range r.process.Viewers() {
		e := r.ends[v.Session]
		if e == nil {
			continue
		}
		r.sim.sink.Status(record.Status{
			At: r.Now(), Viewer: e.peer.index, Capacity: v.Capacity, Target: v.Target,
			Trend: milliseconds(v.TrendMs), Threshold: milliseconds(v.ThresholdMs),
		})
		if r.sim.Observe != nil {
			r.sim.Observe(r.Now(), e.peer.index, r.index, v)
		}
	}
}
