package tap

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/icholy/digest"
)

var errChallenge = errors.New("its server asks for a kind of digest that is unknown")

// login answers one server's challenges, by a digest (RFC 7616) if it offers that, or else in clear (RFC 7617).
// It remembers the last, so that each segment of a playlist takes one request.
type login struct {
	mu         sync.Mutex
	challenged bool
	digest     *digest.Challenge
	count      int // of requests with that
}

// send makes a request, and makes it again if the server answers with a challenge. The user may be nil.
func (l *login) send(by http.RoundTripper, r *http.Request, user *url.Userinfo) (*http.Response, error) {
	if user == nil {
		return by.RoundTrip(r)
	}
	answer, err := by.RoundTrip(l.sign(r, user))
	if err != nil || answer.StatusCode != http.StatusUnauthorized {
		return answer, err
	}
	discard(answer)
	if err := l.heed(answer.Header); err != nil {
		return nil, err
	}
	r = l.sign(r, user)
	for _, cookie := range answer.Cookies() { // some cameras tie their challenge to one
		r.AddCookie(cookie)
	}
	return by.RoundTrip(r)
}

func (l *login) heed(header http.Header) error {
	challenge, err := digest.FindChallenge(header)
	if err != nil && slices.ContainsFunc(header.Values("WWW-Authenticate"), digest.IsDigest) {
		return errChallenge
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.challenged, l.digest, l.count = true, challenge, 0
	return nil
}

func (l *login) sign(r *http.Request, user *url.Userinfo) *http.Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	r = r.Clone(r.Context())
	password, _ := user.Password()
	if l.digest != nil {
		l.count++
		options := digest.Options{Method: r.Method, URI: r.URL.RequestURI(), Count: l.count, Username: user.Username(), Password: password}
		if signed, err := digest.Digest(l.digest, options); err == nil { // or the server refuses it
			r.Header.Set("Authorization", signed.String())
		}
	} else if l.challenged {
		r.SetBasicAuth(user.Username(), password)
	}
	return r
}
