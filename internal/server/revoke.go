package server

import (
	"encoding/base64"
	"encoding/json"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/streamkey"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// mostAhead is how far past this relay's clock a revocation may be dated. The signer's clock may be ahead of it.
const mostAhead = 24 * time.Hour

func (d *denials) route(mux *router) {
	mux.Handle("POST "+revocation.Path, d.api(d.revoke))
	mux.Handle("GET "+revocation.CheckPath, d.api(d.check))
	mux.Handle("GET "+revocation.Path, gzhttp.GzipHandler(d.api(d.list)))
	mux.Handle("POST "+edgeDepositPath, d.api(d.takeDeposit))
	mux.Handle("POST "+peerDenyPath, gzhttp.GzipHandler(d.api(d.answerPeer)))
}

func (d *denials) admitOperator(r *http.Request) *problem {
	switch pass, no := d.door.check(r); {
	case no != nil:
		return no
	case !pass.Operate:
		return notOperator
	case d.dir == nil:
		return refuse(http.StatusNotImplemented, "this relay has nowhere to keep a revocation; start every relay with --state-dir DIRECTORY")
	}
	return nil
}

// revoke takes an operator's revocation, and tells every member.
func (d *denials) revoke(w http.ResponseWriter, r *http.Request) *problem {
	if no := d.admitOperator(r); no != nil {
		return no
	}
	e, no := d.readEntry(w, r)
	if no != nil {
		return no
	}
	// The list is merged once the sessions have been counted.
	list, err := d.door.revoked.Load().Add(time.Now(), e)
	if err != nil {
		return refuse(http.StatusInsufficientStorage, "%v", err)
	}
	allowForAList(w)
	receipt := d.confirm(e, d.withDeposits(list.Only(e.Includes)), r.URL.Query()["valid_at"], true)
	d.log.Info("revoked", "kind", e.Kind, "id", e.ID, "from", r.RemoteAddr, "sessions", receipt.Sessions, "confirmed", receipt.Confirmed)
	reply(w, http.StatusOK, receipt)
	return nil
}

// check spreads a revocation as it stands, and so revokes no token that was made since.
func (d *denials) check(w http.ResponseWriter, r *http.Request) *problem {
	if no := d.admitOperator(r); no != nil {
		return no
	}
	list, asked := d.door.revoked.Load(), r.URL.Query()
	e, ok := list.Find(revocation.Kind(asked.Get("kind")), asked.Get("id"))
	if !ok {
		return refuse(http.StatusNotFound, "this relay has no revocation of that kind and id; ask the one that took it, or revoke it here")
	}
	allowForAList(w)
	reply(w, http.StatusOK, d.confirm(e, list.Only(e.Includes), asked["valid_at"], false))
	return nil
}

func (d *denials) readEntry(w http.ResponseWriter, r *http.Request) (e revocation.Entry, _ *problem) {
	body := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4<<10))
	body.DisallowUnknownFields()
	if err := body.Decode(&e); err != nil {
		return e, refuse(http.StatusBadRequest, `send JSON such as {"kind": "name", "id": "ada"}: %v`, err)
	}
	now := time.Now()
	_, isLink := token.LinkID(e.ID)
	switch err := e.Validate(); {
	case err != nil:
		return e, refuse(http.StatusBadRequest, "%v", err)
	case e.At > now.Add(mostAhead).Unix():
		return e, refuse(http.StatusBadRequest, "the revocation is dated over %v ahead of this relay's clock; set both clocks", mostAhead)
	case strings.HasPrefix(e.ID, "eyJ") && strings.Count(e.ID, ".") == 2:
		return e, refuse(http.StatusBadRequest, "that is a whole token; give its jti, or use: steadycast token revoke TOKEN")
	case isLink:
		return e, refuse(http.StatusBadRequest, "that is a whole link; give its ID, or use: steadycast token revoke LINK")
	case d.config.Open && e.Kind != revocation.StreamKey:
		return e, refuse(http.StatusConflict, "this relay runs --open, and asks nobody for a token; give it --keys")
	}
	if e.Kind == revocation.StreamKey {
		key, err := streamkey.Parse(e.ID)
		if err != nil {
			return e, refuse(http.StatusBadRequest, "that is neither a stream key nor the ID of one")
		}
		e.ID, e.At, e.Expires = key.ID, now.Unix(), key.Expires.Unix() // a later date would set less video aside
	}
	e.At = max(e.At, now.Unix())
	return e, nil
}

// list shows an operator or an edge every revocation, and a gateway those of stream keys. A gateway goes on
// recording once its token has expired, and for cameras that it may not publish, so neither hides a key from it.
func (d *denials) list(w http.ResponseWriter, r *http.Request) *problem {
	asked := r.URL.Query()
	onlyKeys := asked.Get("kind") == string(revocation.StreamKey)
	pass, no := d.door.check(r)
	if no == nil && len(pass.Publish) > 0 {
		d.Server.gateways.hear(time.Now(), pass, asked)
	}
	if no != nil && no.status == http.StatusUnauthorized && onlyKeys {
		if expired, ok := d.door.onceGood(r); ok && len(expired.Publish) > 0 {
			pass, no = token.Pass{Grant: token.Grant{Publish: expired.Publish}}, nil
		}
	}
	if no != nil {
		return no
	}
	seesAll := pass.Operate || pass.Edge != ""
	if !seesAll && len(pass.Publish) == 0 {
		return notOperator
	}
	relays, err := d.roll.take(d.Server)
	if err != nil {
		return stuck
	}
	if d.config.nameless() {
		relays = []session.Address{calledAs(r)}
	}
	list := d.door.revoked.Load()
	if pass.Edge != "" {
		d.edges.hear(time.Now(), pass, asked, list)
	}
	listing := revocation.Listing{Digest: list.Digest(), Relays: relays, Partial: d.mayLack()}
	if asked.Get("have") != listing.Digest && asked.Get("brief") != "true" {
		if onlyKeys || !seesAll {
			list = list.Only(func(e revocation.Entry) bool { return e.Kind == revocation.StreamKey })
		} else {
			list = list.Only(func(e revocation.Entry) bool { edge, _ := e.Edge(); return edge == "" || edge == pass.Edge })
		}
		sketch, _ := base64.RawURLEncoding.DecodeString(asked.Get("sketch")) // with a bad one it is sent all
		listing.Revoked = list.Beyond(sketch, math.MaxInt)
		allowForAList(w)
	}
	reply(w, http.StatusOK, listing)
	return nil
}
