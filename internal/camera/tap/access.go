package tap

import (
	"crypto/subtle"
	"net"
	"net/url"
	"strings"
)

// Access is who may be at a tap's far end, and what is said only to them.
// None of it goes into ffmpeg's arguments, which every user of the machine can read.
type Access struct {
	// User and Rest are the parts of the source's URL before its host, with the @, and after its port.
	User, Rest string
	// Pins are certificates that are taken whoever has signed them.
	Pins []Fingerprint
	// OnlyTCP refuses video that RTSP would push over UDP, where anybody could add to it.
	OnlyTCP bool
	// Refused is told of each caller that is turned away.
	Refused func(from net.Addr, why string)
	// Reached is told when the source's host takes a call over TCP, or refuses it.
	Reached func()
	// Answered is told when the link is timed: by an answer in RTSP or RTMP, or by any call over bare TCP, which has no other.
	Answered func()
}

// Refuse tells of a caller that is turned away.
func (a Access) Refuse(from net.Addr, why string) {
	if a.Refused != nil {
		a.Refused(from, why)
	}
}

// Credentials returns the URL's user and password, or nil.
func (a Access) Credentials() *url.Userinfo {
	user, password, _ := strings.Cut(strings.TrimSuffix(a.User, "@"), ":")
	if user+password == "" {
		return nil
	}
	return url.UserPassword(unescape(user), unescape(password))
}

// OpensTo reports whether a push to u has the source's path, and its query if it has one. With neither, any push has.
func (a Access) OpensTo(u *url.URL) bool {
	path, query, _ := strings.Cut(a.Rest, "?")
	path = tidy(unescape(path))
	return u != nil && (path == "" || same(path, tidy(u.Path))) && (query == "" || same(query, u.RawQuery))
}

// tidy drops the slashes that an encoder adds as it joins its server's URL to its key.
func tidy(path string) string {
	return strings.Join(strings.FieldsFunc(path, func(r rune) bool { return r == '/' }), "/")
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

// unescape leaves text with a stray % as it is.
func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}
