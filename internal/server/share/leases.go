package share

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

const (
	// leaseLife is how long the store's word on a link holds, from when it was asked. Sessions are looked at each second,
	// so a revocation ends them well within 5 s, even on a relay that can reach neither the store nor its peers.
	leaseLife = 3 * time.Second
	// A link that is in use is asked about so often. The questions overlap, so one that is lost costs nothing.
	renewEvery = time.Second
	// The questions go in so many turns, since hundreds at once would hold up the video. A turn has room for a little over its share.
	turns       = 20
	mostInATurn = mostLeases / turns * 5 / 4
	// idleAfter is how long after its last use a link is forgotten.
	idleAfter = 15 * time.Second
	// mostLeases bounds the links in use on one relay, and so its requests to the store each second.
	mostLeases = 500
	// Anybody can have the store asked about a link that the relay does not know, so that has a rate, unless it has the cluster's mark.
	strangerRate, strangerBurst = 50, 200
)

// ErrUnchecked is why a link is neither taken nor refused for good.
var ErrUnchecked = errors.New("the link cannot be checked just now, since the store does not answer or this relay is busy; try again")

// leases is what a relay has lately heard from the store of the links that are in use.
type leases struct {
	look      func(ctx context.Context, id string, known *Grant) (standing, error)
	strangers *rate.Limiter
	looking   singleflight.Group

	mu   sync.Mutex
	byID map[string]*lease
}

type lease struct {
	standing
	asked, used time.Time
	due         time.Time // when to ask again
}

func (ls *leases) init(look func(context.Context, string, *Grant) (standing, error)) {
	ls.look, ls.strangers, ls.byID = look, rate.NewLimiter(strangerRate, strangerBurst), map[string]*lease{}
}

// holds reads both clocks: the wall clock can be set back, and the other stands still while a machine is suspended.
func (l *lease) holds(now time.Time) bool {
	return l.revoked || max(now.Sub(l.asked), now.Round(0).Sub(l.asked)) < leaseLife
}

// use returns a link's standing while its lease holds, and keeps that renewed.
func (ls *leases) use(id string) (standing, error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l, now := ls.byID[id], time.Now()
	if l == nil {
		return standing{}, ErrUnchecked
	}
	l.used = now
	if !l.holds(now) {
		return standing{}, ErrUnchecked
	}
	return l.standing, nil
}

// note takes the store's answer to a question that was asked at a time. Answers may come in any order.
func (ls *leases) note(id string, s standing, asked time.Time) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byID[id]
	switch {
	case s.grant == nil: // whatever lease there is runs out
	case l == nil && len(ls.byID) < mostLeases:
		ls.byID[id] = &lease{s, asked, asked, asked.Add(renewEvery)}
	case l != nil:
		l.revoked, l.asked = l.revoked || s.revoked, latest(l.asked, asked)
	}
}

func (ls *leases) renew(ctx context.Context, id string, known *Grant) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	asked := time.Now()
	s, err := ls.look(ctx, id, known)
	switch ls.note(id, s, asked); {
	case err != nil:
		return ErrUnchecked
	case s.grant == nil:
		return ErrUnknown
	}
	return nil
}

// await asks the store about a link, unless it has a lease.
func (ls *leases) await(ctx context.Context, id string, marked bool) error {
	if _, err := ls.use(id); err == nil {
		return nil
	}
	answer := ls.looking.DoChan(id, func() (any, error) {
		if !marked && !ls.strangers.Allow() {
			return nil, ErrUnchecked
		}
		return nil, ls.renew(context.WithoutCancel(ctx), id, nil)
	})
	select {
	case result := <-answer:
		return result.Err
	case <-ctx.Done():
		return ErrUnchecked
	}
}

func (ls *leases) run(ctx context.Context) {
	var renewing sync.WaitGroup
	defer renewing.Wait()
	for tick := time.Tick(renewEvery / turns); ; {
		select {
		case <-tick:
			for id, grant := range ls.due(time.Now()) {
				renewing.Go(func() { ls.renew(ctx, id, grant) }) // if it fails, the lease runs out
			}
		case <-ctx.Done():
			return
		}
	}
}

// due forgets the idle links, and returns those whose turn it is, of the others that may still open something.
func (ls *leases) due(now time.Time) map[string]*Grant {
	const early = renewEvery / turns / 2 // so that a tick's jitter does not cost a turn
	ls.mu.Lock()
	defer ls.mu.Unlock()
	var waiting []string
	for id, l := range ls.byID {
		if now.Sub(l.used) > idleAfter {
			delete(ls.byID, id)
		} else if !l.revoked && l.due.Sub(now) < early {
			waiting = append(waiting, id)
		}
	}
	slices.SortFunc(waiting, func(a, b string) int { return ls.byID[a].due.Compare(ls.byID[b].due) })
	due := map[string]*Grant{}
	for _, id := range waiting[:min(len(waiting), mostInATurn)] {
		due[id], ls.byID[id].due = ls.byID[id].grant, now.Add(renewEvery)
	}
	return due
}
