package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport"
)

// upload is a still that its publisher has begun to send.
type upload struct {
	still.Description
	length int64
	*io.PipeReader
}

var stillRefusals = map[still.Reason]*problem{
	still.Busy: refuse(http.StatusServiceUnavailable, "the camera is busy with other stills, or could not send this one; try again"),
	still.Gone: refuse(http.StatusGone, "that frame is not kept: a camera keeps only those that it has sent in the last minute"),

	still.TooLarge: refuse(http.StatusBadGateway, "a proxy in front of the relays refused the camera's still as too large (413); let it pass bodies of 16 MB, as nginx does with client_max_body_size 16m"),
}

func (s *stills) serveStillToPeer(w http.ResponseWriter, r *http.Request) *problem {
	q := stillQuery{Camera: r.PathValue("camera")}
	if _, no := s.door.checkPeer(r, pullScope(q.Camera)); no != nil {
		return no
	}
	if json.Unmarshal([]byte(r.URL.Query().Get("query")), &q) != nil {
		return refuse(http.StatusBadRequest, "that asks for no still")
	}
	ctx, cancel := s.stillContext(w, r)
	defer cancel()
	link, _ := ask(ctx, s.Server, func(r *relay.Relay, _ units.Instant) string { return r.StillLink(q.Via) })
	return s.sendAcross(ctx, w, connOf(r), link, q, func(q stillQuery) (stillBody, *problem) { return s.ownStill(ctx, q) })
}

// ownStill gets a still of a camera that publishes here. It holds its place until ctx ends.
func (s *stills) ownStill(ctx context.Context, q stillQuery) (stillBody, *problem) {
	release, ok := s.reserve(map[string]int{"camera " + q.Camera: still.AtOnce, "camera " + q.Camera + " " + q.Holder: stillsPerTokenAndCamera})
	if !ok {
		return stillBody{}, refuse(http.StatusTooManyRequests, "a camera sends %d stills at once, and %d for one token; try again in a moment", still.AtOnce, stillsPerTokenAndCamera)
	}
	context.AfterFunc(ctx, release)

	call := &relay.StillCall{Camera: q.Camera, Ask: still.Ask{Ticket: rand.Text(), Parts: true, Request: q.Request}}
	uploads, name := make(chan upload), q.Camera+" "+call.Ask.Ticket
	s.awaited.Store(name, uploads)
	defer s.awaited.Delete(name)
	for {
		switch news, err := ask(ctx, s.Server, func(r *relay.Relay, now units.Instant) relay.StillNews { return r.PursueStill(now, call) }); {
		case err != nil:
			return stillBody{}, cameraUnreached
		case news.Absent:
			return stillBody{}, refuse(http.StatusMisdirectedRequest, "the camera does not publish here")
		case news.Replaced:
			return stillBody{}, refuse(http.StatusGone, "that frame is of another stream: the camera has restarted since, or another publisher has its name")
		case stillRefusals[news.Refused] != nil:
			return stillBody{}, stillRefusals[news.Refused]
		case news.Refused != "":
			return stillBody{}, refuse(http.StatusBadGateway, "the camera could not make a still of that frame; its log says why")
		case news.Keyframe != nil:
			d, data := still.OfKeyframe(news.Keyframe, time.Now().Add(-transport.Now().Sub(news.Keyframe.Captured)))
			d.FilmedBy = time.Now()
			d.OffsetMs = news.Offset.Milliseconds()
			return s.date(ctx, q.Camera, stillBody{Description: d, from: q.Start(d), Reader: bytes.NewReader(data[q.Start(d):])})
		}
		select {
		case u := <-uploads:
			context.AfterFunc(ctx, func() { u.Close() })
			length := u.length
			if length >= still.LeastPart { // whoever reads it resumes one that ends early
				length = max(length, int64(u.Size-q.Start(u.Description)))
			}
			if u.Source == still.Keyframe || !q.answers(u.Description, length) {
				return stillBody{}, refuse(http.StatusBadGateway, "the camera sent another still than was asked for")
			}
			return s.date(ctx, q.Camera, stillBody{Description: u.Description, from: q.Start(u.Description), Reader: u})
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return stillBody{}, cameraUnreached
		}
	}
}

// takeStill hands a publisher's upload to the request that waits for it.
func (s *stills) takeStill(w http.ResponseWriter, r *http.Request) *problem {
	w.Header().Set("Connection", "close") // or a refusal would wait for the rest of the body
	camera := r.PathValue("camera")
	pass, no := s.door.admit(r, session.Request{Role: session.Publish, Camera: camera})
	if no != nil {
		return no
	}
	defer s.abortIfRevoked(r, pass)()
	d, err := still.Parse(r.Header.Get(still.Header))
	if err != nil {
		return refuse(http.StatusBadRequest, "%v", err)
	}
	unwanted := refuse(http.StatusGone, "nobody is waiting for that still")
	uploads, ok := s.awaited.LoadAndDelete(camera + " " + r.URL.Query().Get("ticket"))
	if !ok {
		return unwanted
	}
	ctx, cancel := s.stillContext(w, r)
	defer cancel()
	end, _ := ctx.Deadline()
	http.NewResponseController(w).SetReadDeadline(end)
	reader, writer := io.Pipe()
	defer writer.Close()
	select {
	case uploads.(chan upload) <- upload{d, r.ContentLength, reader}:
	case <-time.After(loopPatience):
		return unwanted
	}
	if _, err := io.Copy(writer, r.Body); err != nil {
		return unwanted
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
