package site

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Turn is how often a Budget is advanced: time enough for the last relay's
	// news to have reached the next.
	Turn = 500 * time.Millisecond
	// A relay repeats its tally every repeat, and is left out of the sums after expiry.
	repeat, expiry = time.Second, 3 * time.Second
	// listen is how long a new Budget hears the others before it allows anything.
	listen = repeat + Turn
	// patience is how long an excess must last. Viewers who fail over count twice until expiry.
	patience = expiry + Turn
	// blackout is how long the last sums stand while the Bus is away. After that
	// the relay counts its own viewers alone, and leaves the rest to the beat.
	blackout = 5 * time.Minute
	// Leftovers are handed out up to fill of the capacity, and taken back over
	// brim, which is still under the 85% line. Comings and goings fit between.
	fill, brim = 0.98, 1.015
	// In one turn at most one viewer in so many is moved.
	stagger   = 30
	maxRelays = 4096
)

// Subject begins the Bus subject of each site.
const Subject = "site."

// Budget is one relay's part in sharing out a site's capacity.
//
// There is no leader. Every relay works out the same fair share from the same
// tallies, and allows it at once. Only the leftovers need agreement, and for
// those the relays take turns by the clock.
type Budget struct {
	site  *Site
	self  session.Address
	bus   session.Bus
	seats []*seat
	// tallies has this relay's among the others', by address.
	tallies []tally
	level   units.Bitrate // the fair share

	began, spoke units.Instant
	excess, deaf time.Duration // how long each has gone on
}

// NewBudget starts listening for a site that has a Capacity.
func NewBudget(now units.Instant, s *Site, self session.Address, bus session.Bus) *Budget {
	bus.Subscribe(Subject + s.Name)
	return &Budget{site: s, self: self, bus: bus, began: now}
}

// Join adds a viewer. It keeps the layer that it has brought from another relay.
func (b *Budget) Join(v Viewer) { b.seats = append(b.seats, &seat{Viewer: v, allowed: media.NoLayer}) }

// Leave removes a viewer.
func (b *Budget) Leave(v Viewer) {
	b.seats = slices.DeleteFunc(b.seats, func(s *seat) bool { return s.Viewer == v })
}

// Heard takes another relay's tally from the Bus.
func (b *Budget) Heard(message []byte) error {
	var t tally
	if err := json.Unmarshal(message, &t); err != nil {
		return err
	}
	if !t.plausible() || t.Relay == b.self || len(b.tallies) == maxRelays {
		return errors.New("site: a tally must add up, and come from another relay")
	}
	b.file(t)
	return nil
}

// Advance plays one turn, whose number is the same on all relays. If the relay
// is deaf to the Bus, everyone keeps what they have.
func (b *Budget) Advance(now units.Instant, turn int64, deaf bool) {
	if b.deaf += Turn; !deaf {
		b.deaf = 0
	}
	informed := (!deaf || b.level == 0 || b.deaf > blackout) && now.Sub(b.began) >= listen
	for _, s := range b.seats {
		if s.layer, s.needs = s.Claim(); s.allowed == media.NoLayer && s.layer != media.NoLayer {
			s.allow(now, s.layer)
		}
	}
	before := b.count(now)
	if informed {
		b.expire()
		b.level = sum(b.tallies).level(b.site.Capacity, b.level)
	}
	for _, s := range b.seats {
		if fair := s.within(b.level); s.allowed != media.NoLayer && s.allowed < fair {
			s.allow(now, fair)
		}
	}
	if b.count(now); informed {
		b.settle(now, turn)
	}
	if own := b.count(now); own != before || own.Viewers > 0 && now.Sub(b.spoke) >= repeat-Turn/2 {
		message, _ := json.Marshal(own) // its types cannot fail
		b.bus.Publish(Subject+b.site.Name, message)
		b.spoke = now
	}
}

// settle hands out leftovers or takes them back, if it is this relay's turn.
func (b *Budget) settle(now units.Instant, turn int64) {
	total := sum(b.tallies)
	moves := max(1, total.Viewers/stagger)
	if b.excess += Turn; total.Taken <= b.site.Capacity.Times(brim) {
		b.excess = 0
	}
	switch room := b.site.Capacity.Times(fill) - total.Taken; {
	case b.excess > patience && b.whose(turn, func(t tally) bool { return t.Over > 0 }) == b.self:
		b.takeBack(now, total.Taken-b.site.Capacity, moves)
	case room > 0 && b.whose(turn, func(t tally) bool { return t.Step != 0 && t.Step <= room }) == b.self:
		b.handOut(now, room, moves)
	}
}

// whose returns the relay whose turn it is, among those that are able to act.
func (b *Budget) whose(turn int64, able func(tally) bool) session.Address {
	players := slices.DeleteFunc(slices.Clone(b.tallies), func(t tally) bool { return !able(t) })
	if len(players) == 0 {
		return ""
	}
	return players[uint64(turn)%uint64(len(players))].Relay
}

// handOut lifts those who have least, and of them those who have waited longest.
func (b *Budget) handOut(now units.Instant, room units.Bitrate, moves int) {
	b.rank()
	for _, s := range b.seats {
		if l, more := s.step(now); more != 0 && more <= room && moves > 0 {
			s.allow(now, l)
			room, moves = room-more, moves-1
		}
	}
}

// takeBack lowers those who have most, and of them those who got it last.
func (b *Budget) takeBack(now units.Instant, excess units.Bitrate, moves int) {
	b.rank()
	for _, s := range slices.Backward(b.seats) {
		if s.allowed > s.within(b.level) && excess > 0 && moves > 0 {
			had := s.taken(now)
			s.allow(now, s.within(s.need(s.allowed)-1))
			s.spareAfter = now.Add(passedOver)
			excess, moves = excess-(had-s.taken(now)), moves-1
		}
	}
}

func (b *Budget) rank() {
	slices.SortStableFunc(b.seats, func(s, t *seat) int {
		return cmp.Or(cmp.Compare(s.allowed, t.allowed), cmp.Compare(s.since, t.since))
	})
}

// count brings this relay's own tally up to date, and returns it.
func (b *Budget) count(now units.Instant) tally {
	own := tally{Relay: b.self}
	for _, s := range b.seats {
		if s.allowed != media.NoLayer {
			own.count(now, s, b.level)
		}
	}
	b.file(own)
	return own
}

func (b *Budget) file(t tally) {
	at, known := slices.BinarySearchFunc(b.tallies, t.Relay, func(t tally, a session.Address) int { return cmp.Compare(t.Relay, a) })
	if !known {
		b.tallies = slices.Insert(b.tallies, at, t)
	}
	b.tallies[at] = t
}

func (b *Budget) expire() {
	for i := range b.tallies {
		b.tallies[i].age += Turn
	}
	b.tallies = slices.DeleteFunc(b.tallies, func(t tally) bool { return t.age > expiry })
}
