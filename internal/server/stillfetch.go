package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	peerStillPath = "/peer/still/"
	// stillPatience is how long a still may bring nothing. A large one takes seconds to make, behind three others.
	stillPatience = 30 * time.Second
	// followEvery is how often a camera is looked for, while its still is awaited or on its way.
	followEvery = 250 * time.Millisecond
)

// stillQuery is what one relay asks of the camera's.
type stillQuery struct {
	Camera string          `json:"-"`
	Holder string          `json:"holder"`
	Via    session.Address `json:"via,omitempty"` // the relay that asks
	still.Request
}

// stillBody is a still, from some byte on.
type stillBody struct {
	still.Description
	filmed time.Time // by this relay's clock, and no later than the truth
	from   int
	io.Reader
	close func()
}

func (b stillBody) writeHeader(w http.ResponseWriter) {
	header, status := w.Header(), http.StatusOK
	header.Set(still.Header, b.String())
	header.Set("Content-Type", b.Type)
	header.Set("Content-Length", strconv.Itoa(b.Size-b.from))
	header.Set("ETag", `"`+b.SHA256+`"`)
	header.Set("X-Accel-Buffering", "no") // or nginx would gather it into bursts
	if b.from > 0 {
		status = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", b.from, b.Size-1, b.Size))
	}
	w.WriteHeader(status)
}

// answers reports whether a description, and a body of that length, can be the answer.
func (q stillQuery) answers(d still.Description, length int64) bool {
	asked := q.Run == 0 || d.Frame == q.Frame || d.Run == q.Run && d.Source == still.Keyframe
	return asked && length == int64(d.Size-q.Start(d))
}

var cameraUnreached = refuse(http.StatusServiceUnavailable, "the camera or its relay does not answer; try again")

// fetchStill asks wherever the camera publishes, and again if it moves. Once some has come, no 404 is believed: the camera is between two relays.
func (s *stills) fetchStill(ctx context.Context, q stillQuery, begun bool) (stillBody, *problem) {
	for end := time.Now().Add(stillPatience); ; time.Sleep(followEvery) {
		body, no := s.tryStill(ctx, q, end)
		if no == nil || no.status != http.StatusServiceUnavailable && (!begun || no.status == http.StatusGone) || ctx.Err() != nil || time.Now().After(end) {
			return body, no
		}
	}
}

// stillWay is whom to ask: the camera's relay, and if that is relay.Upstream, which of the cluster's.
type stillWay struct{ origin, gate session.Address }

// givesWayTo reports whether the relay that was asked is no longer the one to ask. An edge forgets where a camera is that nobody watches.
func (w stillWay) givesWayTo(next stillWay) bool {
	return next.origin != w.origin && next.origin != "" || w.origin == relay.Upstream && next.gate != w.gate
}

func (s *stills) stillWay(ctx context.Context, camera string) stillWay {
	way, _ := ask(ctx, s.Server, func(r *relay.Relay, now units.Instant) (way stillWay) {
		if way.origin = r.StillOrigin(now, camera); s.upstream != nil {
			way.gate = r.StillGate(now, camera)
		}
		return way
	})
	if s.upstream != nil && way.gate == "" {
		way.gate, _ = s.upstream.relayToAsk()
	}
	return way
}

func (s *stills) tryStill(ctx context.Context, q stillQuery, end time.Time) (body stillBody, no *problem) {
	way := s.stillWay(ctx, q.Camera)
	if way.origin == "" {
		return body, s.denyStill(ctx, q.Camera)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(time.Until(end), cancel).Stop()
	go func() { // a relay that is paused or cut off closes no connection
		defer cancel()
		for now := way; ctx.Err() == nil && !way.givesWayTo(now); now = s.stillWay(ctx, q.Camera) {
			time.Sleep(followEvery)
		}
	}()
	if way.origin == s.addrs.URL {
		body, no = s.ownStill(ctx, q)
	} else {
		body, no = s.peerStill(ctx, way, q)
	}
	if no != nil && no.status == http.StatusMisdirectedRequest {
		no = s.denyStill(ctx, q.Camera)
	}
	if body.close = cancel; no != nil {
		cancel()
	}
	return body, no
}

// denyStill says that there is no such camera, if that can be known.
func (s *stills) denyStill(ctx context.Context, camera string) *problem {
	if refusal := s.confirmMissing(ctx, camera); refusal != nil {
		return refuse(whip.Status(refusal.Reason, false), "%s", refusal.Detail)
	}
	return cameraUnreached
}

func (s *stills) peerStill(ctx context.Context, way stillWay, q stillQuery) (stillBody, *problem) {
	peer := way.origin
	q.Via = s.addrs.URL
	text, _ := json.Marshal(q)
	dialer, target, credential := s.peers, string(peer)+peerStillPath+q.Camera+"?", s.config.Secret.Credential(pullScope(q.Camera), time.Now())
	if peer == relay.Upstream {
		dialer, target, credential = s.upstream.stillAt(way.gate, q.Camera)
	}
	began, connected := time.Now(), new(atomic.Int64) // no question leaves before its connection is made
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(int64(time.Since(began))) }})
	response, err := dialer.Transfer(traced, http.MethodGet, target+"query="+url.QueryEscape(string(text)), credential, http.Header{}, nil, 0)
	if err != nil {
		return stillBody{}, cameraUnreached
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	if d, err := still.Parse(response.Header.Get(still.Header)); err == nil && q.answers(d, response.ContentLength) {
		filmed := filmedAt(began.Add(time.Duration(connected.Load())), response.Header, d)
		return stillBody{Description: d, filmed: filmed, from: q.Start(d), Reader: response.Body}, nil
	}
	switch said, ok := whip.ProblemOf(response); {
	case !ok && response.StatusCode == http.StatusNotFound:
		return stillBody{}, refuse(http.StatusNotImplemented, "the camera's relay, %s, gives no stills; upgrade it", peer)
	case !ok || response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden: // not the viewer's token
		return stillBody{}, cameraUnreached
	default:
		return stillBody{}, &problem{response.StatusCode, said}
	}
}

// resumed reads a still to its end, though its camera's relay fails.
type resumed struct {
	server *stills
	ctx    context.Context
	query  stillQuery
	body   stillBody
}

func (r *resumed) Read(b []byte) (int, error) {
	for r.body.from < r.body.Size {
		silence := time.AfterFunc(stillPatience/2, r.body.close)
		n, _ := r.body.Read(b) // an error comes again
		silence.Stop()
		if r.body.from += n; n > 0 {
			return n, nil
		}
		r.body.close()
		time.Sleep(followEvery)
		r.query.Frame, r.query.SHA256, r.query.From = r.body.Frame, r.body.SHA256, r.body.from
		rest, no := r.server.fetchStill(r.ctx, r.query, true)
		if no != nil {
			return 0, errors.New(no.Error)
		}
		if rest.SHA256 != r.body.SHA256 || rest.from != r.body.from {
			rest.close()
			return 0, errors.New("the rest of that still is not kept")
		}
		r.body = rest
	}
	return 0, io.EOF
}

func (r *resumed) Close() { r.body.close() }
