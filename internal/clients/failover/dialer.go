package failover

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// A dead relay refuses nothing, so a race does not wait for one dial to fail.
	// It starts the next when all have stalled this long, and no sooner: on a
	// thin link, each handshake slows the others.
	hedge = 300 * time.Millisecond
	// Further dials of a race come ever slower, up to slowestHedge.
	slowestHedge = 700 * time.Millisecond
	// A dial that was under way gets longer: time for TCP to resend a packet.
	resend   = 450 * time.Millisecond
	maxDials = 5
	// afterRefusal is how soon a relay that said no is asked again, at first.
	afterRefusal = 150 * time.Millisecond
	// longestRetry bounds how long a relay can ask to be left alone.
	longestRetry = 5 * time.Second
	// A join that one relay has refused more often than this may have long to wait, and
	// goes on at the pace of one offer at a time, however many relays there are.
	hopefulRefusals = 4
	// denialPatience is how long a join that all others deny waits for a given relay that is silent.
	denialPatience = 3 * time.Second
	// standbyTimeout is how long the dial for a standby may take.
	standbyTimeout = 3 * time.Second
	// A relay is shunned for twice as long each time.
	leastShun, mostShun = 5 * time.Second, 5 * time.Minute
	// A relay that a refusal names goes to the front, unless it is among the first soonTried.
	soonTried = 6
	// maxRelays bounds how many are remembered, beyond those given at the start.
	maxRelays = 16
)

// standing is what lines a client has to one relay.
type standing uint8

const (
	unconnected standing = iota
	silent
	connected
)

type candidate struct {
	relay     session.Address
	ledTo     session.Address // the Name of the last session to open
	dialled   units.Instant   // last, in this race
	notBefore units.Instant
	refusals  int
	shunned   units.Instant // until
	shunFor   time.Duration
	given     bool // at the start, so it is a stable name, where those that are learnt may all be replaced
	enlisted  bool // it was learnt from a roster
	served    bool // a session to it has opened
	missing   bool // it has failed since a session to it last opened
	denied    bool // the token, in this race
}

// failed returns when a relay that is still shunned last failed, or else zero.
func (c *candidate) failed(now units.Instant) units.Instant {
	if now >= c.shunned {
		return 0
	}
	return c.shunned.Add(-c.shunFor)
}

type pending struct {
	id session.ID
	to *candidate
	at units.Instant
	// spared says that a race has let it outlive its turn. It may only have sat out a pause or an outage, so its
	// age must not count against its relay: nor is it spared for so long that it would time out.
	spared bool
	progress
}

// dialer chooses which relays to offer sessions to, and when.
type dialer struct {
	patient bool // the client may be so far away, or the relays so busy, that a handshake outlasts standbyTimeout
	contest bool // see Lines.Contest; it ends with the first answer

	shell    session.Shell
	random   *rand.Rand
	request  session.Request
	starts   media.LayerSet // for the requests of a join
	order    []*candidate   // best first
	limit    int
	enlisted int // how much of that is for rosters
	pending  []pending
	refusal  *session.Refusal
	denier   *candidate    // the last to deny the token, since a session opened
	deniedAt units.Instant // when the denials of this race began, with no other answer since
	stopped  bool
	regional bool          // relays that it has learnt of may be in other regions
	crowded  bool          // the last Route said so
	began    units.Instant // the first dial
	// joining is true until the first session is active. Till then a relay may
	// send the client to a better one, unless it has been turned away already:
	// each refusal costs three round trips, and there is time for only one.
	joining, turnedAway bool
	sentOn              bool          // a relay has taken the token, and named a better one
	raced               int           // dials in this race
	racedFrom, nextDial units.Instant // of this race
	heard               bool          // a dial of this race has made a step
	slowed              bool          // one has shown a jam
	deserted            bool          // there is an active line, but it is silent
	bothSilent          bool          // so is every spare line, of which there is one at least, and the Route says Tight
	jam                 jam
}

func newDialer(request session.Request, relays []session.Address, shell session.Shell, random *rand.Rand) dialer {
	d := dialer{shell: shell, random: random, request: request, limit: len(relays) + maxRelays}
	d.prefer(relays)
	for _, c := range d.order {
		c.given = true
	}
	d.retarget(request.Camera)
	return d
}

