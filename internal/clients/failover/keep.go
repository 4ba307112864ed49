package failover

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// A viewer that has hopped is likely to again. For keepFor it keeps its HTTP connections to its last
	// mostKept relays, which saves an offer two round trips. Any other viewer's would only cost relays memory.
	keepFor, mostKept = 10 * time.Minute, 6
	// keepEvery is within the time for which clients, relays and most proxies let a connection be idle.
	keepEvery = 20 * time.Second
)

// keeping is the relays that a client has lately had sessions on, from the oldest.
type keeping struct {
	relays []kept
	until  units.Instant
}

type kept struct {
	relay  session.Address
	usedAt units.Instant
}

// opened notes a line. A WebSocket has a connection of its own, which no offer can use.
func (k *keeping) opened(l *Line) {
	k.relays = slices.DeleteFunc(k.relays, func(r kept) bool { return r.relay == l.Relay })
	if !l.Terms.WebSocket {
		k.relays = append(k.relays[max(0, len(k.relays)+1-mostKept):], kept{l.Relay, l.Opened})
	}
}

// Hopped says that the client has changed cameras, from those of old, which may be these.
func (ls *Lines) Hopped(now units.Instant, old *Lines) {
	ls.keeping, ls.home = keeping{slices.Clone(old.keeping.relays), now.Add(keepFor)}, old.home
	for i := range ls.keeping.relays {
		// Those that have lapsed are opened again one by one, clear of the first picture.
		if r := &ls.keeping.relays[i]; now.Sub(r.usedAt) > keepEvery {
			r.usedAt = now.Add(time.Duration(3+i)*time.Second - keepEvery)
		}
	}
}

// keep uses the connections that are due. The lines' Pings have it called often enough.
func (ls *Lines) keep(now units.Instant) {
	keeper, can := ls.shell.(session.Keeper)
	for i := 0; can && now < ls.keeping.until && i < len(ls.keeping.relays); i++ {
		if r := &ls.keeping.relays[i]; now.Sub(r.usedAt) >= keepEvery && !ls.Jammed(now) {
			r.usedAt = now
			keeper.Keep(r.relay)
		}
	}
}
