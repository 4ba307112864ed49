package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/statedir"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	// denyScope is that of the credential with which relays compare revocations.
	denyScope, peerDenyPath = "revocations", "/peer/revocations"
	// A peer has so long to answer, and a disk so long within that.
	denyPatience, savePatience = 3 * time.Second, 2 * time.Second
)

// denials is the shell of a denylist.Replica: its disk, and its exchanges by HTTP. The door reads the list
// without a lock, so no offer waits for either.
type denials struct {
	*Server
	dir *statedir.Dir // nil if the relay keeps no state; it then enforces what it is told, and asks nobody

	mu              sync.Mutex
	replica         *denylist.Replica
	upstreamUnheard bool
	upstreamDiffers bool // the cluster has answered, and its list is on its way
	opened          time.Time
	upstreamWholeAt time.Time // when the cluster last gave an edge a list that lacked nothing
	// On an edge, the digests of the cluster's last list that is all in the replica, and all on disk.
	followed, followedOnDisk string

	edges        edgeLists
	depositPaces sync.Map // in the cluster, a *rate.Limiter for each edge's name

	fetching chan struct{} // holds one while a list is on its way, since several would share a link

	disk    chan struct{}  // holds one while a save is under way
	saved   denylist.State // at the start
	unsaved atomic.Bool
}

// openDenials reads the state directory, before anybody is served.
func (s *Server) openDenials() (err error) {
	d := &denials{Server: s, opened: time.Now(), fetching: make(chan struct{}, 1), disk: make(chan struct{}, 1), saved: denylist.State{List: revocation.Of()}}
	if s.config.StateDir != "" {
		if d.dir, d.saved, err = statedir.Open(s.config.StateDir); err != nil {
			return fmt.Errorf("--state-dir: %w", err)
		}
		s.closers = append(s.closers, d.close)
		s.recallJoining(s.config.StateDir)
	}
	s.denials, d.replica = d, denylist.New(transport.Now(), s.addrs.URL, d.saved)
	d.with(func(r *denylist.Replica) {
		if d.dir != nil && !s.clustered() {
			r.Start()
		}
	})
	return nil
}

// close lets a save end, and lets no other begin.
func (d *denials) close() {
	select {
	case d.disk <- struct{}{}:
	case <-time.After(diskPatience):
	}
	d.dir.Close()
}

// with calls the replica, and shows the door what came of it.
func (d *denials) with(f func(*denylist.Replica)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f(d.replica)
	if list := d.replica.State().List; list != d.door.revoked.Load() {
		d.replica.Merge(d.withDeposits(d.door.postdated.missedBy(list)))
	}
	d.door.revoked.Store(d.replica.State().List)
	// An edge that starts while its link is down goes on from what it, or its peer, last heard.
	offline := d.replica.State().Followed && !d.upstreamDiffers && time.Since(d.opened) >= denylist.Listen
	d.door.behind.Store(d.dir != nil && !d.replica.CaughtUp() || d.upstreamUnheard && !offline)
}

// keep runs the replica for the relay's life.
func (d *denials) keep() {
	if d.dir == nil {
		return
	}
	go d.keepSaved() // nothing can interrupt a disk that hangs, so these may be left behind
	go d.heedStartFile()
	d.goroutines.Go(d.keepSightingsCopied)
	explain := rate.Sometimes{Interval: complainEvery}
	for behind := true; ; {
		var due []session.Address
		if members, err := d.members(d.life); err == nil {
			d.with(func(r *denylist.Replica) {
				r.SetMembers(members)
				due = r.Advance(transport.Now())
			})
		}
		for _, peer := range due {
			d.goroutines.Go(func() { d.compare(peer) })
		}
		pause := 500 * time.Millisecond
		switch {
		case !behind:
		case d.caughtUp():
			behind = false
			d.endpoint.PostBeside(d.heedDoor)
			d.log.Info("caught up with revocations", "count", d.door.revoked.Load().Len())
		case time.Since(d.began) < denylist.Listen+time.Second:
			pause = 50 * time.Millisecond
		default:
			explain.Do(func() { d.log.Error("admitting nobody", "why", d.whyBehind()) })
		}
		select {
		case <-time.After(pause):
		case <-d.life.Done():
			return
		}
	}
}

