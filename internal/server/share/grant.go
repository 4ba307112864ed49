package share

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/oneline"
	"github.com/steadycast/steadycast/internal/base/strictjson"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/signin"
)

const (
	longestLife  = 30 * 24 * time.Hour
	longestLabel = 80 // characters
	// mostSessions is how many one link may have on a relay, standbys included.
	mostSessions = 16
)

// Why a request is refused. Each is wrapped by an error that says more.
var (
	ErrInvalid   = errors.New("no such link can be made")
	ErrForbidden = errors.New("that is not allowed")
	ErrNotFound  = errors.New("nothing was revoked")
)

// Why a link opens nothing.
var (
	ErrCutShort = errors.New("the link is not whole; copy all of it again, as it was sent")
	ErrUnknown  = errors.New("there is no such link; copy all of it again, or ask for a new one")
	ErrRevoked  = errors.New("the link has been revoked")
	ErrExpired  = errors.New("the link has expired; ask whoever sent it for a new one")
	ErrSpanOver = errors.New("the link's time is over")
	ErrOrphaned = errors.New("whoever made the link may no longer share this camera")
)

// Terms is what a link is asked to allow.
type Terms struct {
	Camera string `json:"camera"`
	Label  string `json:"label"` // whom it is for
	// The camera may be watched live from From until just before To.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Recordings says that those of that span may be opened too, until Expires.
	Recordings bool      `json:"recordings"`
	Expires    time.Time `json:"expires"`
	// Findings says that those of that span may be seen as well.
	Findings bool `json:"findings,omitempty"`
}

// ReadTerms takes no other member, since a misspelt one could allow more than was meant.
func ReadTerms(body io.Reader) (t Terms, _ error) {
	if err := strictjson.Read(body, &t); err != nil {
		return t, fmt.Errorf(`%w: send JSON such as {"camera": "drone-1", "label": "Bo", "to": "2027-01-08T12:00:00Z"}: %w`, ErrInvalid, err)
	}
	return t, nil
}

// Grant is what is stored of a link.
type Grant struct {
	versioned
	Terms
	Made  time.Time `json:"made"`
	Maker Maker     `json:"maker"`
}

// Maker is the sign-in that made a link.
type Maker struct {
	Name     string    `json:"name"`
	ID       string    `json:"id"`
	SignedIn time.Time `json:"signed_in,omitzero"`
	Groups   []string  `json:"groups"`
}

func (m Maker) pass() token.Pass { return token.Pass{ID: m.ID, Subject: m.Name, Issued: m.SignedIn} }

// rights returns what those of the maker's groups that may share allow now, which a link never exceeds.
func (m Maker) rights(groups signin.Groups, now time.Time) token.Pass {
	return groups.Sharing().Entitle(m.pass(), m.Groups, now)
}

// grantFor returns the Grant for some Terms, if a Pass may give it. From is now by default, and Expires is To.
func grantFor(t Terms, by token.Pass, groups signin.Groups, now time.Time) (Grant, error) {
	if by.Person == nil {
		return Grant{}, fmt.Errorf("%w: only a person who has signed in can make a link", ErrForbidden)
	}
	exact := func(t time.Time) time.Time { return t.UTC().Truncate(time.Millisecond) } // as recordings are dated
	t.Label = strings.TrimSpace(t.Label)
	t.From, t.To, t.Expires = exact(cmp.Or(t.From, now)), exact(t.To), exact(cmp.Or(t.Expires, t.To))
	if err := t.validate(now); err != nil {
		return Grant{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	g := Grant{versioned{version}, t, exact(now), Maker{by.Subject, by.ID, by.Issued.UTC(), by.Person.Groups}}
	rights := g.Maker.rights(groups, now)
	switch own, err := rights.OpensOf(t.Camera); {
	case !rights.MayWatch(t.Camera):
		return Grant{}, fmt.Errorf("%w: none of your groups may share %s", ErrForbidden, t.Camera)
	case t.Recordings && err != nil:
		return Grant{}, fmt.Errorf("%w: none of your groups may share the recordings of %s", ErrForbidden, t.Camera)
	case t.Findings && !rights.MayKeepFindings(t.Camera):
		return Grant{}, fmt.Errorf("%w: none of your groups may share the findings of %s", ErrForbidden, t.Camera)
	case t.Recordings && !own.Has(t.From):
		return Grant{}, fmt.Errorf("%w: you may share the recordings of %s %s", ErrForbidden, t.Camera, own)
	}
	return g, nil
}

func (t Terms) validate(now time.Time) error {
	switch {
	case oneline.IsBlank(t.Label) || oneline.Check(t.Label, longestLabel) != nil:
		return fmt.Errorf("its label must say whom it is for, in one line of up to %d characters", longestLabel)
	case t.From.Unix() < 0 || !t.To.After(t.From):
		return errors.New("its span needs an end, and must begin before that and after 1970")
	case !t.Expires.After(now):
		return errors.New("it would be over already; to share a past flight, include its recordings, and say when the link expires")
	case t.Expires.Before(t.To):
		return errors.New("it would expire before its span ends")
	case t.Expires.After(now.Add(longestLife)):
		return fmt.Errorf("a link lasts for %d days at most", longestLife/(24*time.Hour))
	case t.Findings && !t.Recordings:
		return errors.New("findings come with their clips, so it needs the recordings too")
	case t.Expires.After(t.To) && !t.Recordings:
		return errors.New("without recordings it ends with its span, so it takes no later expiry")
	}
	return token.CheckCamera(t.Camera)
}

// isLive takes a span that had begun when the link was made as begun, whatever this relay's clock says.
func (g Grant) isLive(now time.Time) bool {
	begun := !g.From.After(g.Made) || !now.Before(g.From)
	return begun && now.Before(g.To)
}

// holder returns the link's Pass, with all by which it can be revoked, and no rights yet.
func (g Grant) holder(id string) token.Pass {
	return token.Pass{
		ID: id, Subject: fmt.Sprintf("%s (link from %s)", g.Label, g.Maker.Name), Issued: g.Made, Expires: g.Expires,
		Grant: token.Grant{Sessions: mostSessions}, Link: &token.Link{Camera: g.Camera, Expires: g.Expires, Maker: g.Maker.pass()},
	}
}

// pass returns what the link allows at a time.
func (g Grant) pass(id string, groups signin.Groups, now time.Time) (token.Pass, error) {
	rights := g.Maker.rights(groups, now)
	switch {
	case !now.Before(g.Expires):
		return token.Pass{}, ErrExpired
	case !rights.MayWatch(g.Camera):
		return token.Pass{}, ErrOrphaned
	}
	pass := g.holder(id)
	if g.isLive(now) {
		pass.Watch, pass.Link.LiveFrom, pass.Expires = []string{g.Camera}, latest(g.Made, g.From), g.To
	}
	if own, err := rights.OpensOf(g.Camera); g.Recordings && err == nil && own.From.Before(g.To) {
		pass.Link.Opens = &token.Span{From: latest(g.From, own.From), To: g.To}
	}
	if g.Findings && rights.MayKeepFindings(g.Camera) {
		pass.Findings = []string{g.Camera}
	}
	return pass, nil
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