func (d *dialer) retarget(camera string) {
	relays := make([]session.Address, len(d.order))
	for i, c := range d.order {
		relays[i] = c.relay
	}
	relays = placement.Order(camera, relays)
	if d.prefer(relays); d.regional {
		d.prefer(slices.DeleteFunc(relays, func(relay session.Address) bool { return !d.wasGiven(relay) }))
	}
	d.cancel()
	d.settled()
	d.request.Camera, d.joining, d.stopped, d.refusal = camera, true, false, nil
}

// prefer moves relays to the front of the order.
func (d *dialer) prefer(relays []session.Address) {
	for _, relay := range slices.Backward(relays) {
		c := &candidate{relay: relay}
		if i := d.rank(relay); i < len(d.order) {
			c = d.order[i]
			d.order = slices.Delete(d.order, i, i+1)
		}
		d.order = slices.Insert(d.order, 0, c)
	}
	for i := len(d.order) - 1; len(d.order) > d.limit; i-- {
		if !d.order[i].given {
			d.order = slices.Delete(d.order, i, i+1)
		}
	}
}

// learn puts relays that are new at the end of the order.
func (d *dialer) learn(relays []session.Address) {
	for _, relay := range relays {
		if d.rank(relay) == len(d.order) && len(d.order) < d.limit {
			d.order = append(d.order, &candidate{relay: relay})
		}
	}
}

func (d *dialer) rank(relay session.Address) int {
	if i := slices.IndexFunc(d.order, func(c *candidate) bool { return c.relay == relay }); i >= 0 {
		return i
	}
	return len(d.order)
}

func (d *dialer) wasGiven(relay session.Address) bool {
	i := d.rank(relay)
	return i < len(d.order) && d.order[i].given
}

func (d *dialer) shun(now units.Instant, relay session.Address) {
	i := d.rank(relay)
	if i == len(d.order) {
		return
	}
	c := d.order[i]
	if now.Sub(c.shunned) > 4*c.shunFor {
		c.shunFor = 0
	}
	c.shunFor = min(max(2*c.shunFor, leastShun), mostShun)
	c.shunned, c.missing = now.Add(c.shunFor), true
}

// pardon stops shunning the first relay of the order.
func (d *dialer) pardon() { d.order[0].shunned = 0 }

// race dials the next relay if it is time, and returns when it next will be.
// It goes round the order, with those that have failed lately at the end, the latest last.
func (d *dialer) race(now units.Instant, lines func(session.Address) standing) units.Instant {
	if d.stopped {
		return units.Never
	}
	if d.look(now); d.contest && d.began == 0 {
		for _, c := range d.order[:min(len(d.order), maxDials-1)] {
			d.dial(now, c.relay, d.request)
		}
		d.raced, d.racedFrom = 1, now
	}
	again := now.Add(slowestHedge) // to look
	if d.raced > maxDials || now < d.jam.until {
		again = now.Add(probeEvery)
	}
	stuck, hedge, resend := false, hedge, resend
	if d.hasty(now) {
		hedge, resend = hastyHedge, hastyResend
	}
	for _, p := range d.pending {
		stalled := p.stalled
		d.nextDial = max(d.nextDial, now.Add(hedge-stalled))
		if stalled < now.Sub(p.at)*9/10 { // it has made a step
			d.nextDial = max(d.nextDial, now.Add(resend-stalled))
			p.to.notBefore = now.Add(slowestHedge - stalled)
		}
		if p.steps == 1 && d.hasty(now) {
			d.nextDial = max(d.nextDial, now.Add(min(d.jam.trip*3/2, leastWait)-stalled))
		} else if p.steps > 0 {
			d.nextDial, stuck = max(d.nextDial, now.Add(d.jam.patience(now)-stalled)), true
		}
	}
	if now < d.nextDial && !d.doubtsRegion(now) {
		return min(d.nextDial, again)
	}
	var best *candidate
	var bestFailed units.Instant
	next := again
	for i, c := range d.order {
		has, failed := lines(c.relay), c.failed(now)
		if has == silent {
			failed = now
		}
		if d.dueBeforeTheRest(i, has) {
			failed, c.dialled = 0, 0
		}
		switch {
		case has == connected:
		case now < c.notBefore:
			next = min(next, c.notBefore)
		case best == nil, c.dialled < best.dialled, c.dialled == best.dialled && failed < bestFailed:
			best, bestFailed = c, failed
		}
	}
	if best == nil {
		return next
	}
	best = cmp.Or(d.wayOut(now), best)
	request := d.request
	request.Insist = !d.joining || d.turnedAway || len(d.pending) > 0
	if !d.joining {
		request.Purpose = session.Failover
	} else {
		request.Starts = d.starts
	}
	d.dial(now, best.relay, request)
	d.nextDial = now.Add(min(hedge+time.Duration(d.raced)*hedge/3, slowestHedge))
	if d.raced++; d.raced == 1 {
		d.racedFrom = now
	}
	if d.doubtsRegion(now) {
		return now
	}
	if stuck {
		d.backOff(now)
	}
	return min(d.nextDial, again)
}

