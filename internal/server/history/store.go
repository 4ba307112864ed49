package history

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// KeptFor is the longest that anything is kept. What is older goes within the hour.
	KeptFor = 30 * 24 * time.Hour
	// mostIntervals bounds what is remembered of one relay's restarts and pauses.
	mostIntervals = 256
)

// Store is a relay's own Parts and its copies of others', within a size. Any goroutine may use it, but no video loop does.
type Store struct {
	self  session.Address
	run   uint64
	limit int64

	mu        sync.Mutex
	changes   list.List // of *entry, the last changed last
	byKey     map[partKey]*list.Element
	open      map[session.ID]*list.Element // those that were in the last sample
	held      Holdings
	size      int64
	serial    uint64
	sampledAt int64
	horizon   int64 // what ended by then has been dropped
	sweptAt   int64
}

type entry struct {
	Part
	serial uint64
}

// Holdings is the times for which a Store has all that each relay recorded.
type Holdings map[session.Address]Times

// NewStore returns a Store of at most so many bytes. run is to differ each time that a relay starts.
func NewStore(self session.Address, run uint64, limit int64) *Store {
	return &Store{self: self, run: run, limit: limit, byKey: map[partKey]*list.Element{}, open: map[session.ID]*list.Element{}, held: Holdings{}}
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
	if s.sampledAt = step.To; step.length() < 0 || step.length() > longestStep {
		clear(s.open)
	} else {
		s.hold(s.self, step)
	}
	for _, sample := range samples {
		span, element := spanOf(step, sample), s.open[sample.Session]
		if element == nil {
			span.From = step.To
		} else if e := element.Value.(*entry); e.Viewer == sample.Viewer {
			if before := e.size(); e.extend(span) {
				s.changed(element, before)
				continue
			}
		}
		s.open[sample.Session] = s.put(Part{s.self, sample.Viewer, []Span{span}})
	}
	s.trim(step.To)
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

// trim drops what is too old, and the oldest tenth if the Store is full.
func (s *Store) trim(now int64) {
	if s.size <= s.limit && now >= s.sweptAt && now-s.sweptAt < time.Hour.Milliseconds() {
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
	s.sweptAt, s.horizon = now, max(min(s.horizon, now), now-KeptFor.Milliseconds())
	for _, old := range all {
		if old.to > s.horizon && s.size <= s.limit/10*9 {
			break
		}
		e := s.changes.Remove(old.element).(*entry)
		delete(s.byKey, e.key())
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

// Query picks the viewings of a time whose name and camera contain its own, in either case.
type Query struct {
	Interval
	Name, Camera string
}

// Found is one relay's Parts that match a Query, and the times for which there are no others.
type Found struct {
	Parts   []Part `json:"parts"`
	Held    Times  `json:"held"`
	TooMany bool   `json:"too_many,omitempty"` // it then has nothing else
}

// Find returns what one relay recorded, if its Weight is within a limit.
func (s *Store) Find(relay session.Address, q Query, limit int) (found Found) {
	name, camera := strings.ToLower(q.Name), strings.ToLower(q.Camera)
	s.mu.Lock()
	defer s.mu.Unlock()
	for element := s.changes.Front(); element != nil; element = element.Next() {
		e := element.Value.(*entry)
		if e.Relay != relay || e.during().within(q.Interval).length() < 0 || !strings.Contains(strings.ToLower(e.Name), name) || !strings.Contains(strings.ToLower(e.Camera), camera) {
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

func (e *entry) copy() Part { return Part{e.Relay, e.Viewer, slices.Clone(e.Spans)} }