func (d *denials) caughtUp() (yes bool) {
	d.with(func(r *denylist.Replica) { yes = r.CaughtUp() })
	return yes
}

// mayLack reports whether something may have been revoked where this relay cannot hear of it.
func (d *denials) mayLack() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.replica.InTouch() || d.upstream != nil && !d.config.Open && time.Since(d.upstreamWholeAt) > denyPatience
}

func (d *denials) whyBehind() string {
	var awaited []session.Address
	d.with(func(r *denylist.Replica) { awaited = r.Awaited() })
	if len(awaited) == 0 && d.config.BusListen == "" && len(d.config.NATS) == 0 {
		return fmt.Sprintf("--peers names no other relay, and this one cannot tell a new cluster from a lost disk; if there are others, start them or name them; "+
			"if there are none, leave --peers out, or create the file %s", filepath.Join(d.config.StateDir, statedir.StartFile))
	}
	return fmt.Sprintf("this relay's list may be old, and no relay has answered that knows what is revoked (silent: %v); "+
		"start the others, or to go on without their revocations, create the file %s", awaited, filepath.Join(d.config.StateDir, statedir.StartFile))
}

// recallMembers tells the relay of those that the last process knew. Any peer's record of one is later.
func (d *denials) recallMembers() {
	if edges := d.saved.Edges; len(edges) > 0 {
		d.endpoint.Do(d.life, func(now units.Instant) { d.relay.Cluster().RecallEdges(now, edges) })
	}
	var records []cluster.Record
	for _, member := range d.saved.Members {
		records = append(records, cluster.Record{Address: member, Standing: cluster.Member, AgeMs: math.MaxInt64})
	}
	if d.dir != nil && d.clustered() {
		d.endpoint.PostBeside(d.heedDoor)
		d.mergeRecords(d.life, transport.Now(), records...)
	}
}

func (d *denials) members(ctx context.Context) (denylist.Members, error) {
	return askBeside(ctx, d.Server, func(r *relay.Relay, now units.Instant) (m denylist.Members) {
		standings := r.Cluster().Standings()
		m.Complete = !d.clustered() || r.Cluster().KnowsAllMembers()
		m.Expected = len(d.config.BusRoutes)+len(d.config.NATS) > 0
		m.Removed = slices.DeleteFunc(slices.Clone(d.namedPeers), func(peer session.Address) bool { return standings[peer] != cluster.Removed })
		maps.DeleteFunc(standings, func(_ session.Address, s cluster.Standing) bool { return s == cluster.Removed })
		m.All, m.Edges = slices.Sorted(maps.Keys(standings)), r.Cluster().Edges()
		for _, record := range r.Cluster().Records(now) {
			if standings[record.Address] != "" {
				m.Heard = append(m.Heard, record.Address)
			}
			if standings[record.Address] == cluster.Retired {
				m.Retired = append(m.Retired, record.Address)
			}
		}
		return m
	})
}

// compare brings this relay and a peer to the same list.
func (d *denials) compare(peer session.Address) {
	var m denylist.Message
	d.with(func(r *denylist.Replica) { m = r.Summary() })
	answer, err := d.tell(d.life, peer, m)
	if err == nil && answer.Digest != m.Digest {
		answer, err = d.fetch(peer)
	}
	var lacks bool
	d.with(func(r *denylist.Replica) {
		if err != nil {
			r.Failed(peer)
		} else {
			m, lacks = r.Answered(peer, answer)
		}
	})
	if lacks {
		d.tell(d.life, peer, m) // if that fails, the two still differ at the next comparison
	}
}

