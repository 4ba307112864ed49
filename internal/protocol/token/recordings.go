package token

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

// Span is a time of which recordings may be opened: from From until just before To.
// A zero end sets no bound, so the zero Span is all time.
type Span struct{ From, To time.Time }

// Why a token opens no recording, and why one is refused altogether.
var (
	ErrUndated    = errors.New(`this token opens no recordings, since it does not say when it was made; ask for one with an "iat", or one made with --recordings`)
	ErrRecordings = errors.New(`the token's "steadycast_recordings" must be "all", or {"from": SECONDS} with perhaps a later "to", in seconds since 1970`)
)

// Why a person, and a link, open no recording of a camera.
var (
	ErrNoGroupOpens  = errors.New("none of your groups may open this camera's recordings")
	ErrLinkOpensNone = errors.New("this link opens no recordings of that camera")
)

// Opening is a time of which the recordings of some cameras may be opened.
type Opening struct {
	Cameras []string // patterns
	From    time.Time
}

func (p *Person) opens(camera string) (span Span, err error) {
	err = ErrNoGroupOpens
	for _, o := range p.Openings {
		if matches(o.Cameras, camera) && (err != nil || o.From.Before(span.From)) {
			span, err = Span{From: o.From}, nil
		}
	}
	return span, err
}

// OpensOf is Opens for one camera. A token must also be allowed to watch that.
func (p Pass) OpensOf(camera string) (Span, error) {
	switch {
	case p.Person != nil:
		return p.Person.opens(camera)
	case p.Link != nil:
		return p.Link.opens(camera)
	}
	return p.Opens()
}

// Opens returns the time of which a token opens recordings. That is what it was granted, or else all since it was made.
func (p Pass) Opens() (Span, error) {
	switch {
	case p.Person != nil || p.Link != nil: // only OpensOf can say
		return Span{}, ErrNoGroupOpens
	case p.Recordings != nil:
		return *p.Recordings, nil
	case p.Issued.Unix() <= 0: // an issuer's unset field may come out as 0
		return Span{}, ErrUndated
	}
	return Span{From: p.Issued}, nil
}

// Has reports whether an instant is in s.
func (s Span) Has(t time.Time) bool { return !t.Before(s.From) && (s.To.IsZero() || t.Before(s.To)) }

// String returns words that can follow "opens recordings".
func (s Span) String() string {
	from, to := s.From.UTC().Format(time.RFC3339Nano), s.To.UTC().Format(time.RFC3339Nano)
	switch {
	case !s.To.IsZero():
		return fmt.Sprintf("only from %s to %s", from, to)
	case !s.From.IsZero():
		return fmt.Sprintf("only from %s on", from)
	}
	return "of any time"
}

// ParseSpan reads "all", "FROM/TO", "FROM" with no end, or a duration, which is so long before now with no end.
func ParseSpan(text string, now time.Time) (Span, error) {
	if text == "all" {
		return Span{}, nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago > 0 {
		return spanOf(new(seconds(now.Add(-ago).Truncate(time.Second))), nil)
	}
	var ends [2]*float64
	for i, end := range strings.SplitN(text, "/", 2) {
		t, err := time.Parse(time.RFC3339, end)
		if err != nil {
			return Span{}, fmt.Errorf("%.70q is no span; write all, a length such as 48h, a time such as 2027-01-08T10:00:00Z, or two times with a / between them", text)
		}
		ends[i] = new(seconds(t))
	}
	span, err := spanOf(ends[0], ends[1])
	if err != nil {
		return Span{}, fmt.Errorf("%.70q is no span; it must end after it begins, and lie between the years 1970 and 9998", text)
	}
	return span, nil
}

func seconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }

// spanOf needs a start, so that a portal whose variable is unset does not grant all of the past.
func spanOf(from, to *float64) (s Span, err error) {
	date := func(seconds float64) time.Time {
		if seconds < 0 || seconds >= float64(lastDate.Unix()) { // as one in milliseconds is
			err = ErrRecordings
		}
		return time.UnixMilli(int64(math.Round(1000 * seconds))).UTC()
	}
	if from == nil || to != nil && *to <= *from {
		return Span{}, ErrRecordings
	}
	s.From = date(*from)
	if to != nil {
		s.To = date(*to)
	}
	return s, err
}

// spanClaim has its ends as a JWT has dates.
type spanClaim struct {
	From *float64 `json:"from"`
	To   *float64 `json:"to,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (s Span) MarshalJSON() ([]byte, error) {
	if s == (Span{}) {
		return json.Marshal("all")
	}
	claim := spanClaim{From: new(max(0, seconds(s.From)))}
	if !s.To.IsZero() {
		claim.To = new(seconds(s.To))
	}
	return json.Marshal(claim)
}

// UnmarshalJSON implements json.Unmarshaler. It takes no other member, since a misspelt "to" would open more than was meant.
func (s *Span) UnmarshalJSON(text []byte) (err error) {
	if string(text) == `"all"` {
		*s = Span{}
		return nil
	}
	var claim spanClaim
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&claim) != nil {
		return ErrRecordings
	}
	*s, err = spanOf(claim.From, claim.To)
	return err
}