// dueBeforeTheRest reports whether a race is to forget what it holds against one of the Route's relays, once it has tried the likelier
// ones. That may be the only one outside a region that has failed, and in a large cluster the rest would take many seconds.
func (d *dialer) dueBeforeTheRest(rank int, has standing) bool {
	return rank < control.RouteLength && len(d.order) > 2*soonTried && d.order[rank].dialled < d.racedFrom && (d.raced > 2 || d.raced == 2 && has != silent)
}

func (d *dialer) dial(now units.Instant, relay session.Address, request session.Request) {
	if len(d.pending) == maxDials {
		oldest := 0
		if d.furthest() == 0 && d.pending[0].steps > 0 && now.Sub(d.pending[0].at) < longestDial {
			oldest, d.pending[0].spared = 1, true // on a slow path, only a dial that is spared can end
		}
		d.shell.Close(d.pending[oldest].id)
		d.pending = slices.Delete(d.pending, oldest, oldest+1)
	}
	c := d.order[d.rank(relay)]
	c.dialled = now
	if d.began == 0 {
		d.began = now
	}
	if request.Run != 0 {
		request.Age = now.Sub(d.began)
	}
	d.pending = append(d.pending, pending{d.shell.Dial(relay, request), c, now, false, progress{seen: now}})
}

func (d *dialer) dialStandby(now units.Instant, relay session.Address) {
	request := d.request
	request.Insist, request.Purpose = true, session.Standby
	d.jam.inherited = false
	d.dial(now, relay, request)
}

// dialling reports whether some dial is under way, and not yet given up on.
func (d *dialer) dialling(now units.Instant) bool {
	return len(d.pending) > 0 && now.Sub(d.pending[len(d.pending)-1].at) < slowestHedge
}

// settled ends a race. Dials under way may yet serve as the standby.
func (d *dialer) settled() {
	d.joining, d.turnedAway, d.heard, d.slowed, d.raced, d.nextDial, d.jam.wait = false, false, false, false, 0, 0, leastWait
	d.sentOn, d.deniedAt = false, 0
	for _, c := range d.order {
		c.dialled, c.notBefore, c.refusals, c.denied = 0, 0, 0, false
	}
}

// standbyFor returns the relay to dial for a standby, if any. One that works
// is given up only for the first in the order, where the camera would go.
func (d *dialer) standbyFor(now units.Instant, active, have *Line) session.Address {
	for _, c := range d.order {
		switch {
		case active.goesBy(c.relay):
		case d.stopped, have != nil && (have.goesBy(c.relay) || now < c.shunned):
			return ""
		case now >= c.shunned:
			return c.relay
		}
	}
	// All have failed lately, but any standby is better than none.
	for _, c := range d.order {
		if !active.goesBy(c.relay) && c.ledTo != active.Name() && now.Sub(c.shunned.Add(-c.shunFor)) >= leastShun {
			return c.relay
		}
	}
	return ""
}

