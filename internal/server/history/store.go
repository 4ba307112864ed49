package history

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/durable"
)

const (
	// KeptFor is the longest that anything is kept. What is older goes within an hour of running.
	KeptFor = 30 * 24 * time.Hour
	// mostIntervals bounds what is remembered of one relay's restarts and pauses. Parts from before those are Fragments.
	mostIntervals = 4096
	// wakingStep is the milliseconds in which a relay that was paused finds out who has left.
	wakingStep = 500
)

// Store is a relay's own Parts and its copies of others', within a size. Any goroutine may use it, but no video loop does.
type Store struct {
	self  session.Address
	run   uint64
	limit int64

	mu      sync.Mutex
	changes list.List // of *entry, the last changed last
	byKey   map[partKey]*list.Element
	open    map[session.ID]*list.Element // those that were in the last sample
	// unsure is set for one sample after a pause, to the viewers that the relay woke with. They may have left long ago.
	unsure    map[session.ID]bool
	held      Holdings
	parts     map[session.Address]int // how many of each relay
	size      int64
	serial    uint64
	sampledAt int64
	horizon   int64 // what ended by then has been dropped
	sweptAt   int64
	clock     durable.Clock
}

type entry struct {
	Part
	serial uint64
}

// Holdings is the times for which a Store has all that each relay recorded.
type Holdings map[session.Address]Times

// NewStore returns a Store of at most so many bytes. run is to differ each time that a relay starts.
func NewStore(self session.Address, run uint64, limit int64) *Store {
	return &Store{self: self, run: run, limit: limit, byKey: map[partKey]*list.Element{}, open: map[session.ID]*list.Element{}, held: Holdings{}, parts: map[session.Address]int{}}
}

// Sample is one viewer's state.
type Sample struct {
	Viewer
	control.Status
	Delayed bool // the viewer has chosen a delayed picture
	Broken  bool // frames were late or missing, whatever the Why
}

// Record takes the state of all the relay's viewers, as standing for the time since the last call.
func (s *Store) Record(now time.Time, samples []Sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	step := Interval{s.sampledAt, now.UnixMilli()}
	if s.unsure != nil && step.length() >= 0 && step.length() < wakingStep {
		return
	}
	unsure := s.unsure
	if s.sampledAt, s.unsure = step.To, nil; step.length() >= 0 && step.length() <= longestStep {
		s.hold(s.self, step)
	} else if clear(s.open); step.From != 0 {
		s.unsure = map[session.ID]bool{}
		for _, sample := range samples {
			s.unsure[sample.Session] = true
		}
		samples = nil
	}
	for _, sample := range samples {
		span, element := spanOf(step, sample), s.open[sample.Session]
		if element == nil {
			if !unsure[sample.Session] {
				span.From = step.To
			}
		} else if e := element.Value.(*entry); e.Viewer == sample.Viewer {
			if before := e.size(); e.extend(span) {
				s.changed(element, before)
				continue
			}
		}
		s.open[sample.Session] = s.put(Part{s.self, sample.Viewer, []Span{span}})
	}
	s.trim(s.expire(now))
	maps.DeleteFunc(s.open, func(_ session.ID, element *list.Element) bool {
		e := element.Value.(*entry)
		return e.during().To != step.To || e.serial == 0
	})
}

// put keeps a Part, unless a longer version of it is here.
func (s *Store) put(p Part) *list.Element {
	element := s.byKey[p.key()]
	if element == nil {
		element = s.changes.PushBack(&entry{Part: p})
		s.byKey[p.key()] = element
		s.parts[p.Relay]++
		s.changed(element, 0)
	} else if e := element.Value.(*entry); p.during().To > e.during().To {
		before := e.size()
		e.Part = p
		s.changed(element, before)
	}
	return element
}

func (s *Store) changed(element *list.Element, sizeBefore int64) {
	e := element.Value.(*entry)
	s.serial++
	e.serial, s.size = s.serial, s.size+e.size()-sizeBefore
	s.changes.MoveToBack(element)
}

