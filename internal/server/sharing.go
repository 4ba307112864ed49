package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/share"
)

// So many requests at once may be making or listing links, or searching downloads. A revocation waits for none of them.
const sharersAtOnce = 8

// sharing serves links, and the record of downloads.
type sharing struct {
	door      *door
	denials   *denials
	log       *slog.Logger
	relay     session.Address
	downloads *share.Downloads // nil without --share
	turns     *semaphore.Weighted
}

// openSharing follows openDenials and openRecordings.
func openSharing(s *Server) {
	s.sharing = &sharing{door: s.door, denials: s.denials, log: s.log, relay: s.addrs.URL, turns: semaphore.NewWeighted(sharersAtOnce)}
	if !s.config.Share {
		return
	}
	complain := rate.Sometimes{Interval: 10 * time.Second}
	shell := share.Shell{
		Store:   s.recordings.shared,
		Revokes: func(pass token.Pass) bool { return s.door.revoked.Load().Revokes(pass) },
		Complain: func(err error) {
			complain.Do(func() { s.log.Warn("links and downloads cannot be read or saved", "why", err) })
		},
	}
	s.sharing.downloads = share.NewDownloads(shell)
	if s.door.people != nil {
		shell.Groups = s.door.people.Groups
		s.door.links = share.NewLinks(shell)
		s.door.links.Secrets = s.config.secrets()
		if s.config.Secret == "" {
			s.door.links.Secrets = token.Secrets{s.ownSecret()}
		}
		s.goroutines.Go(func() { s.door.links.Run(s.life) })
	}
}

func (sh *sharing) route(mux *router, api func(handler) http.Handler) {
	mux.Handle("POST /api/links", api(sh.forLinks(sh.makeLink)))
	mux.Handle("GET /api/links", gzhttp.GzipHandler(api(sh.forLinks(sh.listLinks))))
	mux.Handle("DELETE /api/links/{id}", api(sh.forLinks(sh.revokeLink)))
	mux.Handle("GET /api/downloads", gzhttp.GzipHandler(api(sh.searchDownloads)))
}

var errNoLinks = errors.New("this relay knows nothing of links, since it was started without --share or --oidc-issuer")

func (sh *sharing) forLinks(serve func(http.ResponseWriter, *http.Request, token.Pass) error) handler {
	return func(w http.ResponseWriter, r *http.Request) *problem {
		pass, no := sh.door.check(r)
		if no != nil {
			return no
		}
		if sh.door.links == nil {
			return refuse(http.StatusNotImplemented, "%v", errNoLinks)
		}
		return explainSharing(serve(w, r, pass))
	}
}

func explainSharing(err error) *problem {
	if err == nil {
		return nil
	}
	for kind, status := range map[error]int{
		share.ErrInvalid: http.StatusBadRequest, share.ErrForbidden: http.StatusForbidden, share.ErrNotFound: http.StatusNotFound, share.ErrTooMany: http.StatusConflict,
	} {
		if errors.Is(err, kind) {
			return refuse(status, "%v", err)
		}
	}
	return refuse(http.StatusServiceUnavailable, "%v", err)
}

var errSharersBusy = errors.New("this relay is busy with other links and searches; try again in a moment, or ask another")

// inTurn replies with what f returns, unless too many others are asking the store.
func inTurn[T any](sh *sharing, w http.ResponseWriter, status int, f func() (T, error)) error {
	if !sh.turns.TryAcquire(1) {
		return errSharersBusy
	}
	answer, err := f()
	if sh.turns.Release(1); err == nil {
		reply(w, status, answer)
	}
	return err
}

func (sh *sharing) makeLink(w http.ResponseWriter, r *http.Request, pass token.Pass) error {
	terms, err := share.ReadTerms(http.MaxBytesReader(w, r.Body, 4<<10))
	if err != nil {
		return err
	}
	return inTurn(sh, w, http.StatusCreated, func() (share.Link, error) {
		link, err := sh.door.links.Make(r.Context(), pass, terms)
		if err == nil {
			sh.log.Info("link made", "token_id", link.ID, "name", pass.Subject, "camera", link.Camera, "expires", link.Expires)
		}
		return link, err
	})
}

