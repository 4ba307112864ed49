package server

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// mostAhead is how far past this relay's clock a revocation may be dated. The signer's clock may be ahead of it.
const mostAhead = 24 * time.Hour

func (d *denials) route(mux *router) {
	mux.Handle("POST "+revocation.Path, d.api(d.revoke))
	mux.Handle("GET "+revocation.Path, gzhttp.GzipHandler(d.api(d.list)))
	mux.Handle("POST "+peerDenyPath, gzhttp.GzipHandler(d.api(d.answerPeer)))
}

// revoke takes an operator's revocation, and tells every member.
func (d *denials) revoke(w http.ResponseWriter, r *http.Request) *problem {
	switch pass, no := d.door.check(r); {
	case no != nil:
		return no
	case !pass.Operate:
		return notOperator
	case d.dir == nil:
		return refuse(http.StatusNotImplemented, "this relay has nowhere to keep a revocation; start every relay with --state-dir DIRECTORY")
	}
	e, no := d.readEntry(w, r)
	if no != nil {
		return no
	}
	members, err := d.members(r.Context())
	if err != nil {
		return stuck
	}
	var m denylist.Message
	d.with(func(r *denylist.Replica) {
		err = r.Add(time.Now(), e)
		m = r.Summary()
	})
	if err != nil {
		return refuse(http.StatusInsufficientStorage, "%v", err)
	}
	m.List, m.Brief = revocation.Of(e), true
	receipt := d.spread(d.life, m, members.All) // whether or not the operator waits
	receipt.Entry, receipt.KnowsAll = e, members.Complete
	receipt.Confirmed = members.Complete && len(receipt.Unsaved)+len(receipt.Unreached) == 0
	d.log.Info("revoked", "kind", e.Kind, "id", e.ID, "from", r.RemoteAddr, "confirmed", receipt.Confirmed)
	reply(w, http.StatusOK, receipt)
	return nil
}

func (d *denials) readEntry(w http.ResponseWriter, r *http.Request) (e revocation.Entry, _ *problem) {
	body := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4<<10))
	body.DisallowUnknownFields()
	if err := body.Decode(&e); err != nil {
		return e, refuse(http.StatusBadRequest, `send JSON such as {"kind": "name", "id": "ada"}: %v`, err)
	}
	now := time.Now()
	switch err := e.Validate(); {
	case err != nil:
		return e, refuse(http.StatusBadRequest, "%v", err)
	case e.At > now.Add(mostAhead).Unix():
		return e, refuse(http.StatusBadRequest, "the revocation is dated over %v ahead of this relay's clock; set both clocks", mostAhead)
	case strings.HasPrefix(e.ID, "eyJ") && strings.Count(e.ID, ".") == 2:
		return e, refuse(http.StatusBadRequest, "that is a whole token; give its jti, or use: steadycast token revoke TOKEN")
	case d.config.Open && e.Kind != revocation.StreamKey:
		return e, refuse(http.StatusConflict, "this relay runs --open, and asks nobody for a token; give it --keys")
	}
	e.At = max(e.At, now.Unix())
	return e, nil
}

// spread has this relay and every other member save a revocation, all at once.
func (d *denials) spread(ctx context.Context, m denylist.Message, members []session.Address) revocation.Receipt {
	relays := append([]session.Address{d.addrs.URL}, members...)
	answers, errs := make([]denylist.Message, len(relays)), make([]error, len(relays))
	eachAtOnce(relays, func(i int, relay session.Address) {
		if answers[i].Relay = relay; i > 0 {
			answers[i], errs[i] = d.tell(ctx, relay, m)
		} else if err := d.save(); err != nil {
			answers[i].Unsaved = err.Error()
		}
	})
	receipt := revocation.Receipt{Saved: []session.Address{}, Unsaved: []revocation.Failure{}, Unreached: []revocation.Failure{}}
	for i, answer := range answers {
		switch {
		case errs[i] != nil:
			receipt.Unreached = append(receipt.Unreached, revocation.Failure{Relay: relays[i], Why: errs[i].Error()})
		case answer.Unsaved != "":
			receipt.Unsaved = append(receipt.Unsaved, revocation.Failure{Relay: relays[i], Why: answer.Unsaved})
		case !slices.Contains(receipt.Saved, answer.Relay): // --peers may have two names for one
			receipt.Saved = append(receipt.Saved, answer.Relay)
		}
	}
	return receipt
}

// list shows an operator every revocation, and a gateway those of the stream keys whose cameras it may publish.
func (d *denials) list(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := d.door.check(r)
	if no != nil {
		return no
	}
	if !pass.Operate && pass.Edge == "" && len(pass.Publish) == 0 {
		return notOperator
	}
	relays, err := d.roll.take(d.Server)
	if err != nil {
		return stuck
	}
	if d.config.nameless() {
		relays = []session.Address{calledAs(r)}
	}
	all := d.door.revoked.Load()
	listing := revocation.Listing{Digest: all.Digest(), Relays: relays}
	switch {
	case r.URL.Query().Get("have") == listing.Digest:
	case pass.Operate, pass.Edge != "":
		listing.Revoked = all
	default:
		listing.Revoked = all.Only(func(e revocation.Entry) bool {
			return e.Kind == revocation.StreamKey && pass.MayPublish(e.ID[:max(0, strings.LastIndexByte(e.ID, '-'))])
		})
	}
	reply(w, http.StatusOK, listing)
	return nil
}