func (s *Store) hold(relay session.Address, more ...Interval) {
	all := s.held[relay].union(more...)
	if len(all) > 0 {
		all = all[max(0, len(all)-mostIntervals):].within(Interval{s.horizon + 1, all[len(all)-1].To})
	}
	if s.held[relay] = all; len(all) == 0 {
		delete(s.held, relay)
	}
}

// expire moves the horizon each hour, and reports whether it has.
func (s *Store) expire(wall time.Time) (moved bool) {
	believed := s.clock.Read(wall)
	now := believed.UnixMilli()
	if moved = !believed.IsZero() && (now < s.sweptAt || now-s.sweptAt >= time.Hour.Milliseconds()); moved {
		s.sweptAt, s.horizon = now, max(min(s.horizon, now), now-KeptFor.Milliseconds())
	}
	return moved
}

// trim drops what is behind a horizon that has moved, and the oldest tenth if the Store is full.
func (s *Store) trim(moved bool) {
	if s.size <= s.limit && !moved {
		return
	}
	type aged struct {
		to      int64
		element *list.Element
	}
	all := make([]aged, 0, len(s.byKey))
	for element := s.changes.Front(); element != nil; element = element.Next() {
		all = append(all, aged{element.Value.(*entry).during().To, element})
	}
	slices.SortFunc(all, func(a, b aged) int { return cmp.Compare(a.to, b.to) })
	for _, old := range all {
		if old.to > s.horizon && s.size <= s.limit/10*9 {
			break
		}
		e := s.changes.Remove(old.element).(*entry)
		delete(s.byKey, e.key())
		if s.parts[e.Relay]--; s.parts[e.Relay] == 0 {
			delete(s.parts, e.Relay)
		}
		e.serial, s.size, s.horizon = 0, s.size-e.size(), max(s.horizon, old.to)
	}
	for relay := range s.held {
		s.hold(relay)
	}
}

// Holdings returns the Store's.
func (s *Store) Holdings() Holdings {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.held)
}

// Fragments returns the times beyond its Holdings of which the Store has some Parts, as after damage to its file.
func (s *Store) Fragments() Holdings {
	s.mu.Lock()
	defer s.mu.Unlock()
	fragments := Holdings{}
	for element := s.changes.Front(); element != nil; element = element.Next() {
		e := element.Value.(*entry)
		during := e.during()
		if during.From = max(during.From, s.horizon+1); during.length() > 0 && !s.held[e.Relay].covers(during) {
			fragments[e.Relay] = append(fragments[e.Relay], during)
		}
	}
	for relay, times := range fragments {
		fragments[relay] = times.union()
	}
	return fragments
}

// Relays returns those of which the Store has any record.
func (s *Store) Relays() []session.Address {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := slices.AppendSeq(slices.Collect(maps.Keys(s.held)), maps.Keys(s.parts))
	slices.Sort(all)
	return slices.Compact(all)
}

// Found is one relay's Parts that match a Query, and the times for which there are no others.
type Found struct {
	Parts   []Part `json:"parts"`
	Held    Times  `json:"held"`
	TooMany bool   `json:"too_many,omitempty"` // it then has nothing else
}

// Find returns what one relay recorded, if its Weight is within a limit.
func (s *Store) Find(relay session.Address, q Query, limit int) (found Found) {
	picks := q.Picks()
	s.mu.Lock()
	defer s.mu.Unlock()
	for element := s.changes.Front(); element != nil; element = element.Next() {
		e := element.Value.(*entry)
		if e.Relay != relay || e.during().within(q.Interval).length() < 0 || !picks(&e.Part) {
			continue
		}
		if limit -= e.weight(); limit < 0 {
			return Found{TooMany: true}
		}
		found.Parts = append(found.Parts, e.copy())
	}
	found.Held = s.held[relay].within(q.Interval)
	return found
}

// Ended returns the Parts, of any relay, that ended within a time.
func (s *Store) Ended(within Interval) (parts []Part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for element := s.changes.Front(); element != nil; element = element.Next() {
		if e := element.Value.(*entry); within.From < e.during().To && e.during().To <= within.To {
			parts = append(parts, e.copy())
		}
	}
	return parts
}

func (e *entry) copy() Part { return Part{e.Relay, e.Viewer, slices.Clone(e.Spans)} }
