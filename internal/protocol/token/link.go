package token

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A link is shown in place of a token. It is a random text that says nothing: what it allows is stored, under its ID.
const linkPrefix = "link_"

var linkText = regexp.MustCompile(`^` + linkPrefix + `[A-Z2-7]{26}$`)

// Link is what a Pass has beyond its Grant when that comes from a link. The Grant has the camera only while it may be watched live.
type Link struct {
	Camera string
	Opens  *Span // of that camera's recordings; nil is none
	// LiveFrom is since when it may be watched, while it may.
	LiveFrom time.Time
	// Expires is when the link does. The Pass ends sooner while it allows watching: with the link's span.
	Expires time.Time
	// Maker is the sign-in that made it, whose revocation ends it.
	Maker Pass
}

// ForDownloads returns the Pass on which recordings and findings are sent. A link's outlasts its live span, and allows no watching.
func (p Pass) ForDownloads() Pass {
	if p.Link != nil {
		p.Watch, p.Expires = nil, p.Link.Expires
	}
	return p
}

// NewLink returns the text of one, which has 128 random bits.
func NewLink() string { return linkPrefix + rand.Text()[:26] }

// linkMarkLength is how many of a link's last letters are a mark. One guess in a million has a right one.
const linkMarkLength = 4

// MarkedLink returns the text of a new link, whose end is made from the rest and the secret. To others it is as random as any.
func (s Secret) MarkedLink() string {
	text := NewLink()
	return s.withLinkMark(text[:len(text)-linkMarkLength])
}

func (s Secret) withLinkMark(start string) string {
	return start + s.Mark("link " + start)[:linkMarkLength]
}

// MadeLink reports whether one of the secrets made a link's text. That says nothing of what it opens, but tells it from a guess.
func (ss Secrets) MadeLink(text string) bool {
	return linkText.MatchString(text) && slices.ContainsFunc(ss, func(s Secret) bool {
		return s != "" && hmac.Equal([]byte(text), []byte(s.withLinkMark(text[:len(text)-linkMarkLength])))
	})
}

// LooksLikeLink reports whether a text is meant as a link, though it may be cut short.
func LooksLikeLink(text string) bool { return strings.HasPrefix(text, linkPrefix) }

// LinkID returns the ID by which a link is stored, logged and revoked. The link cannot be worked out from that.
func LinkID(text string) (id string, ok bool) {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text))), linkText.MatchString(text)
}

func (l *Link) opens(camera string) (Span, error) {
	if camera != l.Camera || l.Opens == nil {
		return Span{}, ErrLinkOpensNone
	}
	return *l.Opens, nil
}
