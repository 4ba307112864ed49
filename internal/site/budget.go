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
	// blackout is how long the last sums stand while the Bus is away.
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
// tallies, and allows it unasked. Only the leftovers need agreement, and for
// those the relays take turns by the clock.
type Budget struct {
	site  *Site
	self  session.Address
	bus   session.Bus
	seats []*seat
	// tallies has this relay's among the others', by address.
	tallies []tally
	level   units.Bitrate // the fair share, by this turn's sums
	past    hindsight
	guessed bool // in the last turn

	began, spoke units.Instant
	told         int           // how many viewers its last tally had
	deaf         time.Duration // how long that has gone on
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
	for _, s := range b.seats {
		if s.layer, s.needs = s.Claim(); (s.allowed == media.NoLayer || b.guessed) && s.layer != media.NoLayer {
			s.allow(now, s.layer)
		}
	}
	before := b.count(now)
	b.guessed = deaf && (b.past.settled == 0 || b.deaf > blackout)
	switch {
	case b.guessed:
		b.guess(now)
	case deaf || now.Sub(b.began) < listen:
		b.lift(now)
	default:
		b.reckon(now)
		b.lift(now)
		b.settle(now, turn)
	}
	if own := b.count(now); own != before || own.Viewers != b.told || own.Viewers > 0 && now.Sub(b.spoke) >= repeat-Turn/2 {
		message, _ := json.Marshal(own) // its types cannot fail
		b.bus.Publish(Subject+b.site.Name, message)
		b.spoke, b.told = now, own.Viewers
	}
}

// guess is for a relay that knows nothing of the others. It shares the link among its
// own viewers, and leaves the rest to the beat. A guess lasts one turn: in the
// next, each viewer has the layer that it is on, as if it had just arrived.
func (b *Budget) guess(now units.Instant) {
	b.began, b.tallies, b.level, b.past = now, nil, 0, hindsight{}
	even := b.count(now).level(b.site.Capacity, 0)
	for _, s := range b.seats {
		if s.allowed != media.NoLayer {
			s.Allow(max(s.layer, s.within(even)))
		}
	}
}

// reckon works out the fair share, and withdraws what a viewer was allowed beyond
// it and has not taken. That room is no longer counted, so it may go to another.
func (b *Budget) reckon(now units.Instant) {
	b.expire()
	total := sum(b.tallies)
	if total.Viewers == 0 {
		return // its link may be down, and the first to come back must not get it all
	}
	b.level = total.level(b.site.Capacity, b.level)
	b.past.note(total.Taken, b.level)
	for _, s := range b.seats {
		if kept := max(s.layer, s.within(max(b.level, b.past.settled))); s.slow(now) && s.allowed > kept {
			s.lower(now, kept)
		}
	}
}

// lift allows everyone the fair share.
func (b *Budget) lift(now units.Instant) {
	share := min(b.level, b.past.settled)
	for _, s := range b.seats {
		if fair := s.within(share); s.allowed != media.NoLayer && s.allowed < fair {
			s.allow(now, fair)
		}
	}
}

// settle hands out leftovers or takes them back, if it is this relay's turn.
func (b *Budget) settle(now units.Instant, turn int64) {
	b.count(now)
	total := sum(b.tallies)
	moves := max(1, total.Viewers/stagger)
	full := b.site.Capacity.Times(fill)
	switch room := min(full-total.Taken, b.past.room(full)); {
	case b.past.exceeds(b.site.Capacity.Times(brim)) && b.whose(turn, func(t tally) bool { return t.Over > 0 }) == b.self:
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
			s.lower(now, s.within(s.need(s.allowed)-1))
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
		if s.allowed != media.NoLayer && s.needs != (Needs{}) {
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
