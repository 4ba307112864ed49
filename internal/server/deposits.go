package server

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// An edge deposits with the cluster what was revoked at the edge, for a relay of its own that loses its disk.

const (
	edgeDepositPath = "/edge/revocations"
	// mostDeposited is for each edge, so that one in bad hands cannot fill the cluster's list.
	mostDeposited = 500
	// Each deposit that is news is saved on every relay.
	depositRate, depositBurst = 2, 20
)

// withDeposits returns revocations that were made here. On an edge it adds what the cluster is to keep of them.
func (d *denials) withDeposits(made *revocation.List) *revocation.List {
	if d.upstream == nil {
		return made
	}
	entries := made.Entries()
	for i, e := range entries {
		if edge, _ := e.Edge(); edge == "" {
			entries[i] = e.KeptFor(d.upstream.Name)
		}
	}
	return made.Merge(revocation.Of(entries...))
}

// takeDeposit is the cluster's end.
func (d *denials) takeDeposit(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := d.door.checkEdge(r, r.URL.Query().Get("edge"))
	if no != nil {
		return no
	}
	allowForAList(w)
	var entries []revocation.Entry
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&entries); err != nil {
		return refuse(http.StatusBadRequest, "the revocations cannot be read: %v", err)
	}
	list, own := d.door.revoked.Load(), revocation.Of(entries...).Unexpired(time.Now())
	entries = own.Entries()
	for i, e := range entries {
		if err := e.Validate(); err != nil {
			return refuse(http.StatusBadRequest, "%v", err)
		}
		entries[i] = e.KeptFor(pass.Edge)
	}
	switch deposit := revocation.Of(entries...); {
	case list.Covers(deposit):
	case list.KeptFor(pass.Edge).Unexpired(time.Now()).Merge(own).Len() > mostDeposited:
		return refuse(http.StatusInsufficientStorage, "the cluster keeps %d revocations for an edge; revoke at the cluster instead", mostDeposited)
	case !d.deposits.Allow():
		return refuse(http.StatusTooManyRequests, "edges have sent too many revocations; try again in a moment")
	default:
		d.spread(denylist.NewPoll(d.addrs.URL), entries[0], deposit)
	}
	reply(w, http.StatusOK, struct{}{})
	return nil
}

// deposit is the edge's end. It does nothing if the cluster has them all.
func (d *denials) deposit(ctx context.Context) (err error) {
	u := d.upstream
	own := d.door.revoked.Load().KeptFor(u.Name).Unexpired(time.Now())
	if own.Len() == 0 || d.deposited.Load() == own.Digest() {
		return nil
	}
	_, turn := u.relayToAsk()
	for i := range u.Upstream { // one may be too old to take it
		target := string(u.Upstream[(turn+i)%len(u.Upstream)]) + edgeDepositPath + "?edge=" + url.QueryEscape(u.Name)
		if _, err = u.dialer.CallUntilSilent(ctx, 3*upstreamPatience, http.MethodPost, target, u.token.current().Text, own.Entries(), &struct{}{}); err == nil {
			d.deposited.Store(own.Digest())
			break
		}
	}
	return err
}

// keepDeposited repeats that for the relay's life, since the link may be down.
func (d *denials) keepDeposited() {
	complain := rate.Sometimes{Interval: complainEvery}
	for tick := time.Tick(upstreamEvery); ; {
		select {
		case <-tick:
		case <-d.life.Done():
			return
		}
		if err := d.deposit(d.life); err != nil && d.life.Err() == nil {
			complain.Do(func() { d.log.Warn("the cluster has no copy of what was revoked at this edge", "why", err) })
		}
	}
}
