package server

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// plane is the loops of one number on all of a cluster's relays. They carry the
// same cameras, and are a cluster by themselves.
type plane struct{ index, of int }

const planePrefix = "loop-"

// name is empty where relays have only one loop.
func (p plane) name() string {
	if p.of == 1 {
		return ""
	}
	return fmt.Sprintf("%s%d-of-%d", planePrefix, p.index+1, p.of)
}

// scoped keeps a subject of the Bus within the plane. A group's is for all to
// hear, since its viewers share an uplink whatever they watch.
func (p plane) scoped(subject string) string {
	if p.of == 1 || strings.HasPrefix(subject, share.Subject) {
		return subject
	}
	return p.name() + "." + subject
}

func (p plane) unscoped(subject string) string { return strings.TrimPrefix(subject, p.name()+".") }

// discordMemory outlasts several beats of the largest fleet.
const discordMemory, mostDiscordant = 30 * time.Second, 4096

// discord is the relays on the Bus that have another number of loops, and so
// are in none of this one's planes. It listens where they would announce
// themselves, which costs a cluster that agrees no message at all.
type discord struct {
	log      *slog.Logger
	loops    int
	subjects map[string]int // the number of loops of those who use each

	mu     sync.Mutex
	relays map[session.Address]dissenter
}

type dissenter struct {
	why   string
	heard time.Time
}

func newDiscord(loops int, log *slog.Logger) *discord {
	d := &discord{log: log, loops: loops, subjects: map[string]int{}, relays: map[session.Address]dissenter{}}
	for n := 1; n <= maxLoops; n++ {
		if n != loops {
			d.subjects[plane{of: n}.scoped(cluster.Subject)] = n
		}
	}
	return d
}

func (d *discord) listen(bus session.Bus) {
	for subject := range d.subjects {
		bus.Subscribe(subject)
	}
}

// heard reports whether a message was from such a relay.
func (d *discord) heard(subject string, message []byte) bool {
	loops, foreign := d.subjects[subject]
	var from cluster.Load
	if !foreign || json.Unmarshal(message, &from) != nil {
		return foreign
	}
	why := fmt.Sprintf("it has --loops %d and this relay %d, so neither can stand in for the other; give all relays the same", loops, d.loops)
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.relays[from.Address]; !known {
		if len(d.relays) == mostDiscordant {
			return true
		}
		d.log.Error("another relay disagrees", "relay", from.Address, "why", why)
	}
	d.relays[from.Address] = dissenter{why, time.Now()}
	return true
}

// lately forgets those that have fallen silent, and returns the rest.
func (d *discord) lately(now time.Time) map[session.Address]dissenter {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.relays, func(_ session.Address, r dissenter) bool { return now.Sub(r.heard) > discordMemory })
	return maps.Clone(d.relays)
}
