package server

import (
	"context"
	"errors"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func (s *Server) routeRecordings(mux *router) {
	mux.Handle("GET /api/recordings", gzhttp.GzipHandler(s.api(s.recordedCameras)))
	mux.Handle("GET "+archive.Path+"{camera}", gzhttp.GzipHandler(s.api(s.forRecordings((*recordings).list))))
	mux.Handle("GET "+archive.Path+"{camera}/latest", s.api(s.forRecordings((*recordings).describeLatest)))
	mux.Handle("GET "+archive.Path+"{camera}/clip", s.crowd.paceDownloads(s.api(s.forRecordings(s.sharing.sendClip))))
}

// forRecordings lets in whoever may watch the camera, to the time that their token opens.
func (s *Server) forRecordings(serve func(*recordings, http.ResponseWriter, *http.Request, archive.Request, token.Pass) error) handler {
	return func(w http.ResponseWriter, r *http.Request) *problem {
		camera := r.PathValue("camera")
		if err := token.CheckCamera(camera); err != nil {
			return refuse(http.StatusBadRequest, "%v", err)
		}
		pass, no := s.door.check(r)
		if no == nil && !mayAskFor(pass, camera) {
			no = forbid(pass, session.Request{Role: session.Watch, Camera: camera})
		}
		if no != nil {
			return no
		}
		if s.recordings == nil {
			return noStore
		}
		request, err := archive.ParseRequest(camera, r.URL.Query())
		if err != nil {
			return refuse(http.StatusBadRequest, "%v", err)
		}
		span, err := pass.OpensOf(camera)
		if err != nil {
			return refuse(http.StatusForbidden, "%v", err)
		}
		request.Within, pass = archive.Window(span), pass.ForDownloads()
		http.NewResponseController(w).SetWriteDeadline(time.Time{})
		defer s.abortIfRevoked(r, pass)()
		w = passWriter{w, func() error { return s.door.lapsed(pass, time.Now()) }}
		ctx, cancel := context.WithTimeout(r.Context(), archive.MostPreparing)
		defer cancel()
		return s.explainStore(w, r, serve(s.recordings, w, r.WithContext(ctx), request, pass))
	}
}

var noStore = refuse(http.StatusNotImplemented, "this relay knows nothing of recordings, since it was started without --store")

// explainStore answers for an error, if there is one. The store's own words are only for the log.
func (s *Server) explainStore(w http.ResponseWriter, r *http.Request, err error) *problem {
	if err == nil {
		return nil
	}
	if refusal, ok := errors.AsType[*archive.Refusal](err); ok {
		reply(w, refusal.Status, refusal)
		return nil
	}
	if r.Context().Err() == nil {
		s.recordings.complain.Do(func() { s.log.Warn("a recording cannot be read", "camera", r.PathValue("camera"), "why", err) })
	}
	if errors.Is(err, archive.ErrCorrupt) {
		return refuse(http.StatusBadGateway, "%v", err)
	}
	return refuse(http.StatusServiceUnavailable, "what is recorded is not known, since the store cannot be read; the relay's log says why")
}

// recordedCameras lists those in the store of which a token opens some recording, whether or not they are live.
func (s *Server) recordedCameras(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := s.door.check(r)
	if no != nil {
		return no
	}
	if s.recordings == nil {
		return noStore
	}
	if _, err := pass.Opens(); err == token.ErrUndated {
		return refuse(http.StatusForbidden, "%v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*requestLimit)
	defer cancel()
	release, err := acquire(ctx, s.recordings.listing, 1)
	if err != nil {
		return s.explainStore(w, r, err)
	}
	names, err := s.recordings.Cameras(ctx)
	if release(); err != nil {
		return s.explainStore(w, r, err)
	}
	query, answer := r.URL.Query(), map[string]any{}
	find, after := strings.ToLower(query.Get("find")), query.Get("after")
	names = slices.DeleteFunc(names, func(name string) bool {
		return name <= after || !strings.Contains(strings.ToLower(name), find) || !opensSome(pass, name)
	})
	limit, _ := strconv.Atoi(query.Get("limit"))
	names, more, err := s.recordings.recordedIn(ctx, pass, names, limit)
	if err != nil {
		return s.explainStore(w, r, err)
	}
	if err := s.door.lapsed(pass.ForDownloads(), time.Now()); err != nil {
		return refuse(statusOf(err), "%v", err)
	}
	if limit > 0 && limit < len(names) {
		names, more = names[:limit], true
	}
	if more {
		answer["next"] = names[len(names)-1]
	}
	answer["cameras"] = append([]string{}, names...)
	reply(w, http.StatusOK, answer)
	return nil
}

func (r *recordings) list(w http.ResponseWriter, asked *http.Request, request archive.Request, _ token.Pass) error {
	release, err := acquire(asked.Context(), r.listing, 1)
	if err != nil {
		return err
	}
	listing, err := request.Within.List(asked.Context(), r, request.Camera, request.From, request.To, time.Now())
	if release(); err == nil {
		reply(w, http.StatusOK, listing)
	}
	return err
}

// cut makes a clip, which has its share of memory until use returns.
func (r *recordings) cut(ctx context.Context, request archive.Request, use func(*archive.Clip) error) error {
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
	if _, explained := errors.AsType[*archive.Refusal](err); err != nil && !explained && !errors.Is(err, archive.ErrCorrupt) {
		clip, err = plan.Cut(archive.WithoutRetries(ctx), insistent{r}) // to tell one piece's fault from the store's
	}
	if err != nil {
		return err
	}
	return use(clip)
}

// clip sends one if allow, which is shown it first, returns nil.
func (r *recordings) clip(w http.ResponseWriter, asked *http.Request, request archive.Request, allow func(*archive.Clip) error) error {
	return r.cut(asked.Context(), request, func(clip *archive.Clip) error {
		if asked.Method != http.MethodHead {
			if err := allow(clip); err != nil {
				return err
			}
		}
		header := w.Header()
		clip.AddTo(header)
		header.Add("Access-Control-Expose-Headers", "Content-Disposition, "+archive.LabelHeaders)
		header.Set("Content-Type", "video/mp4")
		header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": clip.FileName(request.Camera)}))
		header.Set("ETag", `"`+clip.SHA256+`"`)
		http.ServeContent(w, asked, "", time.Time{}, clip)
		return nil
	})
}

// passWriter lets an answer take as long as it makes progress, and its token holds.
type passWriter struct {
	http.ResponseWriter
	lapsed func() error
}

func (w passWriter) check() {
	if w.lapsed() != nil {
		panic(http.ErrAbortHandler) // so that what was sent cannot pass for all of it
	}
}

// WriteHeader is all that the answer to a HEAD has.
func (w passWriter) WriteHeader(status int) {
	w.check()
	w.ResponseWriter.WriteHeader(status)
}

func (w passWriter) Write(b []byte) (int, error) {
	w.check()
	http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(3 * requestLimit))
	return w.ResponseWriter.Write(b)
}
