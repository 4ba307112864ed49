package whip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

const (
	// patience bounds a request. Machines give up on a slow relay much sooner.
	patience = 10 * time.Second
	// renewalsAtOnce is for each relay. One may pull a thousand cameras from another,
	// and as many TLS handshakes together would hold up the video of both.
	renewalsAtOnce = 4
)

// Dialer makes the requests of one client, or of one relay toward the others.
type Dialer struct {
	// Viewing, if set before the first request, names a viewer across its sessions, so that operators see them as one.
	Viewing string

	http  http.Client
	token func(session.Request) string
	// pooled says that it has only peerConnections to each relay, and keeps them.
	pooled bool

	mu       sync.Mutex
	sessions map[string]session.Request // the open ones, by URL
	renewals atomic.Uint64              // calls of Renew, which cannot reach a session that is still being offered
}

// NewDialer returns a Dialer that asks token for each request's bearer token.
// A nil roundTripper means the ordinary network. Only one from [Trust.Guard] keeps tokens from strangers.
func NewDialer(roundTripper http.RoundTripper, token func(session.Request) string) *Dialer {
	if roundTripper == nil {
		roundTripper = tether(ordinary())
	}
	guarded, _ := roundTripper.(*guard)
	return &Dialer{
		pooled: guarded != nil && guarded.transport != nil && guarded.transport.MaxConnsPerHost == peerConnections,
		http: http.Client{
			Transport: roundTripper, Timeout: patience,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		token:    token,
		sessions: map[string]session.Request{},
	}
}

func ordinary() *http.Transport {
	// A connection that sat out an outage is deep in TCP's back-off, and
	// HTTP/2 would queue every later offer behind it.
	var http1 http.Protocols
	http1.SetHTTP1(true)
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: Eagerly((&net.Dialer{Timeout: patience}).DialContext),
		Protocols: &http1, IdleConnTimeout: IdleFor, TLSHandshakeTimeout: patience,
	}
}

type otherToken struct{}

// WithToken has the requests that are made under a context show this token, and not the Dialer's.
func WithToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, otherToken{}, token)
}

func (d *Dialer) tokenFor(ctx context.Context, request session.Request) string {
	if token, ok := ctx.Value(otherToken{}).(string); ok {
		return token
	}
	return d.token(request)
}

// Signal is a transport.Signal.
func (d *Dialer) Signal(ctx context.Context, relay session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	renewals := d.renewals.Load()
	ctx = context.WithValue(ctx, joining{}, request.Purpose == session.Join)
	if request.Role == session.Watch && !request.Insist { // no other takes a seat before it opens
		var done func()
		ctx, done = lingering(ctx, answerTime)
		defer done()
	}
	way := wayTo(relay)
	response, body, err := d.do(way.traced(ctx), http.MethodPost, d.named(URL(relay, request), request), d.tokenFor(ctx, request), offer, MaxSDP)
	if err != nil {
		return transport.Answer{}, unreachable(relay, err)
	}
	if response.StatusCode != http.StatusCreated {
		return transport.Answer{}, d.unlessRenewed(renewals, refusal(response, body))
	}
	resource, forget := d.remember(response.Request.URL, response.Header.Get("Location"), request, renewals)
	name, _ := ParseAddress(response.Header.Get(NameHeader))
	if resource == "" {
		return transport.Answer{SDP: string(body), Name: name, Reached: way.reached()}, nil
	}
	return transport.Answer{SDP: string(body), Name: name, Reached: way.reached(), Hangup: func(ctx context.Context) {
		if forget(); request.Role == session.Watch {
			time.Sleep(offerFirst)
		}
		d.do(ctx, http.MethodDelete, resource, d.token(request), "", MaxSDP) // unheard, the relay times the session out
	}}, nil
}

// named adds the Viewing to a viewer's URL.
func (d *Dialer) named(target string, request session.Request) string {
	switch {
	case d.Viewing == "" || request.Role != session.Watch:
		return target
	case strings.Contains(target, "?"):
		return target + "&viewing=" + d.Viewing
	}
	return target + "?viewing=" + d.Viewing
}

// unlessRenewed keeps a client from giving up for a token that it has replaced since it asked.
func (d *Dialer) unlessRenewed(renewals uint64, no *session.Refusal) *session.Refusal {
	if no.Reason == session.Denied && d.renewals.Load() != renewals {
		no.Reason = session.Unreachable
	}
	return no
}

// remember lists a session for Renew, and returns its URL, if it has one. The
// token follows that URL, so it is taken only as a path on the relay that was asked.
func (d *Dialer) remember(asked *url.URL, location string, request session.Request, renewals uint64) (resource string, forget func()) {
	given, err := url.Parse(location)
	if err != nil || given.Path == "" {
		return "", func() {}
	}
	resource = asked.ResolveReference(&url.URL{Path: given.Path}).String()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sessions[resource] = request
	if d.renewals.Load() != renewals { // it was opened with the token before
		go d.renew(context.Background(), resource, request)
	}
	return resource, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.sessions, resource)
	}
}

// Renew shows the current token to every open session, which then lasts as long
// as it does. Of the failures it returns one, and a denial before any other.
func (d *Dialer) Renew(ctx context.Context) *session.Refusal {
	_, worst := d.Show(ctx)
	return worst
}

