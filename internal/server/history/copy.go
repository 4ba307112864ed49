package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// batchWeight keeps a Batch to about 5 MB, which is more than ten thousand viewers change in a second.
const batchWeight = 50_000

// Cursor is how far a Store's changes have been read. The zero value is the beginning, and so is one from an earlier run.
type Cursor struct {
	Run    uint64 `json:"run"`
	Serial uint64 `json:"serial"`
}

// Batch is some of a Store's changes. To apply one twice does no harm.
type Batch struct {
	Parts []Part   `json:"parts"`
	Held  Holdings `json:"held,omitempty"` // by whoever has applied this and all before it
	Next  Cursor   `json:"next,omitzero"`
	More  bool     `json:"more,omitempty"`
}

// Selection is one relay's Parts, or with no Relay all. If Before is set, it is only those that began earlier.
type Selection struct {
	Relay  session.Address
	Before int64
}

// Changes returns the Parts that have changed since a Cursor. It costs nothing for those that have not.
func (s *Store) Changes(since Cursor, of Selection) Batch {
	if of.Before == 0 {
		of.Before = math.MaxInt64
	}
	wanted := func(relay session.Address) bool { return of.Relay == "" || relay == of.Relay }
	s.mu.Lock()
	defer s.mu.Unlock()
	if since.Run != s.run {
		since = Cursor{Run: s.run}
	}
	element := s.changes.Front()
	for seen := s.changes.Back(); seen != nil; seen = seen.Prev() {
		if seen.Value.(*entry).serial <= since.Serial {
			element = seen.Next()
			break
		}
	}
	b := Batch{Next: since, Held: Holdings{}}
	for weight := 0; element != nil; element = element.Next() {
		if b.More = weight >= batchWeight; b.More {
			return b
		}
		e := element.Value.(*entry)
		if b.Next.Serial = e.serial; wanted(e.Relay) && e.during().From < of.Before {
			b.Parts, weight = append(b.Parts, e.copy()), weight+e.weight()
		}
	}
	for relay, times := range s.held {
		if wanted(relay) {
			b.Held[relay] = times.within(Interval{0, of.Before})
		}
	}
	return b
}

// Apply takes another Store's changes.
func (s *Store) Apply(b Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range b.Parts {
		if len(p.Spans) > 0 && p.during().To > s.horizon {
			s.put(p)
		}
	}
	for relay, times := range b.Held {
		s.hold(relay, times...)
	}
	s.trim(false)
}

// Member is a relay that is up.
type Member struct {
	Address session.Address
	Zone    string
}

// Keepers returns those that hold copies of a member's Parts: the next by address, and the next in another zone, or else the one after.
// members is in the order of their addresses.
func Keepers(members []Member, of int) (keepers []session.Address) {
	after := func(n int) Member { return members[(of+n)%len(members)] }
	if len(members) < 2 {
		return nil
	}
	keepers = append(keepers, after(1).Address)
	for n := 2; n < len(members); n++ {
		if after(n).Zone != members[of].Zone {
			return append(keepers, after(n).Address)
		}
	}
	if len(members) > 2 {
		keepers = append(keepers, after(2).Address)
	}
	return keepers
}

// Holders returns the members that are to have a relay's record: itself if it is one of them, and its Keepers whether it is or not.
func Holders(members []Member, relay session.Address) []session.Address {
	at, up := slices.BinarySearchFunc(members, relay, func(m Member, a session.Address) int { return cmp.Compare(m.Address, a) })
	if up {
		return append(Keepers(members, at), relay)
	} else if len(members) == 0 {
		return nil
	}
	// Its own zone may not be known. With that of its first keeper, the second is in another.
	return Keepers(slices.Insert(slices.Clone(members), at, Member{relay, members[at%len(members)].Zone}), at)
}
