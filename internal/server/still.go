package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/send/scavenge"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// A still passes from the publisher to its relay (stillorigin.go), on to the relay that was asked (stillfetch.go),
// and to the viewer (here). No relay stores it, so any of them may fail, and the rest is asked for by its digest.

// The most stills under way: on a relay, on a relay for one token, and of one camera for one token.
const stillsPerRelay, stillsPerToken, stillsPerTokenAndCamera = 32, 8, still.AtOnce / 2

// stills serves them, and knows those that are under way.
type stills struct {
	*Server
	counts
	mu    sync.Mutex
	links map[string]*farLink

	awaited sync.Map // a chan upload, by camera and ticket
	rooms   rooms
}

func routeStills(server *Server, handle func(string, handler)) {
	s := &stills{Server: server, links: map[string]*farLink{}, rooms: rooms{bySession: map[session.ID]scavenge.Room{}}}
	handle("GET "+still.Path+"{camera}", s.serveStill)
	handle("PUT "+still.Path+"{camera}", s.takeStill)
	handle("GET "+peerStillPath+"{camera}", s.serveStillToPeer)
	handle("GET "+edgeStillPath+"{camera}", s.serveStillToEdge)
}

func (s *stills) serveStill(w http.ResponseWriter, r *http.Request) *problem {
	camera, query := r.PathValue("camera"), r.URL.Query()
	entitled, no := s.entitle(r, session.Request{Role: session.Watch, Camera: camera})
	if no != nil {
		return no
	}
	request, no := readStillRequest(r)
	if no != nil {
		return no
	}
	w.Header().Add("Access-Control-Expose-Headers", still.Header+", ETag, Content-Range, Content-Disposition")
	q, key := stillQuery{Camera: camera, Holder: stillHolder(r, entitled.pass), Request: request}, query.Get("session")
	limits := map[string]int{"relay": stillsPerRelay, "token " + q.Holder: stillsPerToken}
	reserving := r.Method == http.MethodHead // the camera makes the still now, and keeps it for a later request
	if key != "" && !reserving {
		limits["session "+key] = 1 // or each would take all its room
	}
	release, ok := s.reserve(limits)
	if !ok {
		return refuse(http.StatusTooManyRequests, "too many stills are on their way: a relay sends %d at once, %d to a token, and one to a session; try again in a moment", stillsPerRelay, stillsPerToken)
	}
	defer release()
	ctx, cancel := s.stillContext(w, r)
	defer cancel()
	defer s.abortIfRevoked(r, entitled.pass)()

	link := &viewerLink{server: s, ctx: ctx, pass: entitled.pass}
	admitted := time.Now()
	if key != "" {
		viewer, here := s.sessions.find(key)
		if !here {
			return s.passStillOn(ctx, w, r, entitled.pass)
		}
		if viewer.request.Camera == camera {
			admitted = viewer.began // perhaps with a token that has since been renewed
		}
		link.session = viewer.id
		defer link.forget()
		room, fed := link.room()
		if !fed {
			return noVideo
		}
		q.Rate = room.Likely()
	}
	bound := s.boundStills(entitled.pass, camera, admitted)
	if link.session != 0 {
		bound = s.shownTo(ctx, link.session, bound)
	}
	body, no := bound.fetch(ctx, q, func() (stillBody, *problem) { return s.fetchStill(ctx, q, false) })
	if no != nil {
		return no
	}
	rest := &resumed{server: s, ctx: ctx, query: q, body: body}
	defer rest.Close()
	q.compare(&body.Description)
	if !body.Exact && query.Get("exact") == "1" {
		return refuse(http.StatusConflict, "this camera's encoder makes no stills, and the nearest frame that the relay has is %+d ms from that one; leave out exact=1 to have it", body.OffsetMs)
	}
	w.Header().Set("Content-Disposition", fmt.Sprintf(`inline; filename="%s_%d_%d%s"`, camera, body.Run, body.Timestamp, body.Extension()))
	body.writeHeader(w)
	if !reserving {
		stream(w, whip.Paced(rest, link.await))
	}
	return nil
}

// compare says whether a still is of the frame that was asked for. A keyframe is the newest only while it could be shown live.
func (q stillQuery) compare(d *still.Description) {
	if q.Run != 0 {
		d.Exact, d.OffsetMs = d.Frame == q.Frame, d.Timestamp.Sub(q.Timestamp).Milliseconds()
	} else if d.Exact = d.Source != still.Keyframe || -d.OffsetMs <= media.Deadline.Milliseconds(); d.Exact {
		d.OffsetMs = 0
	}
}

