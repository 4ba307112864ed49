// Package token makes and checks the signed, expiring tokens (RFC 7519) that
// say who may watch or publish which cameras.
//
// Relays hold only public keys, so each checks a token alone, and one that is
// broken into cannot mint any. Relays know each other by a Secret instead.
package token

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// audience keeps out tokens that a firm's key signed for another service.
const audience = "steadycast"

// Grant is what a token allows. Cameras are named by patterns, as in "turbine-*".
type Grant struct {
	Watch   []string `json:"watch,omitempty"`
	Publish []string `json:"publish,omitempty"`
	Operate bool     `json:"operate,omitempty"` // read the operator's API
	Inspection
	// Recordings is the time of which it opens the recordings of what it may watch. With nil, Pass.Opens says what that is.
	Recordings *Span `json:"steadycast_recordings,omitempty"`
	// Sessions is the most that it may have on one relay at once, so that one
	// holder cannot fill the relay. Zero is no limit.
	Sessions int `json:"sessions,omitempty"`
	// Rank orders publishers that send under one camera's name: the highest is shown.
	Rank uint32 `json:"rank,omitempty"`
	// Edge makes it the credential of the edge with that name, whose relays may pull what it may watch.
	// The claim's name is one that a firm's own issuer will not have used for something else.
	Edge string `json:"steadycast_edge,omitempty"`
	// At makes it good only at the edge with that name, which therefore cannot use it elsewhere. It is carried in "aud".
	At string `json:"-"`
}

// Everything is what a relay that runs open grants to anybody.
var Everything = Grant{Watch: []string{"*"}, Publish: []string{"*"}, Operate: true, Recordings: &Span{}}

// Empty reports whether g allows nothing.
func (g Grant) Empty() bool { return len(g.Watch)+len(g.Publish)+len(g.Pilot) == 0 && !g.Operate }

// MayWatch reports whether g allows watching the camera.
func (g Grant) MayWatch(camera string) bool { return g.Edge == "" && matches(g.Watch, camera) }

// MayPublish reports whether g allows publishing as the camera.
func (g Grant) MayPublish(camera string) bool { return matches(g.Publish, camera) }

func matches(patterns []string, camera string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		ok, _ := path.Match(pattern, camera) // a malformed pattern matches nothing
		return ok
	})
}

// Validate returns an error for a Grant that no token should have.
func (g Grant) Validate() error {
	for _, pattern := range slices.Concat(g.Watch, g.Publish, g.Direct, g.Pilot, g.Findings) {
		if _, err := path.Match(pattern, ""); err != nil || !cameraPattern.MatchString(pattern) {
			return fmt.Errorf("%q is no camera pattern; write a name, or one with wildcards such as turbine-*", pattern)
		}
	}
	return g.validateEdge()
}

// Names appear in URLs, logs and NATS subjects, and need escaping in none.
var (
	cameraName    = regexp.MustCompile(`^[\w-]{1,64}$`)
	cameraPattern = regexp.MustCompile(`^[\w*?[\]^-]+$`)
)

// CheckCamera returns an error if name cannot be a camera's.
func CheckCamera(name string) error {
	if !cameraName.MatchString(name) {
		return fmt.Errorf("%.70q is no camera name; use 1 to 64 letters, digits, - and _", name)
	}
	return nil
}

// Pass is a token that has been checked.
type Pass struct {
	Grant
	ID      string    // by which it is logged and revoked
	Issued  time.Time // zero if it does not say
	Subject string    // who holds it, for logs and operators
	Expires time.Time // zero for never
	KeyID   string    // the key that signed it
	// BadRank says that it has a "rank" which is no whole number in Rank's range, and so counts as 0.
	// A firm's own issuer may mean something else by that claim.
	BadRank bool
	// Person is set if its holder has signed in, and so has the rights of their groups.
	Person *Person
	// Link is set if its holder has shown a link.
	Link *Link
}

// Person is what a Pass has beyond its Grant when that comes from groups.
type Person struct {
	Groups []string // those that the relay knows
	Share  []string // patterns of the cameras for which they may make links
	// Renewed is when their ID token was made, and so since when they are known to have those groups. It is zero if that does not say.
	Renewed time.Time
	// Session is the provider's own name for their browser's session there, if its ID token has a sid.
	Session string
	// Openings stand in for Grant.Recordings, since each group opens its own time of its own cameras.
	Openings []Opening
}

type claims struct {
	jwt.RegisteredClaims
	Grant
}