func (sh *sharing) listLinks(w http.ResponseWriter, r *http.Request, pass token.Pass) error {
	return inTurn(sh, w, http.StatusOK, func() (share.Listing, error) {
		return sh.door.links.List(r.Context(), pass, cmp.Or(r.URL.Query().Get("maker"), pass.Subject))
	})
}

func (sh *sharing) revokeLink(w http.ResponseWriter, r *http.Request, pass token.Pass) error {
	link, err := sh.door.links.Revoke(context.WithoutCancel(r.Context()), pass, r.PathValue("id"))
	if err == nil {
		sh.remember(link)
		sh.log.Info("link revoked", "token_id", link.ID, "name", pass.Subject)
		reply(w, http.StatusOK, link)
	}
	return err
}

// remember puts a revoked link in the relays' own list too, so that no old copy of the store brings it back.
// The store's word is enough otherwise, so half of that list is left to operators.
func (sh *sharing) remember(link share.Link) {
	now, list := time.Now(), sh.door.revoked.Load()
	e := revocation.Entry{Kind: revocation.Token, ID: link.ID, At: now.Unix(), Expires: link.Expires.Unix() + 1}
	if _, known := list.Find(e.Kind, e.ID); known || sh.denials.dir == nil || !link.Expires.After(now) {
		return
	}
	inForce := list.Unexpired(now).Only(func(e revocation.Entry) bool { return e.Kind != revocation.SignOut })
	list, err := list.Add(now, e)
	if err != nil || inForce.Len() >= revocation.MaxEntries/2 {
		return
	}
	sh.denials.with(func(r *denylist.Replica) { r.Merge(list) })
	sh.denials.save() // which is tried again, as peers are told, within a second
}

func (sh *sharing) searchDownloads(w http.ResponseWriter, r *http.Request) *problem {
	switch pass, no := sh.door.check(r); {
	case no != nil:
		return no
	case !pass.Operate:
		return notOperator
	case sh.downloads == nil:
		return refuse(http.StatusNotImplemented, "downloads are only in each relay's log, since this one was started without --share")
	}
	q, no := historyQuery(time.Now().Add(unsampled), r.URL.Query()) // a download is on record before it is sent
	if no != nil {
		return no
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*requestLimit)
	defer cancel()
	return explainSharing(inTurn(sh, w, http.StatusOK, func() (share.Found, error) {
		return sh.downloads.Search(ctx, share.Query{From: q.From, To: q.To, Name: q.Name, Camera: q.Camera, After: r.URL.Query().Get("after")})
	}))
}

var errUnrecorded = &archive.Refusal{Status: http.StatusServiceUnavailable, Why: "no clip is sent until the store has recorded that, and it does not answer as it should; see the relay's log"}

// sendClip sends none that is not on record.
func (sh *sharing) sendClip(from *recordings, w http.ResponseWriter, r *http.Request, request archive.Request, pass token.Pass) error {
	return from.clip(w, r, request, func(clip *archive.Clip) error { return sh.recordDownload(r, pass, clip) })
}

func (sh *sharing) recordDownload(r *http.Request, pass token.Pass, clip *archive.Clip) error {
	d := share.Download{
		At: time.Now().UTC(), Name: pass.Subject, TokenID: pass.ID, Address: cmp.Or(forwardedFor(r).Addr(), addressOf(r.RemoteAddr)), Relay: string(sh.relay),
		Camera: r.PathValue("camera"), From: clip.Start.UTC(), To: clip.End.UTC(), Bytes: clip.Size(), SHA256: clip.SHA256,
	}
	if sh.downloads != nil && sh.downloads.Record(r.Context(), d) != nil {
		return errUnrecorded
	}
	sh.log.Info("sending a clip", "name", d.Name, "token_id", d.TokenID, "from", d.Address, "camera", d.Camera, "start", d.From, "end", d.To)
	return nil
}
