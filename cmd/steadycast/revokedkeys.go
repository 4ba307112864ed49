package main

import (
	"cmp"
	"context"
	"log/slog"
	"net/url"
	"path/filepath"
	"sync"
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
	access       access
	log          *slog.Logger
	recorders    *archiver.Fleet // or nil
	heard, saved atomic.Pointer[revocation.List]
}

// openRevokedKeys does not wait long for the disk, since one that has stalled must cost no live picture.
func (c *serveGatewayCommand) openRevokedKeys(ctx context.Context, log *slog.Logger) *revokedKeys {
	const patience = 2 * time.Second
	k, tried := &revokedKeys{access: c.Access, log: log, recorders: c.recorders}, make(chan struct{})
	if k.saved.Store(revocation.Of()); c.Keep.Record == "" {
		return k
	}
	go k.keepSaved(ctx, filepath.Join(c.Keep.Record, ".state"), sync.OnceFunc(func() { close(tried) }))
	select {
	case <-tried:
	case <-time.After(patience):
	}
	return k
}

// follow is a gateway's Revocations.
func (k *revokedKeys) follow(ctx context.Context, take func(*revocation.List)) {
	dialer, relays := k.access.dialer()
	defer dialer.Close()
	bearer, complain := "", rate.Sometimes{Interval: time.Minute}
	silence := newSilenceLog(k.log)
	defer silence.timer.Stop()
	whip.Follower{
		Dialer: dialer, Relays: relays, Known: k.saved.Load(),
		Parameters: func() url.Values { return url.Values{"kind": {string(revocation.StreamKey)}} },
		Take: func(list *revocation.List, said revocation.Listing) {
			take(list)
			if k.recorders != nil {
				k.recorders.Heard(list, !said.Partial)
			}
			k.heard.Store(list)
		},
		Token: func() string {
			text, _ := k.access.token() // a file that is being rewritten is empty for a moment
			bearer = cmp.Or(text, bearer)
			return bearer
		},
		Answered: func(session.Address) { silence.answered() },
		Fetching: silence.fetching,
		Failed: func(relay session.Address, err error) {
			silence.failed(err)
			complain.Do(func() { k.log.Warn("a relay has not said which stream keys are revoked", "relay", relay, "why", err) })
		},
	}.Run(ctx)
}

// keepSaved merges the file with what relays have said, whenever the disk lets it.
func (k *revokedKeys) keepSaved(ctx context.Context, path string, tried func()) {
	var dir *statedir.Dir
	complain := rate.Sometimes{Interval: time.Minute}
	for tick := time.Tick(250 * time.Millisecond); ctx.Err() == nil; <-tick {
		var found *revocation.List
		var err error
		if dir != nil && !dir.Held() { // some systems do not mount a disk again while anything of it is open
			dir.Close()
			dir = nil
		}
		if dir == nil {
			dir, err = statedir.Lock(path)
		}
		if kept := k.saved.Load().Merge(k.heard.Load()); err == nil {
			found, err = dir.Keep(denylist.State{List: kept})
			k.saved.Store(kept.Merge(found))
		}
		if tried(); err != nil {
			complain.Do(func() { k.log.Error("revoked stream keys cannot be saved", "why", err) })
		}
	}
	if dir != nil {
		dir.Close()
	}
}
