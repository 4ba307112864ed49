package server

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// With each report, an edge's relay finds out how the edge's cameras stand with the cluster.

const unforwardedPath = "/peer/unforwarded"

// unforwarded is as in a relay.Snapshot, less the cameras that the edge may not publish.
func (u *upstream) unforwarded() map[string]time.Duration {
	if u == nil {
		return nil
	}
	cameras := maps.Clone(u.sample.Load().snapshot.Unforwarded)
	maps.DeleteFunc(cameras, func(name string, _ time.Duration) bool { return !u.token.current().Grant.MayPublish(name) })
	return cameras
}

func (s *Server) ownUnforwarded(context.Context, url.Values) (any, *problem) {
	return s.upstream.unforwarded(), nil
}

// askWhatIsUnforwarded returns those of the edge's other relays.
func (u *upstream) askWhatIsUnforwarded() (cameras map[string]time.Duration, allAnswered bool) {
	snapshot := u.sample.Load().snapshot
	cameras, allAnswered = map[string]time.Duration{}, snapshot.KnowsAll
	var mu sync.Mutex
	eachAtOnce(u.knownAddresses(), func(_ int, peer session.Address) {
		var theirs map[string]time.Duration
		answered := slices.Contains(snapshot.Down, peer) || u.askPeer(u.life, peer, unforwardedPath, nil, &theirs) == nil
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(cameras, theirs)
		allAnswered = allAnswered && answered
	})
	return cameras, allAnswered
}

// standIn has this relay forward those, once their own has had the time to.
func (u *upstream) standIn(cameras map[string]time.Duration) {
	for name, age := range cameras {
		if age > upstreamPatience {
			u.endpoint.Post(func(now units.Instant) { u.relay.StandIn(now, name, age) })
		}
	}
}

// lookForNamesake is tellOfNamesakes for a publisher that has just dialled, whose video is about to be shown.
func (u *upstream) lookForNamesake(ctx context.Context, name string) {
	if u == nil || !u.token.current().Grant.MayPull(name) {
		return
	}
	if shown, err := ask(ctx, u.Server, func(r *relay.Relay, now units.Instant) bool { return r.ShowsOwn(now, name) }); shown || err != nil {
		return
	}
	u.whenListed(func(cameras cluster.Upstream) {
		if _, listed := cameras.Video(name); listed {
			u.endpoint.Post(func(now units.Instant) { u.relay.NamesakeUpstream(now, name) })
		}
	})
}

// whenListed has the cluster's cameras looked at, once the list of them is fresh.
func (u *upstream) whenListed(look func(cluster.Upstream)) {
	cameras, listing := u.listed()
	go func() {
		if listing != nil {
			<-listing
			cameras, _ = u.listed()
		}
		look(cameras)
	}()
}

// tellOfSilence follows each report. While the link is down, or a relay of the cluster is silent, any camera may have a namesake there.
func (u *upstream) tellOfSilence(hearsAll bool) {
	u.endpoint.Post(func(now units.Instant) {
		until := now
		if hearsAll {
			until = now.Add(upstreamSilence)
		}
		u.relay.ClusterHearsAll(until)
	})
}

// tellOfNamesakes finds the edge's cameras for whose names the cluster has other publishers.
func (u *upstream) tellOfNamesakes() {
	grant := u.token.current().Grant
	names := slices.DeleteFunc(slices.Collect(maps.Keys(u.sessions.forwarders())), func(name string) bool { return !grant.MayPull(name) })
	if len(names) == 0 {
		return
	}
	u.whenListed(func(cameras cluster.Upstream) {
		for _, name := range names {
			// One that the edge forwards is listed for that alone.
			if video, listed := cameras.Video(name); listed {
				u.endpoint.Post(func(now units.Instant) {
					if video.Contested || !grant.MayPublish(name) || !u.relay.ShowsOwn(now, name) {
						u.relay.NamesakeUpstream(now, name)
					}
				})
			}
		}
	})
}
