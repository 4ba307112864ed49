//go:build linux

package main

import (
	"slices"
	"sort"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A longer gap between two frames is a freeze.
const freeze = 200 * time.Millisecond

// story is what one client saw. Its times count from the fault.
type story struct {
	target media.Layer // that its link carries
	camera int         // that a viewer watches
	places []place
	shown  []shown
	last   original
	wrong  int // frames that were not its camera's, late, out of order or undecodable
}

// place is where a client's lines were, by the relays' numbers, or -1.
type place struct {
	at              time.Duration
	active, standby int
}

type shown struct {
	at    time.Duration
	layer media.Layer
}

// original is a frame as its camera made it.
type original struct {
	captured time.Duration
	layer    media.Layer
	number   int // in its layer
	keyframe bool
}

// show checks a frame, and notes it.
func (s *story) show(at time.Duration, o original) {
	first := len(s.shown) == 0
	decodable := o.keyframe || !first && o.layer == s.last.layer && o.number == s.last.number+1
	inOrder := first || o.captured > s.last.captured
	if !decodable || !inOrder || at-o.captured > media.Deadline {
		s.wrong++
	}
	s.last, s.shown = o, append(s.shown, shown{at, o.layer})
}

func (s *story) placeAt(at time.Duration) place {
	if i := sort.Search(len(s.places), func(i int) bool { return s.places[i].at > at }); i > 0 {
		return s.places[i-1]
	}
	return place{at, -1, -1}
}

// picture is how a viewer fared in a span.
type picture struct {
	gap    time.Duration // the longest
	thawed time.Duration // when its last freeze ended, or else the span's start
	spoilt time.Duration // when it was last frozen or under its layer, or else the span's start
	good   float64       // the share of the span in which it was neither
	lowest media.Layer
}

// between judges a span, in which the viewer is owed a layer.
func (s *story) between(from, until time.Duration, owed media.Layer) picture {
	p := picture{thawed: from, spoilt: from, lowest: s.target}
	index := func(at time.Duration) int {
		return sort.Search(len(s.shown), func(i int) bool { return s.shown[i].at > at })
	}
	first, last := index(from), shown{at: -time.Hour}
	if first > 0 {
		last = s.shown[first-1]
	}
	for _, next := range append(slices.Clone(s.shown[first:index(until)]), shown{until, s.target}) {
		gap := next.at - last.at
		if gap > freeze {
			p.thawed = next.at
		}
		if gap > freeze || last.layer < owed {
			p.spoilt = next.at
		} else {
			p.good += float64(next.at-max(last.at, from)) / float64(until-from)
		}
		p.gap, p.lowest, last = max(p.gap, gap), min(p.lowest, next.layer), next
	}
	return p
}
