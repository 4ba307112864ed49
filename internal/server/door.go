package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/share"
	"github.com/steadycast/steadycast/internal/server/signin"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// door decides who may do what.
type door struct {
	keys   keySources       // nil if the relay runs open
	people *signin.Provider // nil if nobody signs in
	links  *share.Links     // nil if none can be made
	secret token.Secrets
	// plainHTTP says that tokens may have crossed a network unencrypted.
	plainHTTP bool
	edge      string // the name of the edge that the relay is of, if any
	// checking bounds the signatures being checked at once. Anybody can ask for
	// that, and with a crowd of them runnable the loop would wait its turn.
	checking chan struct{}
	// othersOpen says that some other relay is ready, and so has keys.
	othersOpen atomic.Bool
	revoked    atomic.Pointer[revocation.List]
	postdated  postdated
	// revokedMarks follows revoked, before any session is ended for that.
	revokedMarks atomic.Pointer[revocation.Marks]
	// behind says that the relay has yet to learn what was revoked while it was away.
	behind atomic.Bool
	// stateful says that the relay has a state directory.
	stateful bool
}

// The scopes of the credentials that relays show each other.
const reportScope = "report"

func pullScope(camera string) string { return "pull/" + camera }

func (s *Server) openDoor() error {
	s.door = &door{secret: s.config.secrets(), plainHTTP: s.config.plainHTTP(), checking: make(chan struct{}, max(1, transport.Cores()/4))}
	if s.door.stateful = s.config.StateDir != ""; s.config.Open {
		return nil
	}
	for _, place := range s.config.Keys {
		source, err := watchKeys(place)
		if errors.Is(err, token.ErrPassedOver) && !errors.Is(err, token.ErrTooManyKeys) && len(source.current()) > 0 {
			s.log.Warn("loaded in part", "error", err)
		} else if err != nil {
			return mistake("--keys: %w", err)
		}
		s.door.keys, s.files = append(s.door.keys, source), append(s.files, source)
	}
	if len(s.door.keys.current()) == 0 {
		return mistake("--keys: %s has no key, so nobody could be admitted; make one with: steadycast token keygen", s.door.keys[0].paths[0])
	}
	return openSignIn(s)
}

// bearer returns a request's token. Some cameras have no setting but a URL.
func bearer(r *http.Request) string {
	if scheme, text, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") && text != "" {
		return strings.TrimSpace(text)
	}
	return cmp.Or(whip.WebSocketToken(r), r.URL.Query().Get("token"))
}

// read returns a request's token or credential, unless it should not have come as it did.
func (d *door) read(r *http.Request) (string, *problem) {
	if !d.plainHTTP && cameUnencrypted(r) { // with no token too, so that nobody is asked for one
		return "", unencrypted
	}
	text := bearer(r)
	if err := token.CheckSize(text); err != nil {
		const status = http.StatusRequestHeaderFieldsTooLarge
		return "", refuse(status, "%s: %v", http.StatusText(status), err)
	}
	return text, nil
}

var catchingUp = refuse(http.StatusServiceUnavailable, "this relay admits nobody until another has told it what is revoked; try another, or see its log")

// check returns what a client's token allows.
func (d *door) check(r *http.Request) (token.Pass, *problem) {
	if d.behind.Load() {
		return token.Pass{}, catchingUp
	}
	if d.keys == nil {
		open := token.Everything
		open.Inspection = token.WholeInspection
		return token.Pass{Grant: open}, nil
	}
	text, no := d.read(r)
	if no != nil {
		return token.Pass{}, no
	}
	pass, err := d.identify(r.Context(), text)
	if err == token.ErrMissing && d.edge != "" {
		err = fmt.Errorf("%w; %s%s", err, token.ThisIsTheEdge, d.edge)
	}
	d.postdated.note(time.Now(), pass, d.revoked.Load())
	if err == nil && d.revoked.Load().Revokes(pass) {
		err = token.ErrRevoked
	}
	if err == nil && d.revoked.Load().SignedOut(pass) {
		err = signin.ErrSignedOut
	}
	if err == token.ErrRevoked && pass.Link != nil {
		err = share.ErrRevoked
	}
	if err != nil {
		return pass, refuse(statusOf(err), "%v", err)
	}
	return pass, nil
}

// identify returns the Pass of a link, a token or a sign-in. An issuer may make the last two with one key.
func (d *door) identify(ctx context.Context, text string) (token.Pass, error) {
	switch {
	case token.LooksLikeLink(text) && d.links == nil:
		return token.Pass{}, errNoLinks
	case token.LooksLikeLink(text):
		return d.links.Check(ctx, text)
	}
	pass, err := d.verify(text, time.Now())
	if pass.Grant.Empty() && d.people.MayHaveMade(text) {
		return d.people.Check(ctx, text)
	}
	return pass, err
}