// Show is Renew, and also reports whether any relay took the token. One whose session has ended does not look at it.
func (d *Dialer) Show(ctx context.Context) (taken bool, worst *session.Refusal) {
	d.renewals.Add(1)
	var mu sync.Mutex
	var lanes sync.WaitGroup
	for _, queue := range d.sessionsByRelay() {
		heard := time.Now()
		for range min(len(queue), renewalsAtOnce) {
			lanes.Go(func() {
				for s := range queue {
					took, no := d.renew(ctx, s.resource, s.request)
					mu.Lock()
					taken = taken || took
					if no != nil && (worst == nil || no.Reason == session.Denied) {
						worst = no
					}
					if no == nil || no.Reason != session.Unreachable {
						heard = time.Now()
					}
					silent := time.Since(heard) >= patience // one failure among answers says nothing of the rest
					mu.Unlock()
					if silent {
						return // or a silent relay would be waited for once for each of its sessions
					}
				}
			})
		}
	}
	lanes.Wait()
	return taken, worst
}

type openSession struct {
	resource string
	request  session.Request
}

// sessionsByRelay returns the open sessions, in a closed queue for each relay.
func (d *Dialer) sessionsByRelay() (queues []chan openSession) {
	d.mu.Lock()
	defer d.mu.Unlock()
	byHost := map[string][]openSession{}
	for resource, request := range d.sessions {
		address, _ := url.Parse(resource) // it was written from a URL
		byHost[address.Host] = append(byHost[address.Host], openSession{resource, request})
	}
	for _, sessions := range byHost {
		queue := make(chan openSession, len(sessions))
		for _, s := range sessions {
			queue <- s
		}
		close(queue)
		queues = append(queues, queue)
	}
	return queues
}

func (d *Dialer) renew(ctx context.Context, resource string, request session.Request) (taken bool, no *session.Refusal) {
	switch response, body, err := d.do(ctx, http.MethodPatch, resource, d.tokenFor(ctx, request), "", MaxSDP); {
	case err != nil:
		return false, unreachable("a relay", err)
	case response.StatusCode == http.StatusNoContent, response.StatusCode == http.StatusNotFound: // it has ended meanwhile
		return response.StatusCode == http.StatusNoContent, nil
	default:
		return false, refusal(response, body)
	}
}

// Get fetches JSON from a relay's API.
func (d *Dialer) Get(ctx context.Context, relay session.Address, path, token string, into any) *session.Refusal {
	const maxJSON = 16 << 20
	response, body, err := d.do(ctx, http.MethodGet, string(relay)+path, token, "", maxJSON)
	switch {
	case err != nil:
		return unreachable(relay, err)
	case response.StatusCode != http.StatusOK:
		return refusal(response, body)
	case json.Unmarshal(body, into) != nil:
		return unreachable(relay, errors.New("what answered was no relay"))
	default:
		return nil
	}
}

// PassOn makes a client's request, which has no body, of another relay. It returns the status, and what came with a refusal.
func (d *Dialer) PassOn(ctx context.Context, relay session.Address, method, path, token string) (status int, problem Problem, err error) {
	response, body, err := d.do(ctx, method, string(relay)+path, token, "", MaxSDP)
	if err != nil {
		return 0, problem, err
	}
	if response.StatusCode >= http.StatusMultipleChoices && (json.Unmarshal(body, &problem) != nil || problem.Error == "") {
		return 0, problem, errors.New("what answered was no relay")
	}
	return response.StatusCode, problem, nil
}

// Close lets go of idle connections.
func (d *Dialer) Close() { d.http.CloseIdleConnections() }

func (d *Dialer) do(ctx context.Context, method, target, token, sdp string, limit int64) (*http.Response, []byte, error) {
	if d.pooled && method != http.MethodPost { // a relay does not admit an offer that has been withdrawn
		return seeThrough(ctx, func(ctx context.Context) (*http.Response, []byte, error) {
			return d.exchange(ctx, method, target, token, sdp, limit)
		})
	}
	return d.exchange(ctx, method, target, token, sdp, limit)
}

func (d *Dialer) exchange(ctx context.Context, method, target, token, sdp string, limit int64) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, strings.NewReader(sdp))
	if err != nil {
		return nil, nil, err
	}
	if sdp != "" {
		request.Header.Set("Content-Type", SDP)
		// This is not sent. It has the offer made again if a connection that was kept proves to be dead. A session that nobody takes up lapses.
		request.Header["Idempotency-Key"] = nil
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := d.http.Do(request)
	if err != nil {
		return nil, nil, errors.Unwrap(err) // the wrapper only repeats the URL, and a session's is secret
	}
	defer response.Body.Close()
	response.Request = request // a RoundTripper may have swapped it
	body, err := io.ReadAll(io.LimitReader(response.Body, limit))
	return response, body, err
}

func unreachable(relay session.Address, err error) *session.Refusal {
	if errors.Is(err, errGivenPlain) {
		return &session.Refusal{Reason: session.Denied, Detail: fmt.Sprintf("%s: %v", relay, errPlain)}
	}
	return &session.Refusal{Reason: session.Unreachable, Detail: fmt.Sprintf("cannot reach %s: %v", relay, err)}
}

func refusal(response *http.Response, body []byte) *session.Refusal {
	var problem Problem
	if json.Unmarshal(body, &problem) != nil || problem.Error == "" {
		if response.StatusCode == http.StatusRequestHeaderFieldsTooLarge { // nothing else of ours is long
			return &session.Refusal{Reason: session.Denied, Detail: "the token is too long for the proxy at " + response.Request.URL.Host + "; use one with fewer patterns, or raise the proxy's limit on headers"}
		}
		// It was a proxy that spoke, and another relay may do better.
		return &session.Refusal{Reason: session.Unreachable, Detail: response.Request.URL.Host + " answered " + response.Status + ", as no relay would"}
	}
	return problem.refusal(response.StatusCode)
}

func (p Problem) refusal(status int) *session.Refusal {
	better, _ := ParseAddress(string(p.Relay))
	return &session.Refusal{Reason: session.ReasonOf(status), Relay: better, Detail: p.Error, RetryAfter: time.Duration(p.RetryAfterMs) * time.Millisecond}
}
