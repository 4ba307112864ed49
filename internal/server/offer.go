package server

import (
	"cmp"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// offer returns the handler that answers one role's offers.
func (s *Server) offer(role session.Role) handler {
	return func(w http.ResponseWriter, r *http.Request) *problem {
		query := r.URL.Query()
		want := whip.Request(role, cmp.Or(r.PathValue("camera"), query.Get("stream")), query)
		want.Insist = want.Insist || !want.Steered && wouldDropToken(r)
		accepted, no := s.entitle(r, want)
		if no != nil {
			return no
		}
		offer, no := readOffer(w, r)
		if no == nil {
			no = s.crowd.awaitTurn(r.Context(), len(offer))
		}
		if no != nil {
			return no
		}
		accepted.viewing = viewingOf(query, offer)
		want.Holder, want.Viewing = s.asHolder(accepted.pass), accepted.viewing
		if role == session.Publish {
			s.identifyPublisher(&want, r, accepted.pass)
		}
		ctx := transport.WithCall(r.Context(), callOf(r))
		var answer string
		var missing bool
		admit := func() (id session.ID, refusal *session.Refusal) {
			id, answer, refusal = s.endpoint.Accept(ctx, want, offer)
			if !want.Steered && refusal != nil && refusal.Reason == session.Elsewhere && (!s.mayRedirect(r, refusal.Relay) || s.leadsNowhere(r, want, refusal.Relay)) {
				want.Insist = true
				id, answer, refusal = s.endpoint.Accept(ctx, want, offer)
			}
			missing = role == session.Watch && refusal != nil && (refusal.Reason == session.NoCamera || refusal.Reason == session.NotKnown)
			return id, refusal
		}
		key, no := s.enrol(w, r, &accepted, admit)
		if missing && (s.clustered() || s.upstream != nil || len(s.sample.Load().snapshot.Edges) > 0) { // asking takes a while, and so holds no place of its token's
			confirm := s.confirmMissingAtLength
			if want.Steered {
				confirm = s.confirmMissing
			}
			if refusal := confirm(r.Context(), want.Camera); refusal != nil {
				return s.turnAway(w, r, want, *refusal)
			}
			key, no = s.enrol(w, r, &accepted, admit)
		}
		if no != nil {
			return no
		}
		s.endpoint.Expect(addressOf(r.RemoteAddr))
		if role == session.Publish {
			s.upstream.lookForNamesake(r.Context(), want.Camera)
		}
		if role == session.Publish && !want.Steered {
			s.await(r.Context(), func(now units.Instant) *cluster.Round { return s.relay.AuditCamera(now, want.Camera) })
		}
		w.Header().Set("Location", s.sessionURL(query, key))
		w.Header().Set(whip.NameHeader, string(s.addrs.URL))
		w.Header().Set("Content-Type", whip.SDP)
		w.Header().Set("Content-Length", strconv.Itoa(len(answer))) // not every camera reads chunks
		w.WriteHeader(http.StatusCreated)
		io.WriteString(w, answer)
		return nil
	}
}

// entitle returns the session that a request's token allows, which has no ID yet.
func (s *Server) entitle(r *http.Request, want session.Request) (resource, *problem) {
	if err := token.CheckCamera(want.Camera); err != nil {
		return resource{}, refuse(http.StatusBadRequest, "%v", err)
	}
	if want.Role != session.Pull && s.door.shut() && !s.door.behind.Load() && s.door.othersOpen.Load() { // a 401 would end a client whose token is good at the others
		return resource{}, refuse(http.StatusServiceUnavailable, "this relay has no keys, and admits nobody; try another")
	}
	pass, no := s.door.admit(r, want)
	if no != nil {
		return resource{}, no
	}
	if relay.IsMesh(want) && !s.clustered() {
		return resource{}, refuse(http.StatusConflict, "this relay is in no cluster; give it --peers, --nats or --bus-listen")
	}
	return resource{request: want, pass: pass, holder: holderOf(r, pass), began: time.Now()}, nil
}

// enrol has the relay admit a session, within its token's count, and returns its key.
func (s *Server) enrol(w http.ResponseWriter, r *http.Request, entitled *resource, admit func() (session.ID, *session.Refusal)) (string, *problem) {
	reserve := func() bool { return s.sessions.reserve(entitled.holder, entitled.pass.Sessions) }
	if !reserve() && !(s.makeWay(r, entitled) && reserve()) {
		return "", tooMany(entitled.pass)
	}
	var refusal *session.Refusal
	if entitled.id, refusal = admit(); refusal != nil {
		s.sessions.release(entitled.holder)
		return "", s.turnAway(w, r, entitled.request, *refusal)
	}
	s.log.Info("session accepted", entitled.attrs("from", r.RemoteAddr)...)
	entitled.key = s.newKey()
	return s.sessions.add(*entitled), nil
}

func tooMany(pass token.Pass) *problem {
	return refuse(http.StatusTooManyRequests, "this token already has its %d sessions on this relay; close some, or ask for a token with more", pass.Sessions)
}

// wouldDropToken reports whether a redirect would cost a request its token: a
// browser sends no Authorization on to another origin. Such a client is served
// where it asks, at the price of a copy between relays.
func wouldDropToken(r *http.Request) bool {
	return r.Header.Get("Origin") != "" && r.Header.Get("Authorization") != ""
}

// sessionURL is a path, which is right by whatever name a client knows the relay.
// But one that was redirected may resolve a path against the relay that it first asked.
func (s *Server) sessionURL(query url.Values, key string) string {
	if query.Has("redirects") {
		return string(s.addrs.URL) + "/session/" + key
	}
	return "/session/" + key
}

// holderOf names a token by what was signed. The signature is left out, since
// one token can be given several.
func holderOf(r *http.Request, pass token.Pass) string {
	if pass.Sessions == 0 {
		return ""
	}
	if pass.Link != nil {
		return pass.ID
	}
	text := bearer(r)
	return text[:strings.LastIndexByte(text, '.')]
}

func (s *Server) asHolder(pass token.Pass) session.Holder {
	return session.Holder{ID: pass.ID, Mark: revocation.MarkOf(s.config.Secret, pass), Unlimited: pass.Sessions <= 0}
}

func readOffer(w http.ResponseWriter, r *http.Request) (string, *problem) {
	if mediaType(r) != whip.SDP {
		return "", refuse(http.StatusUnsupportedMediaType, "an offer is SDP; send it with \"Content-Type: %s\"", whip.SDP)
	}
	offer, err := io.ReadAll(http.MaxBytesReader(w, r.Body, whip.MaxSDP))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return "", refuse(http.StatusRequestEntityTooLarge, "the offer is over %d KB; offer fewer codecs", whip.MaxSDP>>10)
	} else if err != nil {
		return "", refuse(http.StatusRequestTimeout, "the offer did not arrive whole within %v", requestLimit)
	}
	return string(offer), nil
}