func (d *denials) fetch(peer session.Address) (denylist.Message, error) {
	d.fetching <- struct{}{}
	defer func() { <-d.fetching }()
	var m denylist.Message
	d.with(func(r *denylist.Replica) { m = r.Fetch() })
	return d.tell(d.life, peer, m)
}

func (d *denials) tell(ctx context.Context, peer session.Address, m denylist.Message) (answer denylist.Message, err error) {
	_, err = d.peers.CallUntilSilent(ctx, denyPatience, http.MethodPost, string(peer)+peerDenyPath, d.config.Secret.Credential(denyScope, time.Now()), m, &answer)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return answer, fmt.Errorf("it did not answer within %v", denyPatience)
	case err == nil && answer.Digest == "":
		return answer, whip.ErrNoRelay
	}
	return answer, err
}

var errNoStateDir = errors.New("it was started without --state-dir")

// answerPeer serves the other end of tell.
func (d *denials) answerPeer(w http.ResponseWriter, r *http.Request) *problem {
	if _, no := d.door.checkPeer(r, denyScope); no != nil {
		return no
	}
	allowForAList(w)
	var m denylist.Message
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, revocation.MaxJSON)).Decode(&m); err != nil {
		return refuse(http.StatusBadRequest, "the revocations cannot be read: %v", err)
	}
	if no := d.meet(r.Context(), m.Relay); no != nil {
		return no
	}
	reply(w, http.StatusOK, d.answer(r.Context(), m))
	return nil
}

// allowForAList gives a request the time that a full list takes on a thin link.
func allowForAList(w http.ResponseWriter) {
	c, deadline := http.NewResponseController(w), time.Now().Add(30*time.Minute)
	c.SetReadDeadline(deadline)
	c.SetWriteDeadline(deadline)
}

// save returns nil once all that the replica had when it was called is on disk.
func (d *denials) save() error {
	if d.dir == nil {
		return errNoStateDir
	}
	late, done := time.After(savePatience), make(chan error, 1)
	for turn := d.disk; ; turn = nil {
		select {
		case turn <- struct{}{}:
			go func() { done <- d.write(); <-d.disk }()
		case err := <-done:
			return err
		case <-late:
			return fmt.Errorf("its disk did not answer within %v", savePatience)
		}
	}
}

func (d *denials) write() error {
	if err := d.dir.Hold(); err != nil {
		return err
	}
	var state denylist.State
	var followed string
	d.with(func(r *denylist.Replica) { state, followed = r.State(), d.followed })
	found, err := d.dir.Keep(state)
	d.with(func(r *denylist.Replica) {
		if r.Merge(found); err == nil {
			d.followedOnDisk = followed
		}
	})
	return err
}

// heedStartFile looks for the operator's word.
func (d *denials) heedStartFile() {
	for tick := time.Tick(250 * time.Millisecond); d.life.Err() == nil; <-tick {
		if d.dir.TakeStartFile() && !d.caughtUp() {
			d.log.Warn("starting without the peers' revocations, on the operator's word")
			d.with((*denylist.Replica).Start)
		}
	}
}

// keepSaved writes what was learnt from peers or could not be written before.
func (d *denials) keepSaved() {
	complain := rate.Sometimes{Interval: complainEvery}
	for tick := time.Tick(250 * time.Millisecond); d.life.Err() == nil; <-tick {
		err := d.save()
		if d.unsaved.Store(err != nil); err != nil && d.life.Err() == nil {
			complain.Do(func() { d.log.Error("revocations cannot be saved, and are kept in memory meanwhile", "error", err) })
		}
	}
}

func (m metrics) denials(d *denials) {
	m.gauge("revocations", "Tokens, names and stream keys that the relay knows to be revoked.", float64(d.door.revoked.Load().Len()))
	m.gauge("state_unsaved", "1 if the state directory cannot be written. What is new is then only in memory.", truth(d.unsaved.Load() || d.state.unsaved()))
	m.gauge("revocations_awaited", "1 while the relay admits nobody, since it has yet to learn what is revoked.", truth(d.door.behind.Load()))
}
