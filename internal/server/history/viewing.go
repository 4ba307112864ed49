package history

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Picture is what a viewer was sent, in a word.
type Picture string

// The Pictures.
const (
	Good        Picture = "good"        // the best that the camera made, or that was asked for
	Reduced     Picture = "reduced"     // less than that
	Undelivered Picture = "undelivered" // frames were late or missing
	Stopped     Picture = "stopped"     // no video
	Unknown     Picture = "unknown"     // there is no record
)

const noRecord = "not known: no relay that answers has a record of this time"

func (s Span) picture() Picture {
	switch {
	case s.Layer == media.NoLayer && s.Why != control.Paused:
		return Stopped
	case s.Why == control.Undelivered, s.Broken:
		return Undelivered
	case s.good():
		return Good
	}
	return Reduced
}

// Period is a time in a Viewing.
type Period struct {
	Interval
	Picture Picture `json:"picture"`
	Reason  string  `json:"reason"`
	*Sent           // nil if no relay has a record of it
}

// Sent is what a relay recorded of a Period. The link's figures are its worst in that time.
type Sent struct {
	Relay    session.Address `json:"relay"`
	Layer    media.Layer     `json:"layer"`
	Why      control.Why     `json:"why"`
	Capacity units.Bitrate   `json:"capacity"`
	RTTMs    float32         `json:"rtt_ms"`
	Loss     float32         `json:"loss"`
	Delayed  bool            `json:"delayed,omitempty"`
}

// Viewing is one player's time on one camera, on however many relays, within the time that was asked for.
type Viewing struct {
	ID     string `json:"id"`
	Name   string `json:"name"`
	Camera string `json:"camera"`
	Interval
	Tokens    []string          `json:"tokens"` // their IDs
	Addresses []netip.Addr      `json:"addresses"`
	Relays    []session.Address `json:"relays"` // in turn
	Ms        map[Picture]int64 `json:"ms"`
	DelayedMs int64             `json:"delayed_ms"` // of all that, for how long the viewer had chosen a delayed picture
	// Reason is the one that held for longest while the Picture was not Good.
	Reason  string   `json:"reason"`
	Periods []Period `json:"periods,omitempty"`
}

type placed struct {
	Span
	part *Part
}

// Viewings joins Parts into Viewings, the latest to begin first. Sessions are joined only on their client's word, and within one token's name.
// doubted is the times for which some Parts may be lacking.
func Viewings(parts []Part, during Interval, doubted Times) []Viewing {
	type key struct{ id, name, camera string }
	spans, ofPlayer := map[key][]placed{}, map[key]Times{}
	for i := range parts {
		p := &parts[i]
		if len(p.Spans) == 0 { // a peer's mistake
			continue
		}
		k := key{p.Viewing, p.Name, p.Camera}
		if k.id == "" {
			k.id = fmt.Sprintf("%s#%d", p.Relay, p.Session)
		}
		player := key{id: k.id, name: k.name}
		ofPlayer[player] = append(ofPlayer[player], p.during())
		for _, s := range p.Spans {
			if inside := s.within(during); inside.length() > 0 || inside == s.Interval {
				s.Interval = inside
				spans[k] = append(spans[k], placed{s, p})
			}
		}
	}
	all := make([]Viewing, 0, len(spans))
	for k, spans := range spans {
		around := surroundings{ofPlayer[key{id: k.id, name: k.name}], doubted}
		for _, visit := range around.visits(spans) {
			v := Viewing{ID: idOf(k.id, visit), Name: k.name, Camera: k.camera, Tokens: []string{}, Ms: map[Picture]int64{Good: 0, Reduced: 0, Undelivered: 0, Stopped: 0, Unknown: 0}}
			v.lay(visit, around)
			v.summarise()
			all = append(all, v)
		}
	}
	slices.SortFunc(all, func(a, b Viewing) int { return cmp.Or(cmp.Compare(b.From, a.From), cmp.Compare(a.ID, b.ID)) })
	return all
}

// lay makes Periods that adjoin, of sorted Spans that may overlap or leave holes.
func (v *Viewing) lay(spans []placed, around surroundings) {
	var edges []int64
	began := map[partKey]int64{} // each session
	sessionOf := func(s placed) partKey { return partKey{relay: s.part.Relay, session: s.part.Session} }
	for _, s := range slices.Backward(spans) {
		edges, began[sessionOf(s)] = append(edges, s.From, s.To), s.From
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	v.Interval = Interval{edges[0], edges[len(edges)-1]}
	v.visit(spans[0].part)
	var active []placed
	var last placed
	for i, to := range edges[1:] {
		for ; len(spans) > 0 && spans[0].From < to; spans = spans[1:] {
			active = append(active, spans[0])
		}
		var now placed
		if active = slices.DeleteFunc(active, func(s placed) bool { return s.To < to }); len(active) > 0 {
			// A relay may take a while to find that its viewer has left. But only one sends video at a time, and a viewer never goes back to a session.
			now = slices.MaxFunc(active, func(a, b placed) int {
				return cmp.Or(cmp.Compare(min(a.Layer, media.Base), min(b.Layer, media.Base)), cmp.Compare(began[sessionOf(a)], began[sessionOf(b)]), cmp.Compare(a.To, b.To))
			})
		}
		switch during := (Interval{edges[i], to}); {
		case i > 0 && now == last:
			v.Periods[len(v.Periods)-1].To = to
		case now.part == nil:
			v.Periods = append(v.Periods, around.unrecorded(during, last.Span))
		default:
			v.visit(now.part)
			v.Periods = append(v.Periods, Period{during, now.picture(), now.reason(), &Sent{now.part.Relay, now.Layer, now.Why, now.Capacity, now.RTTMs, now.Loss, now.Delayed}})
		}
		last = now
	}
}

func (v *Viewing) visit(p *Part) {
	if n := len(v.Relays); n == 0 || v.Relays[n-1] != p.Relay {
		v.Relays = append(v.Relays, p.Relay)
	}
	if p.Token != "" && !slices.Contains(v.Tokens, p.Token) {
		v.Tokens = append(v.Tokens, p.Token)
	}
	if !slices.Contains(v.Addresses, p.Address) {
		v.Addresses = append(v.Addresses, p.Address)
	}
}

func (v *Viewing) summarise() {
	lasted := map[string]int64{}
	for _, p := range v.Periods {
		if p.Sent != nil && p.Delayed {
			v.DelayedMs += p.length()
		}
		if v.Ms[p.Picture] += p.length(); p.Picture == Good {
			continue
		}
		if lasted[beforeFigures(p.Reason)] += p.length(); lasted[beforeFigures(p.Reason)] >= lasted[beforeFigures(v.Reason)] {
			v.Reason = p.Reason
		}
	}
}