func mediaType(r *http.Request) string {
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return kind
}

// maxRedirects ends a client's tour of relays that are all full.
const maxRedirects = 5

// turnAway passes on the relay's refusal. A plain client cannot read where else
// to go, so whenever there is such a place, it is redirected.
func (s *Server) turnAway(w http.ResponseWriter, r *http.Request, want session.Request, refusal session.Refusal) *problem {
	query := r.URL.Query()
	redirects, _ := strconv.Atoi(query.Get("redirects"))
	switch {
	case want.Steered || refusal.Relay == "":
	case redirects >= maxRedirects, !s.mayRedirect(r, refusal.Relay):
		refusal.Reason = session.Busy
	default:
		refusal.Reason = session.Elsewhere
		query.Set("redirects", strconv.Itoa(redirects+1))
		query.Set("insist", "1") // or relays whose news differs would pass it back and forth
		w.Header().Set("Location", string(refusal.Relay)+r.URL.EscapedPath()+"?"+query.Encode())
	}
	status := whip.Status(refusal.Reason, want.Steered)
	return &problem{status, whip.Problem{Error: cmp.Or(refusal.Detail, http.StatusText(status)), Relay: refusal.Relay, RetryAfterMs: refusal.RetryAfter.Milliseconds()}}
}

// describe answers the GET and HEAD with which players ask what a URL is (RFC 9725 §4.1).
func describe(w http.ResponseWriter, _ *http.Request) *problem {
	w.Header().Set("Content-Type", whip.SDP)
	w.Header().Set("Content-Length", "0")
	return nil
}

var noSession = refuse(http.StatusNotFound, "there is no such session; it may have ended")

// hangUp ends a session. Its URL is proof enough: only who made the offer was
// told it, and a camera whose token was in the offer's URL sends none here.
func (s *Server) hangUp(w http.ResponseWriter, r *http.Request) *problem {
	found, ok := s.sessions.take(r.PathValue("key"))
	if !ok {
		return s.passOn(w, r)
	}
	s.end(found, session.Refusal{Reason: session.Ended})
	return nil
}

// patch takes trickled candidates, which an ICE-lite relay has no use for, or
// with no body renews a session's token.
func (s *Server) patch(w http.ResponseWriter, r *http.Request) *problem {
	found, ok := s.sessions.find(r.PathValue("key"))
	switch {
	case !ok && r.ContentLength == 0:
		return s.passOn(w, r)
	case !ok && !s.mayBeAnothers(r.PathValue("key")): // any relay can answer what follows
		return noSession
	case r.ContentLength == 0:
		pass, no := s.door.admit(r, found.request)
		if no != nil && no.status == http.StatusForbidden && pass.Edge != "" && pass.Edge == found.request.Edge { // an edge does not go back to its last token
			s.end(found, session.Refusal{Reason: session.Denied, Detail: no.Error})
		}
		if no != nil {
			return no
		}
		if !s.sessions.renew(found.key, pass, holderOf(r, pass)) {
			return tooMany(pass)
		}
		if pass.ID != found.pass.ID {
			s.endpoint.Do(s.life, func(units.Instant) { s.relay.Renewed(found.id, s.asHolder(pass)) })
		}
	case mediaType(r) != "application/trickle-ice-sdpfrag":
		return refuse(http.StatusUnsupportedMediaType, "a session takes application/trickle-ice-sdpfrag, or no body and a new token")
	case strings.Trim(r.Header.Get("If-Match"), `"`) == "*": // RFC 9725 §4.3.3
		return refuse(http.StatusUnprocessableEntity, "ICE cannot be restarted; make a new offer")
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