// keepOnly gives up all dials but one to relay, and reports whether there is one.
func (d *dialer) keepOnly(now units.Instant, relay session.Address) (kept bool) {
	if d.raced > 0 {
		d.settled()
	}
	d.pending = slices.DeleteFunc(d.pending, func(p pending) bool {
		if p.to.relay == relay && !kept && !p.spared {
			kept = true
			if now.Sub(p.at) < standbyTimeout || (now < d.jam.until || d.patient) && now.Sub(p.at) < longestDial {
				return false
			}
			d.shun(now, relay)
			if now.Sub(p.at)-d.shell.Stalled(p.id) >= slowStep { // it went on, as one to a dead or paused relay does not
				d.jam.waste(now)
			}
		}
		d.shell.Close(p.id)
		return true
	})
	return kept
}

func (d *dialer) cancel() { d.keepOnly(0, "") }

func (d *dialer) stop() {
	d.cancel()
	d.stopped = true
}

func (d *dialer) take(id session.ID) *candidate {
	i := slices.IndexFunc(d.pending, func(p pending) bool { return p.id == id })
	if i < 0 {
		return nil
	}
	c := d.pending[i].to
	d.pending = slices.Delete(d.pending, i, i+1)
	return c
}

// opened returns the relay of a session that has opened, if it was dialled, and whether that relay had been missing.
func (d *dialer) opened(id session.ID, name session.Address) (relay session.Address, returned bool) {
	c := d.take(id)
	if c == nil {
		return "", false
	}
	d.refusal, d.denier, c.served, c.ledTo = nil, nil, true, name
	returned, c.missing = c.missing, false
	if d.contest {
		d.prefer([]session.Address{c.relay})
		d.cancel()
		d.contest = false
	}
	return c.relay, returned
}

func (d *dialer) refused(now units.Instant, id session.ID, why session.Refusal) {
	c := d.take(id)
	if c == nil {
		return
	}
	if why.Reason == session.Denied {
		c.denied, d.deniedAt = true, cmp.Or(d.deniedAt, now)
		taken := (!d.joining || d.sentOn) && (d.denier == nil || d.denier == c)
		if !c.served && (taken || d.awaitsGiven(now)) {
			why.Reason = session.Busy // others have taken the token, or yet may, so this one may have the wrong key
		}
		d.denier = c
	} else if why.Reason != session.Unreachable {
		d.deniedAt = 0
	}
	c.notBefore = now.Add(max(min(afterRefusal<<min(c.refusals, 8), slowestHedge), min(why.RetryAfter, longestRetry)))
	c.refusals++
	d.nextDial, d.turnedAway = 0, d.turnedAway || why.Reason != session.Unreachable
	if d.joining && why.Reason != session.Unreachable && c.refusals > hopefulRefusals {
		d.nextDial = now.Add(slowestHedge)
	}
	switch {
	case why.Reason == session.Elsewhere && why.Relay != "":
		if i := d.rank(why.Relay); i < len(d.order) && d.order[i].refusals > 0 {
			why.Relay, c.notBefore = c.relay, 0 // the client knows better: that one has just failed
		}
		d.sentOn, d.contest = true, false
		d.follow(now, why.Relay)
		return
	case why.Reason == session.Denied:
		d.stop()
	case why.Relay != "" && (d.regional || d.rank(why.Relay) >= min(len(d.order), soonTried)):
		d.prefer([]session.Address{why.Relay})
	}
	d.refusal = &why
	if !d.joining {
		d.shun(now, c.relay)
	}
}

// awaitsGiven reports whether a join that has been denied is still to hear from some relay that it was given.
func (d *dialer) awaitsGiven(now units.Instant) bool {
	return d.joining && now.Sub(d.deniedAt) < denialPatience && slices.ContainsFunc(d.order, func(c *candidate) bool { return c.given && !c.denied })
}

// follow makes relay the next to be dialled. Hedges to others are given up:
// one that opened first would leave the client where it was told not to be.
func (d *dialer) follow(now units.Instant, relay session.Address) {
	d.prefer([]session.Address{relay})
	d.raced = 0 // so that keepOnly does not end the join
	if !d.keepOnly(now, relay) {
		d.order[0].dialled, d.order[0].shunned = 0, 0
	}
}
