package main

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/gateway"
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
	recorders    *archiver.Fleet   // or nil
	siblings     *gateway.Siblings // or nil
	reporter     *reporter         // or nil
	heard, saved atomic.Pointer[revocation.List]
}

// openRevokedKeys does not wait long for the disk, since one that has stalled must cost no live picture.
func (c *serveGatewayCommand) openRevokedKeys(ctx context.Context, log *slog.Logger) *revokedKeys {
	const patience = 2 * time.Second
	k, tried := &revokedKeys{access: c.Access, log: log, recorders: c.recorders, siblings: c.siblings}, make(chan struct{})
	k.saved.Store(revocation.Of())
	if c.siblings != nil { // one of which has the file
		k.saved.Store(c.siblings.Revoked())
	}
	if c.Keep.Record == "" {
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
	var answering session.Address
	whip.Follower{
		Dialer: dialer, Relays: relays, Known: k.saved.Load(),
		Parameters: func() url.Values { return k.reporter.add(onlyStreamKeys()) },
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
		Answered: func(relay session.Address) {
			answering = relay
			silence.answered()
		},
		Fetching: silence.fetching,
		Failed: func(relay session.Address, err error) {
			silence.failed(err)
			complain.Do(func() { k.log.Warn("a relay has not said which stream keys are revoked", "relay", relay, "why", err) })
		},
	}.Run(ctx)
	if last := onlyStreamKeys(); answering != "" && k.reporter.addLast(last) { // if that is lost, the gateway is shown as silent
		last.Set("brief", "true")
		dialer.CallUntilSilent(context.WithoutCancel(ctx), time.Second, http.MethodGet, string(answering)+revocation.Path+"?"+last.Encode(), bearer, nil, new(revocation.Listing))
	}
}

func onlyStreamKeys() url.Values { return url.Values{"kind": {string(revocation.StreamKey)}} }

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
		siblingSaves := dir == nil && k.siblings != nil && k.siblings.Present()
		if tried(); err != nil && !siblingSaves {
			complain.Do(func() { k.log.Error("revoked stream keys cannot be saved", "why", err) })
		}
	}
	if dir != nil {
		dir.Close()
	}
}
