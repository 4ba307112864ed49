package server

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/memberfile"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	// An edge's relay reports to the cluster this often, and asks for its cameras no oftener.
	upstreamEvery = cluster.EdgeEvery
	// upstreamPatience allows for a new connection over a satellite.
	upstreamPatience = 3 * time.Second
	// After upstreamSilence the link counts as down, and what the cluster last listed is no longer repeated.
	upstreamSilence = 10 * time.Second
	// listPatience is how long a list of the edge's own cameras waits for the cluster's.
	listPatience = 1500 * time.Millisecond
	// It does so unless that was asked for within listGoodFor.
	listGoodFor = upstreamEvery
)

// upstream is the cluster, as a relay of an edge knows it.
type upstream struct {
	*Server
	relay.Edge
	token  *watched[token.EdgeCredential]
	dialer *whip.Dialer
	trust  *whip.Trust
	gates  gates
	spares atomic.Pointer[memberfile.Upstream]

	mu       sync.Mutex
	turn     int       // which of the relays is asked
	heardAt  time.Time // when one last took a report
	failing  bool
	cameras  cluster.Upstream
	listedAt time.Time     // when those were asked for
	listing  chan struct{} // of the request under way, if any
	seeking  sideSearch
	cutOff   session.Address // the one of --upstream that last answered a probe

	ofAsked, ofCutOff edgeListing // only the request under way uses them
}

// openUpstream makes this an edge's relay, if its settings say so. It needs no link.
func (s *Server) openUpstream() (err error) {
	if len(s.config.Upstream) == 0 {
		return nil
	}
	u := &upstream{Server: s}
	if u.Upstream, err = whip.ParseAddresses(s.config.Upstream); err != nil {
		return mistake("--upstream: %w", err)
	}
	if slices.ContainsFunc(u.Upstream, func(a session.Address) bool { return slices.Contains(s.namedPeers, a) }) {
		return mistake("--upstream and --peers name the same relay; give the cluster's to the first, and the edge's own to the second")
	}
	u.token, err = watch(func(files [][]byte) (token.EdgeCredential, error) {
		c, err := token.ParseEdgeCredential(string(files[0]))
		if err == nil && u.Name != "" && c.Edge != u.Name {
			err = fmt.Errorf("the token is for the edge %s, and this is %s; restart the relay to rename it", c.Edge, u.Name)
		}
		return c, err
	}, s.config.EdgeToken)
	if err != nil {
		return mistake("--edge-token: %w", err)
	}
	u.Name, u.Rank = u.token.current().Edge, u.rank
	u.gates.named, u.Substitutes, u.Spares = u.Upstream, u.gates.substitutes, u.sparesForVideo
	u.trust = whip.TrustGiven(u.Upstream, s.config.PlainHTTP)
	u.dialer = whip.NewDialer(u.trust.Guard(s.config.Lab.HTTP), func(session.Request) string { return u.token.current().Text })
	s.upstream, s.door.edge = u, u.Name
	s.files, s.closers = append(s.files, u.token), append(s.closers, u.dialer.Close)
	return nil
}

// edge returns relay.Config.Edge.
func (u *upstream) edge() relay.Edge {
	if u == nil {
		return relay.Edge{}
	}
	return u.Edge
}

func (u *upstream) rank(camera string) uint32 {
	if grant := u.token.current().Grant; grant.MayPublish(camera) {
		return grant.Rank
	}
	return 0
}

// relayToAsk returns the one that last answered, or else the next.
func (u *upstream) relayToAsk() (session.Address, int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	relays := u.gates.toAsk()
	return relays[u.turn%len(relays)], u.turn
}

func (u *upstream) get(ctx context.Context, patience time.Duration, path string, parameters url.Values, into any) (session.Address, *session.Refusal) {
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	parameters.Set("edge", u.Name)
	asked, turn := u.relayToAsk()
	no := u.dialer.Get(limited, asked, path+"?"+parameters.Encode(), u.token.current().Text, into)
	if no != nil && ctx.Err() == nil && (no.Reason == session.Unreachable || path == edgeReportPath) {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.turn = max(u.turn, turn+1)
		u.gates.failed(asked)
	} else if no == nil {
		u.gates.answered(asked)
	}
	return asked, no
}

// start begins to talk to the cluster. Nobody is admitted until it is known what that has revoked.
func (u *upstream) start() {
	if u == nil {
		return
	}
	if u.goroutines.Go(u.keep); u.config.Open {
		return
	}
	u.denials.follow(u)
}

// keep reports to the cluster for the relay's life, and shows its sessions each new token.
func (u *upstream) keep() {
	for shown := u.token.current(); ; {
		load, _ := json.Marshal(overview.EdgeLoadOf(u.sample.Load().snapshot))
		stranded, allAnswered := u.askWhatIsUnforwarded()
		partial := !allAnswered || len(stranded)+len(u.unforwarded()) > 0
		report, side := url.Values{"load": {string(load)}, "partial": {strconv.FormatBool(partial)}}, clusterSide{}
		asked, no := u.get(u.life, upstreamPatience, edgeReportPath, report, &side)
		if u.life.Err() != nil {
			return
		}
		if u.note(no); no == nil {
			u.standIn(stranded)
			u.noteSpares(asked, side)
			u.seekLargerSide(report, asked, side)
		} else {
			u.seekSpares(report)
		}
		u.tellOfSilence(no == nil && side.Silent == 0)
		u.tellOfNamesakes()
		if latest := u.token.current(); no == nil && latest.Text != shown.Text && u.dialer.Renew(u.life) == nil {
			shown = latest
		}
		select {
		case <-time.After(upstreamEvery):
		case <-u.life.Done():
		}
	}
}

