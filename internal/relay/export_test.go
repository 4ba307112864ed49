package relay

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

var FindQueues = &findQueues

func (r *Relay) OnSeats(f func()) { r.seatsChanged = f }

func (r *Relay) Member(id session.ID) *share.Member { return r.parties[id].(*watcher).feed.Member() }

// Keeps counts all that sessions can leave behind.
func (r *Relay) Keeps() int { return len(r.cameras) + len(r.groups) + len(r.drain.arrivals) }

// Audit works out from the open sessions what they should hold between them, and compares that with the relay's books.
func (r *Relay) Audit() (err error) {
	check := func(what string, got, want any) {
		if !reflect.DeepEqual(got, want) {
			err = errors.Join(err, fmt.Errorf("%s: the books say %v, and the sessions %v", what, got, want))
		}
	}
	held, cameras, members := seats{backing: backing{}}, map[*camera]*camera{}, map[*share.Group]int{}
	var feeds, arrivals, guarantors, claimed int
	for _, c := range r.cameras {
		if cameras[c] = (&camera{backing: backing{}}); c.claimed {
			claimed++
		}
	}
	for _, p := range r.parties {
		c := cameras[cameraOf(p)]
		if c == nil && cameraOf(p) != nil {
			return fmt.Errorf("a %T has outlived its camera", p)
		}
		switch p := p.(type) {
		case *guarantor:
			guarantors++
		case *source:
			c.sources = append(c.sources, p)
		case *upstream:
			c.upstreams = append(c.upstreams, p)
		case *downstream:
			c.downstreams = append(c.downstreams, p)
		case *watcher:
			c.audience++
			c.count(p.demand, 1)
			if members[p.group]++; p.seated {
				held.taken, c.seated = held.taken+1, c.seated+1
			}
			if p.primary != "" {
				held.standbys++
				held.backing.add(p.domain, 1)
				c.backing.add(p.primary, 1)
			}
			if p.feed != nil {
				feeds, c.watchers = feeds+1, append(c.watchers, p)
				check("a watcher's place", p.index, slices.Index(p.camera.watchers, p))
			}
			if p.handover != nil && p.handover.arriving {
				arrivals++
			}
		}
	}
	check("seats", r.seats, held)
	check("feeds, arrivals, guarantors and claims", []int{r.feeds, len(r.drain.arrivals), len(r.guarantors), r.claimed}, []int{feeds, arrivals, guarantors, claimed})
	books := func(c *camera) []any {
		return []any{c.audience, c.seated, c.backing, c.layers, c.waiting, c.urgent, c.playing, len(c.watchers), len(c.sources), len(c.upstreams), len(c.downstreams)}
	}
	for c, want := range cameras {
		check("camera "+c.name, books(c), books(want))
	}
	for name, g := range r.groups {
		check("group "+name, reflect.ValueOf(g).Elem().FieldByName("members").Len(), members[g])
		delete(members, g)
	}
	delete(members, nil)
	check("groups that are gone and have members", 0, len(members))
	return err
}

// At returns the cameras that publish to a relay.
func (c Catalogue) At(relay session.Address) []string {
	names := []string{}
	for _, e := range c.List(anyCamera) {
		if e.Relays[0] == relay {
			names = append(names, e.Name)
		}
	}
	return names
}
