package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// An edge deposits with the cluster what was revoked at the edge, for a relay of its own that loses its disk.

const (
	edgeDepositPath = "/edge/revocations"
	// mostDeposited is for each edge, so that one in bad hands cannot fill the cluster's list.
	mostDeposited = 500
	// Each deposit goes to every relay, so an edge may make only so many a second.
	depositRate, depositBurst = 2, 20
)

// depositReceipt is the cluster's answer.
type depositReceipt struct {
	// Confirmed says that all of its relays have the deposit on disk. The edge may start by the list of any.
	Confirmed bool `json:"confirmed"`
}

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
	deposit := revocation.Of(entries...)
	pace, _ := d.depositPaces.LoadOrStore(pass.Edge, rate.NewLimiter(depositRate, depositBurst))
	ctx, cancel := context.WithTimeout(r.Context(), denyPatience)
	defer cancel()
	receipt := depositReceipt{Confirmed: true}
	switch {
	case len(entries) == 0:
	case !list.Covers(deposit) && list.KeptFor(pass.Edge).Unexpired(time.Now()).Merge(own).Len() > mostDeposited:
		return refuse(http.StatusInsufficientStorage, "the cluster keeps %d revocations for an edge; revoke at the cluster instead", mostDeposited)
	case pace.(*rate.Limiter).Wait(ctx) != nil:
		return refuse(http.StatusTooManyRequests, "this edge has sent too many revocations; try again in a moment")
	default:
		poll := denylist.NewPoll(d.addrs.URL)
		d.spread(poll, entries[0], deposit)
		receipt.Confirmed = poll.Receipt(nil).Confirmed
	}
	reply(w, http.StatusOK, receipt)
	return nil
}

// deposit is the edge's end.
func (d *denials) deposit(ctx context.Context, own *revocation.List) (receipt depositReceipt, err error) {
	u := d.upstream
	_, turn := u.relayToAsk()
	relays := u.gates.toAsk()
	for i := range relays { // one may be too old to take it
		target := string(relays[(turn+i)%len(relays)]) + edgeDepositPath + "?edge=" + url.QueryEscape(u.Name)
		if _, err = u.dialer.CallUntilSilent(ctx, 3*upstreamPatience, http.MethodPost, target, u.token.current().Text, own.Entries(), &receipt); err == nil {
			break
		}
	}
	return receipt, err
}

// confirmDeposit returns nil once revocations that were made at this edge would outlast its disks.
func (d *denials) confirmDeposit(made *revocation.List) error {
	ctx, cancel := context.WithTimeout(d.life, edgePatience)
	defer cancel()
	switch receipt, err := d.deposit(ctx, made); {
	case err != nil:
		return fmt.Errorf("the cluster has no copy yet, so a relay of the edge that lost its disk could start without it: %w", err)
	case !receipt.Confirmed:
		return errors.New("not all of the cluster's relays have saved a copy, so a relay of the edge that lost its disk could start without it")
	}
	return nil
}

// sortSaved finds what was revoked at this edge in a list that does not say: whatever the cluster's lacks.
func (d *denials) sortSaved(follower whip.Follower) {
	ctx, sorted := context.WithCancel(d.life)
	defer sorted()
	follower.Known, follower.Fetching = nil, nil
	follower.Take = func(clusters *revocation.List, _ revocation.Listing) {
		own := d.saved.List.Only(func(e revocation.Entry) bool { return !clusters.Covers(revocation.Of(e)) })
		d.with(func(r *denylist.Replica) { r.Sort(d.withDeposits(own.Unexpired(time.Now()))) })
		sorted()
	}
	if d.saved.Sorted || d.saved.List.Len() == 0 {
		d.with(func(r *denylist.Replica) { r.Sort(nil) })
		return
	}
	for d.door.behind.Load() && ctx.Err() == nil { // the whole list must not hold up what clients wait for
		time.Sleep(100 * time.Millisecond)
	}
	follower.Run(ctx)
}

// keepDeposited sends the cluster all that it is to keep, whenever that has changed, since the link may have been down.
func (d *denials) keepDeposited() {
	var taken string // the digest of what the cluster last took
	complain := rate.Sometimes{Interval: complainEvery}
	for tick := time.Tick(upstreamEvery); ; {
		select {
		case <-tick:
		case <-d.life.Done():
			return
		}
		own := d.door.revoked.Load().KeptFor(d.upstream.Name).Unexpired(time.Now())
		if own.Len() == 0 || own.Digest() == taken {
			continue
		}
		if _, err := d.deposit(d.life, own); err == nil {
			taken = own.Digest()
		} else if d.life.Err() == nil {
			complain.Do(func() { d.log.Warn("the cluster has no copy of what was revoked at this edge", "why", err) })
		}
	}
}
