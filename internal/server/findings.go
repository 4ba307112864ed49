package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"strconv"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/findings"
)

// workload is one kind of request, of which so many may be under way: on a relay, and there for one holder of a token.
type workload struct {
	name               string
	perRelay, perToken int
}

var (
	keeping   = workload{"findings that are being saved", 16, 4}
	looking   = workload{"lists and pictures of findings", 8, 4}
	reporting = workload{"reports", 2, 1}
)

// One holder may make so many requests about findings a second, and all together so many.
const findingRate, findingBurst, allFindingsRate = 3, 60, 50

// findingRoutes serves findings. docs/guides/findings.md describes it.
type findingRoutes struct {
	door       *door
	log        *slog.Logger
	life       context.Context
	refusals   *refusals
	recordings *recordings
	sharing    *sharing
	book       *findings.Book // nil without --share
	// guard ends an answer with its token.
	guard    func(*http.Request, token.Pass) (done func())
	rations  *rations
	underWay counts
}

func routeFindings(s *Server, mux *router) {
	fr := &findingRoutes{
		door: s.door, log: s.log, life: s.life, refusals: s.refusals, recordings: s.recordings, sharing: s.sharing, guard: s.abortIfRevoked,
		rations: newRations(findingRate, findingBurst, rate.NewLimiter(allFindingsRate, 4*allFindingsRate)),
	}
	if s.config.Share {
		complain := rate.Sometimes{Interval: 10 * time.Second}
		fr.book = &findings.Book{Store: s.recordings.shared, Complain: func(err error) {
			complain.Do(func() { s.log.Warn("findings cannot be read or saved", "why", err) })
		}}
	}
	const path = "/api/findings/{camera}"
	mux.Handle("POST "+path, s.api(fr.handle(keeping, fr.keepFromForm)))
	mux.Handle("GET "+path+"/upload", s.api(fr.keepFromSocket))
	mux.Handle("DELETE "+path+"/{id}", s.api(fr.handle(keeping, fr.withdraw)))
	mux.Handle("GET "+path, gzhttp.GzipHandler(s.api(fr.handle(looking, fr.list))))
	mux.Handle("GET "+path+"/{id}/picture", s.crowd.paceDownloads(s.api(fr.handle(looking, fr.picture))))
	mux.Handle("GET "+path+"/report", s.crowd.paceDownloads(s.api(fr.handle(reporting, fr.report))))
}

// inspector is whoever has been let in to a camera's findings.
type inspector struct {
	findings.Access
	pass token.Pass
}

func (fr *findingRoutes) handle(kind workload, serve func(http.ResponseWriter, *http.Request, inspector) error) handler {
	return func(w http.ResponseWriter, r *http.Request) *problem {
		by, release, no := fr.admit(r, kind)
		if no != nil {
			return no
		}
		defer release()
		return explainFindings(serve(w, r, by))
	}
}

func (fr *findingRoutes) admit(r *http.Request, kind workload) (by inspector, release func(), _ *problem) {
	has, deed := token.Pass.MayReadFindings, "see the findings of"
	if kind == keeping {
		has, deed = token.Pass.MayKeepFindings, "keep or withdraw findings of"
	}
	pass, no := fr.door.checkRight(r, has, deed, "--findings")
	if no != nil {
		return by, nil, no
	}
	camera, holder := r.PathValue("camera"), stillHolder(r, pass)
	span, err := pass.OpensOf(camera)
	switch {
	case fr.book == nil:
		return by, nil, refuse(http.StatusNotImplemented, "this relay keeps no findings, since it was started without --share")
	case err != nil:
		return by, nil, refuse(http.StatusForbidden, "findings are bounded as recordings are, and %v", err)
	case kind == keeping && pass.Subject == "" && fr.door.keys != nil:
		return by, nil, refuse(http.StatusForbidden, "a finding needs an author, and this token has no name; ask for one made with --name")
	case !fr.rations.allow(time.Now(), holder, 1):
		return by, nil, refuse(http.StatusTooManyRequests, "a relay takes %d requests about findings a second from you, and %d from all; try again in a moment", findingRate, allFindingsRate)
	}
	release, ok := fr.underWay.reserve(map[string]int{kind.name: kind.perRelay, kind.name + " of " + holder: kind.perToken})
	if !ok {
		return by, nil, refuse(http.StatusTooManyRequests, "a relay has room for %d %s at once, and %d of yours; try again in a moment", kind.perRelay, kind.name, kind.perToken)
	}
	return inspector{findings.Access{Camera: camera, Name: pass.Subject, Span: span, Operates: pass.Operate}, pass.ForDownloads()}, release, nil
}

var errBadQuery = errors.New("the query is bad")

func explainFindings(err error) *problem {
	if err == nil {
		return nil
	}
	for kind, status := range map[error]int{
		findings.ErrInvalid: http.StatusBadRequest, errBadQuery: http.StatusBadRequest, errLapsed: http.StatusUnauthorized, findings.ErrForbidden: http.StatusForbidden,
		findings.ErrNotFound: http.StatusNotFound, findings.ErrWithdrawn: http.StatusConflict, errTooLarge: http.StatusRequestEntityTooLarge,
		findings.ErrTooMany: http.StatusUnprocessableEntity, findings.ErrDamaged: http.StatusBadGateway,
	} {
		if errors.Is(err, kind) {
			return refuse(status, "%v", err)
		}
	}
	return refuse(http.StatusServiceUnavailable, "%v", err)
}

