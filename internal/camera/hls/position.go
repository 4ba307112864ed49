package hls

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// fromEnd is how many segments back a live playlist is joined (§6.3.3).
	fromEnd = 3
	// cachedFor is for how many target durations a cache may give an old copy of a playlist.
	cachedFor = 30
	// mostRemembered bounds the segments whose checksums are kept, and mostUnlisted those that wait though they are no longer listed.
	mostRemembered, mostUnlisted = 1024, 1024
)

// wanted is a segment that is yet to be read.
type wanted struct {
	entry
	serial int // of all that have been wanted
	// unlisted is a time before which it was not listed. It is zero unless it was seen as the newest.
	unlisted  time.Time
	afterLoss bool
	restarts  bool
}

// had is a segment that has been read.
type had struct {
	name   string
	number int64
	sum    checksum
	date   time.Time
}

// position is a follower's place in the media sequence. It does no I/O.
//
// A playlist whose numbers go back may be from a packager that has restarted, or be an old copy from a cache.
// The bytes of a segment that has been read tell which. If it lists none of those, only a restart grows, or ends.
type position struct {
	list        *playlist // the last that was believed
	grewAt      time.Time
	wanted      []wanted
	serial      int
	modified    time.Time // the last segment that was read, if its server says
	had         []had     // oldest first
	behind      *playlist // the first of those in a row that have gone back from list
	behindAt    time.Time
	former      *playlist // the last of the sequence before, while a cache may have it
	restartedAt time.Time
	leapt       bool // its numbers did then, forward
	stalled     bool // so a restart may have gone unseen
	doubtsEnd   bool // the list has ended, and another flight's may have taken its place
	renames     bool // the server gives a segment another name each time
	lost        func(error)
}

func (p *position) begin(now time.Time, list *playlist) {
	from := list.first()
	if !list.ended {
		from = max(from, list.last()-fromEnd+1)
	}
	p.want(now, list, from)
}

// want believes a playlist, and wants its segments from a number on.
func (p *position) want(now time.Time, list *playlist, from int64) (added []wanted) {
	before := len(p.wanted)
	for _, e := range list.segments[min(max(0, from-list.first()), int64(len(list.segments))):] {
		p.serial++
		p.wanted, p.grewAt = append(p.wanted, wanted{entry: e, serial: p.serial}), now
	}
	p.list, p.behind, p.stalled = list, nil, false
	return p.wanted[before:]
}

// isFormer reports whether a playlist is an old copy from before the last restart, which the present sequence cannot have become.
func (p *position) isFormer(now time.Time, list *playlist) bool {
	old := p.former
	if old == nil || now.Sub(p.restartedAt) > cachedFor*old.target {
		return false
	}
	if !list.epoch.IsZero() && !old.epoch.IsZero() && !old.epoch.Equal(p.list.epoch) {
		return list.epoch.Equal(old.epoch)
	}
	near := list.first() <= old.last() && list.last() >= old.first()-int64(len(old.segments))
	if !near || !old.agrees(list) {
		return false
	}
	if ahead := list.last() - p.list.last() - 1; ahead > 0 {
		return !p.couldHaveFilmed(now, list, ahead)
	}
	return p.leapt
}

// witness returns a segment of a playlist whose bytes would show whether that follows on from the last, if its names and numbers leave that in doubt.
func (p *position) witness(list *playlist) (e entry, was had, doubted bool) {
	wentBack, grown := list.last() < p.list.last(), list.last() > p.list.last()
	renamed := !p.renames && !p.list.agrees(list)
	if settled := !wentBack && !renamed; settled && !(p.stalled && grown) && !p.doubtsEnd {
		return entry{}, had{}, false
	}
	var places map[string]int
	if renamed {
		places = list.places()
	}
	for _, was := range slices.Backward(p.had) {
		e, listed := list.at(was.number)
		if at, named := places[was.name]; named && e.name() != was.name { // it has another number now
			return list.segments[at], was, true
		}
		if listed {
			return e, was, true
		}
	}
	return entry{}, had{}, false
}

// wentBack reports whether a playlist ends before the last, unless its dates show it to be an old copy.
// A manifest may do so only because the clock had offered too much.
func (p *position) wentBack(list *playlist) bool {
	newest := list.segments[len(list.segments)-1]
	was, _ := p.list.at(newest.number)
	oldCopy := !newest.date.IsZero() && newest.date.Equal(was.date)
	unforetells := list.ended && !p.list.segments[len(p.list.segments)-1].due.IsZero()
	return list.last() < p.list.last() && !oldCopy && !unforetells
}

// agrees reports whether a playlist gives the same names as another to the numbers that both have.
func (p *playlist) agrees(list *playlist) bool {
	return !slices.ContainsFunc(list.segments, func(e entry) bool {
		old, listed := p.at(e.number)
		return listed && (e.uri != old.uri || e.offset != old.offset) && e.name() != old.name()
	})
}

// confirm says that a witness is the segment that was had.
func (p *position) confirm(e entry, was had) {
	p.renames = p.renames || e.name() != was.name
	by := e.number - was.number
	for i := range p.list.segments {
		p.list.segments[i].number += by
	}
	for i := range p.had {
		p.had[i].number += by
	}
	for i := range p.wanted {
		p.wanted[i].number += by
	}
}