// statusOf returns that of a refusal at the door. With 503, a client tries again and elsewhere.
func statusOf(err error) int {
	switch {
	case errors.Is(err, signin.ErrUnreached), errors.Is(err, share.ErrUnchecked), errors.Is(err, errNoLinks):
		return http.StatusServiceUnavailable
	case errors.Is(err, signin.ErrNoRights):
		return http.StatusForbidden
	}
	return http.StatusUnauthorized
}

func (d *door) verify(text string, now time.Time) (token.Pass, error) {
	d.checking <- struct{}{}
	defer func() { <-d.checking }()
	return d.keys.current().CheckAt(d.edge, text, now)
}

// onceGood returns the Pass of a request's token, if nothing but its expiry is wrong with it.
func (d *door) onceGood(r *http.Request) (token.Pass, bool) {
	said, _ := token.Inspect(bearer(r))
	pass, err := d.verify(bearer(r), said.Expires.Add(-time.Second))
	return pass, err == nil && pass.Expires.Before(time.Now()) && !d.revoked.Load().Revokes(pass)
}

// checkPeer lets in only the cluster's own relays, even if this one runs open.
func (d *door) checkPeer(r *http.Request, scope string) (token.Pass, *problem) {
	text, no := d.read(r)
	if no != nil {
		return token.Pass{}, no
	}
	pass, err := d.secret.Pass(text, scope, time.Now())
	if err != nil {
		return pass, refuse(http.StatusUnauthorized, "%v", err)
	}
	return pass, nil
}

// admit returns the Pass on which a session may be had.
func (d *door) admit(r *http.Request, want session.Request) (token.Pass, *problem) {
	if want.Edge != "" {
		return d.admitEdge(r, want)
	}
	if want.Role == session.Pull {
		return d.checkPeer(r, pullScope(want.Camera))
	}
	pass, no := d.check(r)
	if no != nil {
		return pass, no
	}
	if want.Role == session.Watch && !pass.MayWatch(want.Camera) || want.Role == session.Publish && !pass.MayPublish(want.Camera) {
		return pass, forbid(pass, want)
	}
	return pass, nil
}

// checkRight returns the Pass of a request that has some right to the camera in its path.
// A refusal says that it may not do the deed, and names the flag that gives the right.
func (d *door) checkRight(r *http.Request, has func(token.Pass, string) bool, deed, flag string) (token.Pass, *problem) {
	camera := r.PathValue("camera")
	if err := token.CheckCamera(camera); err != nil {
		return token.Pass{}, refuse(http.StatusBadRequest, "%v", err)
	}
	switch pass, no := d.check(r); {
	case no != nil || has(pass, camera):
		return pass, no
	case pass.Person != nil:
		return pass, refuse(http.StatusForbidden, "none of your groups may %s %s", deed, camera)
	case pass.Link != nil:
		return pass, refuse(http.StatusForbidden, "this link does not let its holder %s %s", deed, camera)
	default:
		return pass, refuse(http.StatusForbidden, "this token may not %s %s; ask for one made with %s %[2]s", deed, camera, flag)
	}
}

// forbid says in its holder's terms that a Pass does not allow a session.
func forbid(pass token.Pass, want session.Request) *problem {
	switch {
	case pass.Person != nil:
		return refuse(http.StatusForbidden, "none of your groups may %s %s", verb(want.Role), want.Camera)
	case pass.Link != nil:
		return refuse(http.StatusForbidden, "this link shows only %s, and shows it live only within its span of time", pass.Link.Camera)
	}
	return refuse(http.StatusForbidden, "this token may not %[1]s %[2]s; ask for one made with --%[1]s %[2]s", verb(want.Role), want.Camera)
}

// lapsed returns why a Pass no longer holds, or nil.
func (d *door) lapsed(pass token.Pass, now time.Time) error {
	switch {
	case pass.Expires.IsZero() && pass.Edge != "" && d.keys != nil: // it was remembered from when the door was open
		return token.ErrMissing
	case pass.Expires.IsZero(): // from an open door
		return nil
	case pass.Link != nil:
		return d.linkLapsed(pass, now)
	case now.After(pass.Expires):
		return token.ErrExpired
	case d.revoked.Load().Revokes(pass):
		return token.ErrRevoked
	case d.revoked.Load().SignedOut(pass):
		return signin.ErrSignedOut
	case pass.Person != nil:
		return d.people.Lapsed(pass)
	case pass.KeyID != "" && !d.keys.current().Has(pass.KeyID):
		return fmt.Errorf("key %s, which signed the token, has been withdrawn", pass.KeyID)
	default:
		return nil
	}
}

func (d *door) linkLapsed(pass token.Pass, now time.Time) error {
	switch {
	case now.After(pass.Expires):
		return share.ErrSpanOver
	case d.revoked.Load().Revokes(pass):
		return share.ErrRevoked
	}
	return d.links.Lapsed(pass)
}

func verb(role session.Role) string {
	return [...]string{session.Watch: "watch", session.Publish: "publish", session.Pull: "pull"}[role]
}

// shut reports whether no token can be good.
func (d *door) shut() bool { return d.behind.Load() || d.keys != nil && len(d.keys.current()) == 0 }