var errLapsed = errors.New("your access has ended meanwhile")

// stillHolds is asked after whatever may have taken long.
func (fr *findingRoutes) stillHolds(by inspector) error {
	err := fr.door.lapsed(by.pass, time.Now())
	if err == nil || statusOf(err) == http.StatusServiceUnavailable {
		return err
	}
	return fmt.Errorf("%w: %w", errLapsed, err)
}

func (fr *findingRoutes) keep(ctx context.Context, by inspector, draft, picture []byte) (findings.Kept, error) {
	if err := fr.stillHolds(by); err != nil {
		return findings.Kept{}, err
	}
	kept, err := fr.book.Keep(ctx, by.Access, draft, picture)
	if err == nil {
		fr.log.Info("finding kept", "camera", by.Camera, "id", kept.ID, "name", by.Name, "token_id", by.pass.ID)
	}
	return kept, err
}

func (fr *findingRoutes) withdraw(w http.ResponseWriter, r *http.Request, by inspector) error {
	id := r.PathValue("id")
	err := fr.book.Withdraw(r.Context(), by.Access, id)
	if err == nil {
		fr.log.Info("finding withdrawn", "camera", by.Camera, "id", id, "name", by.Name, "token_id", by.pass.ID)
		reply(w, http.StatusOK, map[string]string{"withdrawn": id})
	}
	return err
}

func findingsQuery(r *http.Request) (findings.Query, error) {
	request, err := archive.ParseRequest("", r.URL.Query())
	if err != nil {
		return findings.Query{}, fmt.Errorf("%w: %w", errBadQuery, err)
	}
	return findings.Query{From: request.From, To: request.To, After: r.URL.Query().Get("after")}, nil
}

func (fr *findingRoutes) list(w http.ResponseWriter, r *http.Request, by inspector) error {
	q, err := findingsQuery(r)
	if err != nil {
		return err
	}
	listing, err := fr.book.List(r.Context(), by.Access, q)
	if err := cmp.Or(err, fr.stillHolds(by)); err != nil {
		return err
	}
	reply(w, http.StatusOK, listing)
	return nil
}

// download returns a writer that goes on for as long as it makes progress, and its token holds.
func (fr *findingRoutes) download(w http.ResponseWriter, r *http.Request, by inspector, kind, name string) (_ http.ResponseWriter, done func()) {
	w.Header().Add("Access-Control-Expose-Headers", "Content-Disposition")
	w.Header().Set("Content-Type", kind)
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	return passWriter{w, func() error { return fr.stillHolds(by) }}, fr.guard(r, by.pass)
}

func (fr *findingRoutes) picture(w http.ResponseWriter, r *http.Request, by inspector) error {
	id := r.PathValue("id")
	picture, err := fr.book.Picture(r.Context(), by.Access, id)
	if err == nil {
		err = fr.recordings.pay(r.Context(), len(picture))
	}
	if err := cmp.Or(err, fr.stillHolds(by)); err != nil {
		return err
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(picture)))
	w, done := fr.download(w, r, by, "image/jpeg", by.Camera+"_"+id+".jpg")
	defer done()
	io.Copy(w, struct{ io.Reader }{bytes.NewReader(picture)}) // in parts, each of which has its own deadline
	return nil
}

func (fr *findingRoutes) report(w http.ResponseWriter, r *http.Request, by inspector) error {
	q, err := findingsQuery(r)
	if err != nil {
		return err
	}
	report, err := fr.book.Plan(r.Context(), by.Access, q)
	if err := cmp.Or(err, fr.stillHolds(by)); err != nil {
		return err
	}
	w, done := fr.download(w, r, by, "application/zip", report.FileName())
	defer done()
	if r.Method == http.MethodHead {
		return nil
	}
	if err := fr.book.Write(r.Context(), w, report, fr.cutterFor(r, by)); err != nil {
		if r.Context().Err() == nil {
			fr.book.Complain(err)
		}
		panic(http.ErrAbortHandler) // so that what was sent cannot pass for all of it
	}
	fr.log.Info("report sent", "camera", by.Camera, "findings", len(report.Findings), "name", by.Name, "token_id", by.pass.ID)
	return nil
}

// cutterFor records each clip as a download. This relay's own trouble is no Refusal, or the report would blame the recording.
func (fr *findingRoutes) cutterFor(r *http.Request, by inspector) findings.Cutter {
	return func(ctx context.Context, request archive.Request, use func(*archive.Clip) error) error {
		ctx, cancel := context.WithTimeout(ctx, archive.MostPreparing)
		defer cancel()
		err := fr.recordings.cut(ctx, request, func(clip *archive.Clip) error {
			if err := fr.sharing.recordDownload(r, by.pass, clip); err != nil {
				return err
			}
			return use(clip)
		})
		if errors.Is(err, errBusy) || errors.Is(err, errUnrecorded) {
			return errors.New(err.Error())
		}
		return err
	}
}
