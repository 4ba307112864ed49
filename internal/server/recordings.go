package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"mime"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// What a relay spends on recordings is bounded, so that live video keeps its cores and its memory.
const (
	// Small clips, which scrubbing asks for, have memory of their own, so that downloads keep nobody from that.
	smallClip, smallClipMemory, largeClipMemory = 48 << 20, 256 << 20, 2 * archive.MaxClipBytes
	// So many bytes a second are read from the store. Opening a piece, and listing one, count for as many as cost the same CPU.
	storeRate, openCost, listCost = 64 << 20, 64 << 10, 4 << 10
	// So many requests may be listing at once. One waits so long for its turn, or for memory.
	listers, turnPatience = 8, 5 * time.Second
)

// recordings is a store, within those bounds.
type recordings struct {
	store                 archive.Store
	pace                  *rate.Limiter
	listing, small, large *semaphore.Weighted
	complain              rate.Sometimes
}

func (s *Server) openRecordings() error {
	if s.config.Store == "" {
		return nil
	}
	store, err := archive.OpenStore(s.config.Store)
	if err != nil {
		return mistake("--store: %w", err)
	}
	s.recordings = &recordings{
		store: store, complain: rate.Sometimes{Interval: 10 * time.Second}, pace: rate.NewLimiter(storeRate, storeRate/16),
		listing: semaphore.NewWeighted(listers), small: semaphore.NewWeighted(smallClipMemory), large: semaphore.NewWeighted(largeClipMemory),
	}
	return nil
}

// Pieces implements archive.Store.
func (r *recordings) Pieces(ctx context.Context, camera string, from time.Time) iter.Seq2[archive.Piece, error] {
	return func(yield func(archive.Piece, error) bool) {
		r.pace.WaitN(ctx, 2*openCost) // if ctx has ended, the store says so
		for p, err := range r.store.Pieces(ctx, camera, from) {
			if err = cmp.Or(err, r.pace.WaitN(ctx, listCost)); !yield(p, err) || err != nil {
				return
			}
		}
	}
}

// Open implements archive.Store.
func (r *recordings) Open(ctx context.Context, camera string, p archive.Piece) (io.ReadCloser, error) {
	for owed := int(p.Size) + openCost; owed > 0; owed -= 4 * openCost { // in turns, so that a small piece does not wait for a large one
		if err := r.pace.WaitN(ctx, min(owed, 4*openCost)); err != nil {
			return nil, err
		}
	}
	return r.store.Open(ctx, camera, p)
}

var errBusy = &archive.Refusal{Status: http.StatusServiceUnavailable, Why: "this relay is serving as many recordings as it may; try again in a moment, or ask another"}

func acquire(ctx context.Context, from *semaphore.Weighted, n int64) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if from.Acquire(ctx, n) != nil {
		return nil, errBusy
	}
	return func() { from.Release(n) }, nil
}

func (s *Server) routeRecordings(mux *http.ServeMux) {
	mux.Handle("GET "+archive.Path+"{camera}", gzhttp.GzipHandler(s.api(s.forRecordings((*recordings).list))))
	mux.Handle("GET "+archive.Path+"{camera}/clip", s.crowd.paceDownloads(s.api(s.forRecordings((*recordings).clip))))
}

// forRecordings lets in whoever may watch the camera.
func (s *Server) forRecordings(serve func(*recordings, http.ResponseWriter, *http.Request, archive.Request) error) handler {
	return func(w http.ResponseWriter, r *http.Request) *problem {
		camera := r.PathValue("camera")
		if err := token.CheckCamera(camera); err != nil {
			return refuse(http.StatusBadRequest, "%v", err)
		}
		pass, no := s.door.admit(r, session.Request{Role: session.Watch, Camera: camera})
		if no != nil {
			return no
		}
		if s.recordings == nil {
			return refuse(http.StatusNotImplemented, "this relay knows nothing of recordings, since it was started without --store")
		}
		request, err := archive.ParseRequest(camera, r.URL.Query())
		if err != nil {
			return refuse(http.StatusBadRequest, "%v", err)
		}
		http.NewResponseController(w).SetWriteDeadline(time.Time{})
		w = passWriter{w, func() error { return s.door.lapsed(pass, time.Now()) }}
		ctx, cancel := context.WithTimeout(r.Context(), archive.MostPreparing)
		defer cancel()
		err = serve(s.recordings, w, r.WithContext(ctx), request)
		var refusal *archive.Refusal
		switch {
		case err == nil || r.Context().Err() != nil:
			return nil
		case errors.As(err, &refusal):
			reply(w, refusal.Status, refusal)
			return nil
		}
		s.recordings.complain.Do(func() { s.log.Warn("a recording cannot be read", "camera", camera, "why", err) })
		if errors.Is(err, archive.ErrCorrupt) {
			return refuse(http.StatusBadGateway, "%v", err)
		}
		return refuse(http.StatusServiceUnavailable, "what is recorded is not known, since the store cannot be read; the relay's log says why")
	}
}

func (r *recordings) list(w http.ResponseWriter, asked *http.Request, request archive.Request) error {
	release, err := acquire(asked.Context(), r.listing, 1)
	if err != nil {
		return err
	}
	listing, err := archive.List(asked.Context(), r, request.Camera, request.From, request.To, time.Now())
	if release(); err == nil {
		reply(w, http.StatusOK, listing)
	}
	return err
}

func (r *recordings) clip(w http.ResponseWriter, asked *http.Request, request archive.Request) error {
	ctx := asked.Context()
	release, err := acquire(ctx, r.listing, 1)
	if err != nil {
		return err
	}
	plan, err := archive.PlanClip(ctx, r, request)
	if release(); err != nil {
		return err
	}
	memory := r.large
	if plan.Bytes <= smallClip {
		memory = r.small
	}
	if release, err = acquire(ctx, memory, plan.Bytes); err != nil {
		return err
	}
	defer release()
	clip, err := plan.Cut(ctx, r)
	if err != nil {
		return err
	}
	header := w.Header()
	clip.AddTo(header)
	header.Add("Access-Control-Expose-Headers", "Content-Disposition, "+archive.LabelHeaders)
	header.Set("Content-Type", "video/mp4")
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": clip.FileName(request.Camera)}))
	header.Set("ETag", `"`+clip.SHA256+`"`)
	http.ServeContent(w, asked, "", time.Time{}, clip)
	return nil
}

// passWriter lets an answer take as long as it makes progress, and its token holds.
type passWriter struct {
	http.ResponseWriter
	lapsed func() error
}

func (w passWriter) Write(b []byte) (int, error) {
	if w.lapsed() != nil {
		panic(http.ErrAbortHandler) // so that what was sent cannot pass for all of it
	}
	http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(3 * requestLimit))
	return w.ResponseWriter.Write(b)
}
