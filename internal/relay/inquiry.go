package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Two publishers with one name may be on different relays. A relay that has
// reason to think so pulls the camera from where the other may be, and the two
// ends tell each other of their publishers. That needs no Bus.

const (
	// A publisher's old relay gets its repairs for less than this after it has moved.
	overlap = 600 * time.Millisecond
	// The Bus may have failed this long before a relay can tell.
	busDoubt = 2 * time.Second
	// Without the Bus a new publisher is asked about often, and ever less so.
	oftenestInquiry, seldomestInquiry = 500 * time.Millisecond, 30 * time.Second
	// A claim that has had a rival's to compete with is repeated for this long.
	contestedFor = 5 * time.Second
	// oldest keeps arithmetic on a peer's figures from overflowing.
	oldest = 20 * 365 * 24 * time.Hour
)

// inquiry is a camera's search for other publishers of its name.
type inquiry struct {
	word         control.Contender // for those that it pulls from, if they are to be asked
	inquiredAt   units.Instant
	roundFor     units.Instant // the news for which every peer is being asked once
	unasked      int           // of those
	doubledSince units.Instant // zero unless a peer claims the camera too
	contestedAt  units.Instant // when a peer last told of another publisher
}

// inquire asks other relays about the name, if it is time. latest has it, as far as is known.
func (c *camera) inquire(now units.Instant, latest contender) {
	s := c.sending(now)
	if c.word = (control.Contender{}); s == nil {
		c.doubledSince = 0
		return
	}
	location, _ := c.r.cluster.Locate(c.name)
	if every, widely := c.suspicion(now, s, latest); every != 0 && now.Sub(c.inquiredAt) >= every {
		c.inquiredAt, c.unsettledAt = now, now
		c.connect(now, location.Relay)
		if widely {
			c.connect(now, c.lastHeir)
			c.sweep(now, c.stride(now, s))
		}
		c.sweepAmong(now, c.r.cluster.Unheard(now))
	}
	c.verify(now)
	if latest.run != s.run && c.needed(now) && c.direct(now) == nil && c.r.cluster.Knows(latest.relay) {
		c.connect(now, latest.relay) // its claim may not have been heard
	}
	asked := c.inquiredAt != 0 && now.Sub(c.inquiredAt) < dialTimeout
	if asked || s.barred || len(c.contenders) > 1 || c.strangerUpstream(now, s) {
		c.word = s.describe(now)
	}
	if c.claimed && c.contestedAt != 0 && now.Sub(c.contestedAt) < contestedFor {
		c.r.cluster.Repeat(c.name)
	}
}

// stride returns how many peers an inquiry asks beyond the first of the order. Without the Bus a stock encoder
// stays wherever it called, so all are asked soon after a publisher has begun, as far as the relay has time for.
func (c *camera) stride(now units.Instant, s *source) int {
	const inquiries = 4
	r, rest := c.r, len(c.order())-sweepWidth
	if rest <= inquiries || !r.cluster.Isolated(now) {
		return 1
	}
	if news := max(s.began, s.backAt); c.roundFor != news {
		c.roundFor, c.unasked = news, rest
	}
	stride := 1
	if c.unasked > 0 && r.stridesBusy.Sub(now) < oftenestInquiry/2 {
		stride = (rest + inquiries - 1) / inquiries
		r.stridesBusy = max(now, r.stridesBusy).Add(time.Duration(stride) * blindOffer)
	}
	c.unasked = max(0, c.unasked-stride)
	return stride
}

// suspicion returns how often to look for a rival to s, or zero, and whether to look beyond the Bus's word.
func (c *camera) suspicion(now units.Instant, s *source, latest contender) (every time.Duration, widely bool) {
	cluster := c.r.cluster
	// The claims that one publisher leaves behind have lower epochs. Of two, one sees this.
	location, located := cluster.Locate(c.name)
	if !located || location.Dry || location.Epoch < s.epoch || !cluster.Current(now, location.Relay) {
		c.doubledSince = 0
	} else if c.doubledSince == 0 {
		c.doubledSince = now
	}
	// The Bus tells nobody of a publisher that begins, or comes back, while it is silent.
	news := max(s.began, s.backAt)
	switch {
	case s.barred && (latest.run == s.run || now.Sub(latest.sentAt) >= c.dryAfter()): // the later one may be moving
		return fastestSweep, true
	case s.barred:
		return 0, false
	case s.rejoined(now):
		return oftenestInquiry, true
	case cluster.Isolated(now) && s.yieldsTo != 0:
		return 2 * oftenestInquiry, true
	case cluster.Isolated(now) && news > cluster.SilentSince().Add(-busDoubt):
		if c.unasked > 0 && c.roundFor == news {
			return oftenestInquiry, true
		}
		// The rival may be beyond a cut, which no inquiry has crossed until it healed.
		return min(max(now.Sub(max(news, c.r.reach.regained))/4, oftenestInquiry), seldomestInquiry), true
	case c.doubledSince != 0 && (location.Epoch == s.epoch || s.sentAt.Sub(c.doubledSince) > overlap):
		return oftenestInquiry, false
	}
	if d, hidden := c.hiddenFor(now, s); hidden {
		return min(max(d/4, oftenestInquiry), seldomestInquiry), false
	}
	return 0, false
}

// strangerUpstream reports whether the camera is being pulled from a publisher
// that is not s, and of which nothing else is known yet.
func (c *camera) strangerUpstream(now units.Instant, s *source) bool {
	return slices.ContainsFunc(c.upstreams, func(u *upstream) bool {
		if !u.flowing(now) || !u.supply.Origin || u.rival != 0 {
			return false
		}
		timeline := u.ingest.Ladder().Timeline
		return timeline != 0 && s.run != 0 && control.Run(timeline) != s.run
	})
}

func (c contender) describe(now units.Instant) control.Contender {
	return control.Contender{
		Run: c.run, AgeMs: now.Sub(c.began).Milliseconds(), SilentMs: now.Sub(c.sentAt).Milliseconds(), YieldsTo: c.yieldsTo,
		Name: c.name, Rank: c.rank, Withheld: c.withheld,
	}
}

// before returns the instant that another's span goes back to.
func before(t units.Instant, ms int64) units.Instant {
	return t.Add(-time.Duration(min(max(ms, 0), oldest.Milliseconds())) * time.Millisecond)
}

// answer returns what to tell a peer that has told of its own publisher.
func (c *camera) answer(now units.Instant, theirs control.Contender) control.Contender {
	if s := c.sending(now); s != nil && theirs.Run != 0 {
		return s.describe(now)
	}
	return control.Contender{}
}

// hearOf takes a peer's word of its publisher.
func (c *camera) hearOf(now, arrived units.Instant, relay session.Address, word control.Contender) {
	if word.Run == 0 {
		return
	}
	was, _ := c.contenders.latest(c.goneBy(now))
	c.contenders.merge(dated(word, arrived, relay).observation())
	if s := c.sending(now); s != nil && s.run != word.Run {
		c.contestedAt = now
	}
	if is, _ := c.contenders.latest(c.goneBy(now)); !is.is(was) {
		c.reviewNow(now)
	}
}

// watchesRival reports whether a pull is how this relay and another know of each other's publishers.
func (u *upstream) watchesRival() bool {
	word := u.camera.word
	return word.Run != 0 && u.rival != 0 && u.rival != word.Run
}
