// Package history keeps what a relay has sent to each viewer, and why, after that viewer has left.
//
// A relay records its own viewers in a Store, and holds copies of some neighbours' records beside them.
// A Store also knows for which times it has all of a relay's records, so an answer can say what it lacks.
package history

import (
	"net/netip"
	"strings"
	"unicode"
	"unsafe"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// longestStep is the longest time between two samples that the second speaks for. Nothing is known of a longer one.
	longestStep = 3000
	// A Part is copied whole each time that it grows, so it is kept short.
	longestPart, mostSpans = 600_000, 8
	// longestPoorSpan keeps a link's figures near the time that they explain.
	longestPoorSpan = 60_000
)

// Span is a time in which one layer was sent, for one reason. Its figures are the worst of that time.
type Span struct {
	Interval
	Layer    media.Layer   `json:"layer"`
	Why      control.Why   `json:"why"`
	Delayed  bool          `json:"delayed,omitempty"`
	Broken   bool          `json:"broken,omitempty"`
	RTTMs    float32       `json:"rtt_ms"`
	Loss     float32       `json:"loss"`
	Capacity units.Bitrate `json:"capacity"`         // zero if it was not measured
	Detail   string        `json:"detail,omitempty"` // the reason at its end, if that says more than Why
}

func spanOf(during Interval, s Sample) Span {
	span := Span{Interval: during, Layer: s.Layer, Why: s.Why, Delayed: s.Delayed, Broken: s.Broken, RTTMs: s.RTTMs, Loss: s.Loss, Capacity: s.Capacity}
	if reason := s.Reason(); reason != s.Why.String() {
		span.Detail = reason
	}
	return span
}

// good reports whether the viewer was sent all that it wanted.
func (s Span) good() bool {
	return s.Layer != media.NoLayer && (s.Why == control.Best || s.Why == control.Capped) || s.Why == control.Paused
}

func (s Span) reason() string {
	switch {
	case s.Detail != "":
		return s.Detail
	case s.Layer == media.NoLayer && s.Why == control.Best:
		return "no video was sent; the cause is not known"
	}
	return s.Why.String()
}

// absorb extends s over the Span that follows it, if that tells the same story.
func (s *Span) absorb(next Span) bool {
	if s.Layer != next.Layer || s.Why != next.Why || s.Delayed != next.Delayed || s.Broken != next.Broken || beforeFigures(s.Detail) != beforeFigures(next.Detail) || !s.good() && s.length() >= longestPoorSpan {
		return false
	}
	s.To, s.Detail, s.RTTMs, s.Loss = next.To, next.Detail, max(s.RTTMs, next.RTTMs), max(s.Loss, next.Loss)
	if s.Capacity == 0 || next.Capacity != 0 && next.Capacity < s.Capacity {
		s.Capacity = next.Capacity
	}
	return true
}

func beforeFigures(reason string) string {
	if i := strings.IndexFunc(reason, unicode.IsDigit); i >= 0 {
		return reason[:i]
	}
	return reason
}

// Viewer is whose session it was.
type Viewer struct {
	Session session.ID `json:"session"`
	Viewing string     `json:"viewing,omitempty"` // the client's own name for all its sessions
	Name    string     `json:"name"`              // from the token
	Token   string     `json:"token,omitempty"`   // its ID
	Camera  string     `json:"camera"`
	Address netip.Addr `json:"address"`
}

// Part is some of one session's time. Its Spans, of which it has at least one, adjoin.
type Part struct {
	Relay session.Address `json:"relay"`
	Viewer
	Spans []Span `json:"spans"`
}

type partKey struct {
	relay   session.Address
	session session.ID
	from    int64
}

func (p *Part) key() partKey     { return partKey{p.Relay, p.Session, p.Spans[0].From} }
func (p *Part) during() Interval { return Interval{p.Spans[0].From, p.Spans[len(p.Spans)-1].To} }

// weight is the Part's share of an answer, in units of about 100 bytes of JSON.
func (p *Part) weight() int { return 2 + (len(p.Name)+len(p.Token))/32 + len(p.Spans) }

// Weight is what Store.Find's limit counts.
func Weight(parts []Part) (sum int) {
	for i := range parts {
		sum += parts[i].weight()
	}
	return sum
}

// size is the memory that the Part takes in a Store.
func (p *Part) size() int64 {
	const indexing = 200 // its element in the list, its slot in the map, and the allocator's rounding
	size := int(unsafe.Sizeof(entry{})) + indexing + len(p.Relay) + len(p.Viewing) + len(p.Name) + len(p.Token) + len(p.Camera) + cap(p.Spans)*int(unsafe.Sizeof(Span{}))
	for i := range p.Spans {
		size += len(p.Spans[i].Detail)
	}
	return int64(size)
}

// extend adds the Span that follows, unless the Part is full.
func (p *Part) extend(next Span) bool {
	switch last := &p.Spans[len(p.Spans)-1]; {
	case last.length() == 0: // a session's first sample only shows when it began
		*last = next
	case p.during().length() >= longestPart:
		return false
	case last.absorb(next):
	case len(p.Spans) == mostSpans:
		return false
	default:
		p.Spans = append(p.Spans, next)
	}
	return true
}