func (u *upstream) note(no *session.Refusal) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case no != nil && !u.failing:
		u.log.Warn("the cluster does not take this edge's report", "edge", u.Name, "why", no.Detail)
	case no == nil && (u.failing || u.heardAt.IsZero()):
		u.log.Info("in touch with the cluster", "edge", u.Name)
	}
	if u.failing = no != nil; no == nil {
		u.heardAt = time.Now()
	}
}

// down reports whether there is no use in waiting for the cluster.
func (u *upstream) down() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.failing && time.Since(u.heardAt) > upstreamSilence
}

// addTo gives an edge's Catalogue the cluster's cameras. They are fetched only while somebody asks for lists.
func (u *upstream) addTo(c relay.Catalogue) relay.Catalogue {
	if u == nil {
		return c
	}
	cameras, listing := u.listed()
	if listing != nil && !u.down() {
		select {
		case <-listing:
			cameras, _ = u.listed()
		case <-time.After(listPatience):
		}
	}
	c.Catalogue = c.With(cameras, u.addrs.URL)
	return c
}

// listed returns what the cluster has lately listed. If that is not good enough, it also returns what is closed at the next answer.
func (u *upstream) listed() (cameras cluster.Upstream, listing <-chan struct{}) {
	u.mu.Lock()
	defer u.mu.Unlock()
	age := time.Since(u.listedAt)
	if age > upstreamEvery && u.listing == nil {
		u.listing = make(chan struct{})
		go u.list()
	}
	if age > upstreamSilence {
		return cameras, u.listing
	}
	cameras = u.cameras
	if cameras.Age += age; age > listGoodFor {
		cameras.Complete = cameras.Complete && age <= listGoodFor+listPatience
		return cameras, u.listing
	}
	return cameras, nil
}

func (u *upstream) list() {
	var l edgeListing
	asked := time.Now()
	_, no := u.get(u.life, upstreamSilence/2, edgeCamerasPath, url.Values{"have": {u.ofAsked.Digest}}, &l)
	var behindCut edgeListing
	if no == nil && !l.Complete && !u.askCutOff(u.life, edgeCamerasPath, url.Values{"have": {u.ofCutOff.Digest}}, &behindCut) {
		behindCut = edgeListing{}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if no == nil {
		if here, there := u.ofAsked.update(l), u.ofCutOff.update(behindCut); here || there {
			all := maps.Collect(maps.All(u.ofCutOff.Cameras))
			maps.Copy(all, u.ofAsked.Cameras)
			u.cameras = cluster.UpstreamOf(all)
		}
		u.listedAt, u.cameras.Complete, u.cameras.Age = asked, l.Complete, time.Duration(max(l.AgeMs, behindCut.AgeMs))*time.Millisecond
	}
	close(u.listing)
	u.listing = nil
}

// update takes a later answer, which has cameras only if they have changed, and reports whether they have.
func (l *edgeListing) update(later edgeListing) (changed bool) {
	if changed = later.Digest != l.Digest; changed {
		*l = later
	}
	return changed
}

// confirm asks the cluster for a camera that the edge's own relays do not have. It is denied only if both say so.
func (u *upstream) confirm(ctx context.Context, camera string, own *session.Refusal) *session.Refusal {
	if u == nil || own == nil {
		return own
	}
	no := &session.Refusal{Reason: session.Unreachable, Detail: "it is out of touch"}
	if !u.down() {
		_, no = u.get(ctx, upstreamPatience, edgeCamerasPath+"/"+camera, url.Values{}, &struct{}{})
	}
	switch {
	case no == nil, no.Reason != session.NoCamera && !u.down() && u.askCutOff(ctx, edgeCamerasPath+"/"+camera, url.Values{}, &struct{}{}):
		if !u.token.current().Grant.MayPull(camera) {
			return &session.Refusal{Reason: session.NotKnown, Detail: fmt.Sprintf("%q is live elsewhere, and this edge's token was not made with --watch %[1]s", camera)}
		}
		u.endpoint.Do(ctx, func(now units.Instant) { u.relay.FoundUpstream(now, camera) })
		return nil
	case no.Reason != session.NoCamera:
		return &session.Refusal{Reason: session.NotKnown, Detail: fmt.Sprintf("it is not known whether %q is live, since this edge cannot ask the cluster: %s", camera, no.Detail)}
	case own.Reason == session.NoCamera:
		return no
	}
	return own
}

// stillAt returns how to ask one of the cluster's relays for a still.
func (u *upstream) stillAt(gate session.Address, camera string) (_ *whip.Dialer, target, credential string) {
	return u.dialer, string(gate) + edgeStillPath + camera + "?edge=" + u.Name + "&", u.token.current().Text
}

func (m metrics) upstream(u *upstream) {
	expiry := 0.0
	if u != nil {
		expiry = float64(u.token.current().Expires.Unix())
	}
	m.gauge("upstream_down", "1 if this is an edge's relay, and the cluster has not lately taken its report.", truth(u != nil && u.down()))
	m.gauge("edge_token_expiry_timestamp_seconds", "When its --edge-token expires, or 0 if it has none.", expiry)
}
