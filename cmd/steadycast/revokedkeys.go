package main

import (
	"cmp"
	"context"
	"log/slog"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/statedir"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// revokedKeys is how a gateway learns which stream keys are revoked. One that records does so
// even when it has started with no relay to ask, so it keeps them beside its recordings.
type revokedKeys struct {
	access    access
	log       *slog.Logger
	recorders *archiver.Fleet  // or nil
	dir       *statedir.Dir    // or nil
	saved     *revocation.List // at the start
}

func (c *serveGatewayCommand) openRevokedKeys(log *slog.Logger) revokedKeys {
	k := revokedKeys{access: c.Access, log: log, recorders: c.recorders, saved: revocation.Of()}
	if c.Keep.Record == "" {
		return k
	}
	if dir, state, err := statedir.Open(filepath.Join(c.Keep.Record, ".state")); err != nil {
		log.Warn("revoked stream keys are not kept across a restart", "why", err)
	} else {
		k.dir, k.saved = dir, state.List
	}
	return k
}

// follow is a gateway's Revocations.
func (k revokedKeys) follow(ctx context.Context, take func(*revocation.List)) {
	dialer, relays := k.access.dialer()
	defer dialer.Close()
	var latest atomic.Pointer[revocation.List]
	if k.dir != nil {
		go k.keepSaved(ctx, &latest)
	}
	bearer, complain := "", rate.Sometimes{Interval: time.Minute}
	whip.Follower{
		Dialer: dialer, Relays: relays, Known: k.saved,
		Parameters: func() url.Values { return url.Values{"kind": {string(revocation.StreamKey)}} },
		Take: func(list *revocation.List, said revocation.Listing) {
			take(list)
			if k.recorders != nil {
				k.recorders.Heard(list, !said.Partial)
			}
			latest.Store(list)
		},
		Token: func() string {
			text, _ := k.access.token() // a file that is being rewritten is empty for a moment
			bearer = cmp.Or(text, bearer)
			return bearer
		},
		Failed: func(relay session.Address, err error) {
			complain.Do(func() { k.log.Warn("a relay has not said which stream keys are revoked", "relay", relay, "why", err) })
		},
	}.Run(ctx)
}

func (k revokedKeys) keepSaved(ctx context.Context, latest *atomic.Pointer[revocation.List]) {
	defer k.dir.Close()
	kept, complain := k.saved, rate.Sometimes{Interval: time.Minute}
	for tick := time.Tick(250 * time.Millisecond); ctx.Err() == nil; <-tick {
		kept = kept.Merge(latest.Load())
		found, err := k.dir.Keep(denylist.State{List: kept})
		if kept = kept.Merge(found); err != nil {
			complain.Do(func() { k.log.Error("revoked stream keys cannot be saved", "why", err) })
		}
	}
}