// follow takes a playlist that no witness has shown to be another sequence. It returns the segments that are new.
func (p *position) follow(now time.Time, list *playlist) (added []wanted) {
	next := p.list.last() + 1
	if list.ended && list.last() >= p.list.first() {
		p.unforetell(func(w wanted) bool { return w.number > list.last() })
	}
	switch skipped := list.first() - next; {
	case list.last() < p.list.first():
		return p.followBehind(now, list)
	case list.last() < p.list.last():
		p.behind = nil
		return nil
	case skipped > 0 && !p.couldHaveFilmed(now, list, skipped):
		return p.restart(now, list)
	case skipped > 0:
		p.lost(fmt.Errorf("%d of its segments had left the playlist before that could be read again", skipped))
		added = p.want(now, list, next)
		added[0].afterLoss = true
		return added
	}
	for i, w := range p.wanted { // whose URLs and keys may have new tokens
		if e, listed := list.at(w.number); listed && (p.renames || e.name() == w.name()) {
			p.wanted[i].resource, p.wanted[i].init = e.resource, e.init
		}
	}
	if over := len(p.wanted) - len(list.segments) - mostUnlisted; over > 0 {
		p.lost(fmt.Errorf("its link is too slow, and %d of its segments were passed over", over))
		p.wanted = p.wanted[over:]
		p.wanted[0].afterLoss = true
	}
	return p.want(now, list, next)
}

// couldHaveFilmed reports whether there has been time for so many segments. Some packagers number a new sequence by the time of day.
func (p *position) couldHaveFilmed(now time.Time, list *playlist, segments int64) bool {
	const shortest = 4 // a segment is taken to last the usual length divided by this, or longer
	return segments <= int64(now.Sub(p.grewAt)*shortest/min(p.list.usualLength(), list.usualLength()))
}

func (p *position) followBehind(now time.Time, list *playlist) (added []wanted) {
	first := p.behind
	if first == nil || list.first() < first.first() {
		p.behind, p.behindAt, first = list, now, list
	}
	if list.last() <= first.last() && !list.ended {
		return nil
	}
	before := len(p.wanted)
	if p.restart(now, first); list != first {
		p.follow(now, list)
	}
	return p.wanted[min(before, len(p.wanted)):]
}

// restart takes a playlist of another sequence.
func (p *position) restart(now time.Time, list *playlist) (added []wanted) {
	if list.epoch.After(p.list.epoch) {
		p.unforetell(func(w wanted) bool { return w.date.Add(w.duration).After(list.epoch) })
	}
	if list.trimmed {
		p.lost(errTooMany)
	}
	waiting := len(p.wanted)
	places := list.places()
	p.wanted = slices.DeleteFunc(p.wanted, func(w wanted) bool { _, reused := places[w.name()]; return reused })
	overwritten := waiting - len(p.wanted)
	if overwritten > 0 {
		p.lost(fmt.Errorf("its packager began again, and wrote over %d segments that had not been read", overwritten))
	}
	for i := range p.wanted {
		p.wanted[i].number = -1 // no list has them now
	}
	p.had, p.renames = nil, false
	p.former, p.restartedAt, p.leapt = p.list, now, list.first() > p.list.last()
	added = p.want(now, list, list.first())
	added[0].restarts, added[0].afterLoss = true, overwritten > 0
	return added
}

// next returns the number of the first segment that is yet to be read.
func (p *position) next() int64 {
	if len(p.wanted) > 0 {
		return p.wanted[0].number
	}
	return p.list.last() + 1
}

// leadsInto reports whether another rendition's playlist has the next segment, or will have it next.
// Packagers number their renditions alike, though only their timestamps must match (§6.2.4).
func (p *position) leadsInto(list *playlist) bool { return list.reaches(p.next()) }

func (p *playlist) reaches(number int64) bool { return p.first() <= number && number <= p.last()+1 }

// changeTo takes the next number that is wanted, another rendition's playlist, and one that it had before. Nothing is lost before a segment has been given.
func (p *position) changeTo(now time.Time, from int64, before, list *playlist, begun bool) {
	first := list
	if !list.reaches(from) {
		first = before
	}
	afterLoss := !first.reaches(from)
	if afterLoss {
		from = first.last()
	}
	*p = position{serial: p.serial, lost: p.lost, grewAt: now}
	if p.want(now, first, from); first != list {
		p.follow(now, list)
	}
	if afterLoss && begun {
		p.lost(errors.New("one of its renditions failed, and the next has not the segments that were missed"))
		p.wanted[0].afterLoss = true
	}
}

// listed reports whether a segment may still be asked for.
func (p *position) listed(w wanted) bool {
	_, listed := p.list.at(w.number)
	return listed
}

// done takes the first that is wanted, and its checksum if it has been read.
func (p *position) done(sum checksum, read bool) {
	w := p.wanted[0]
	if p.wanted = p.wanted[1:]; read && w.number >= 0 {
		p.had = append(p.had[max(0, len(p.had)-mostRemembered+1):], had{w.name(), w.number, sum, w.date})
	}
}