// stillContext gives a request the time that a still may take, in place of the server's own limits.
func (s *stills) stillContext(w http.ResponseWriter, r *http.Request) (context.Context, func()) {
	end := time.Now().Add(still.Longest)
	http.NewResponseController(w).SetWriteDeadline(end.Add(time.Second))
	return context.WithDeadline(r.Context(), end)
}

var (
	noVideo  = refuse(http.StatusServiceUnavailable, "that session is sent no video; give the one that is, or none")
	restFrom = regexp.MustCompile(`^bytes=(\d{1,9})-$`)
)

func readStillRequest(r *http.Request) (request still.Request, _ *problem) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return request, refuse(http.StatusBadRequest, "the query cannot be read: %v", err)
	}
	for name := range query {
		// A misspelt timestamp would otherwise bring the newest frame.
		if !strings.Contains(" run timestamp quality exact session token passed ", " "+name+" ") {
			return request, refuse(http.StatusBadRequest, "a still has no parameter %.20q; it takes run, timestamp, quality, exact and session", name)
		}
	}
	if query.Has("run") || query.Has("timestamp") {
		run, badRun := strconv.ParseUint(query.Get("run"), 10, 32)
		timestamp, badTimestamp := strconv.ParseUint(query.Get("timestamp"), 10, 32)
		if run == 0 || badRun != nil || badTimestamp != nil {
			return request, refuse(http.StatusBadRequest, "a frame is named by its run and its timestamp, which are numbers of 32 bits; give both, or neither for the newest")
		}
		request.Frame = still.Frame{Run: uint32(run), Timestamp: media.Timestamp(timestamp)}
	}
	request.Best, request.Preview = query.Get("quality") == "best", query.Get("quality") == "preview"
	if query.Has("quality") && !request.Best && !request.Preview || query.Has("exact") && query.Get("exact") != "1" {
		return request, refuse(http.StatusBadRequest, "give quality=best, quality=preview or exact=1, or leave them out")
	}
	if request.Preview && request.Run != 0 {
		return request, refuse(http.StatusBadRequest, "a preview is of the newest frame; leave out run and timestamp")
	}
	// Two stills of one frame may differ, so a part is sent only of one that is named (RFC 9110 §13.1.5).
	if from, digest := restFrom.FindStringSubmatch(r.Header.Get("Range")), strings.Trim(r.Header.Get("If-Range"), `"`); from != nil && still.IsDigest(digest) {
		request.SHA256 = digest
		request.From, _ = strconv.Atoi(from[1])
	}
	return request, nil
}

// stillHolder names whose share a request counts toward: its token's, or at an open door its address's.
func stillHolder(r *http.Request, pass token.Pass) string {
	text := addressOf(r.RemoteAddr).String()
	if pass.Sessions = 1; !pass.Expires.IsZero() {
		text = holderOf(r, pass)
	}
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text)))
}

// passStillOn has a session's own relay answer, since only that one knows its link. A balancer may choose any.
func (s *stills) passStillOn(ctx context.Context, w http.ResponseWriter, r *http.Request, pass token.Pass) *problem {
	query := r.URL.Query()
	owner, _ := s.ownerOf(query.Get("session"))
	if owner == "" || query.Has("passed") {
		return noVideo
	}
	query.Set("passed", "1")
	query.Del("token")
	target := url.URL{Path: r.URL.Path, RawQuery: query.Encode()}
	response, err := s.peers.Transfer(ctx, r.Method, string(owner)+target.String(), bearer(r), http.Header{"Range": r.Header["Range"], "If-Range": r.Header["If-Range"]}, nil, 0)
	if err != nil {
		return noVideo
	}
	defer response.Body.Close()
	if err := s.door.lapsed(pass, time.Now()); err != nil {
		return refuse(statusOf(err), "%v", err)
	}
	for name, values := range response.Header {
		w.Header()[name] = values
	}
	w.WriteHeader(response.StatusCode)
	stream(w, response.Body)
	return nil
}

// stream writes each part as it comes. A body that ends short of its Content-Length is an error to any client.
func stream(w http.ResponseWriter, body io.Reader) {
	control, buffer := http.NewResponseController(w), make([]byte, 32<<10)
	for err := control.Flush(); err == nil; {
		n, readErr := body.Read(buffer)
		_, writeErr := w.Write(buffer[:n])
		err = cmp.Or(readErr, writeErr, control.Flush())
	}
}
