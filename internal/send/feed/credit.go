package feed

import (
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// creditNotice is how long before a feed needs its credit the surety is asked.
	creditNotice = 80 * time.Millisecond
	// For reliant after a feed has needed its credit it makes no pledge, or its
	// picture would hang on a second relay.
	reliant = 2 * time.Second
	// creditRetry is how often a feed that is held back looks for the answer.
	creditRetry = 5 * time.Millisecond
)

// Surety is a standby relay's word that it starts none of this relay's viewers
// before Until. All the feeds whose viewers stand by there share one.
type Surety struct {
	Until units.Instant // which is first, for atomic access: see Extend
	Bond  control.Bond
	// Ask is called over and over while some feed needs Until to be put off.
	Ask func(now units.Instant)
}

// Extend puts Until off, while feeds on other goroutines may be reading it.
func (s *Surety) Extend(until units.Instant) {
	atomic.StoreInt64((*int64)(&s.Until), int64(max(s.Until, until)))
}

func (s *Surety) until() units.Instant { return units.Instant(atomic.LoadInt64((*int64)(&s.Until))) }

// pledge is the feed's promise to use the last control.Credit of its lease only
// while a surety holds. Running out of that is no lapse: the viewer is not
// told, and the feed goes on as soon as it is vouched for.
type pledge struct {
	offered *Surety // for the next Pongs to name
	surety  *Surety
	needed  units.Instant // when the credit last was
	until   units.Instant // it covers the leases that begin before this
	ask     func(units.Instant, *Surety)
}

// Pledge says what the feed's Pongs are to name from now on, which may be nil.
func (f *Feed) Pledge(s *Surety) { f.link.pledge.offered = s }

// renewPledge returns the Bond for a Pong sent now. One pledge must run out
// before another can be made. It is to stop within a quarter of a second, which
// on TCP would break the connection at every retransmission timeout.
func (ln *link) renewPledge(now units.Instant, lasts time.Duration) control.Bond {
	p := &ln.pledge
	if p.offered == nil || ln.carrier.lingers() || now.Sub(p.needed) < reliant || lasts == 0 || lasts > MaxLease || p.offered != p.surety && ln.pledged() {
		return 0
	}
	p.surety, p.until = p.offered, max(p.until, now.Add(lasts))
	return p.surety.Bond
}

func (ln *link) pledged() bool { return ln.leaseBegins() < ln.pledge.until }

func (ln *link) onCredit(at units.Instant) bool {
	return ln.pledged() && at >= ln.leaseEnds().Add(-control.Credit)
}

// unvouched reports whether the pledge forbids what the lease would allow.
// It asks in time to be vouched for.
func (ln *link) unvouched(now units.Instant) bool {
	if ln.onCredit(now.Add(creditNotice)) {
		ln.askSurety(now)
	}
	if now.Add(creditNotice) >= ln.leaseEnds().Add(-control.Credit) && ln.Ledger.Acked() != 0 {
		ln.pledge.needed = now
	}
	return ln.onCredit(now) && now >= ln.pledge.surety.until().Add(-session.StaleAfter)
}

func (ln *link) askSurety(now units.Instant) {
	if ln.pledge.ask != nil {
		ln.pledge.ask(now, ln.pledge.surety)
	} else {
		ln.pledge.surety.Ask(now)
	}
}

// AskSuretiesBy has the feed call ask in place of a Surety's own Ask, which may belong to another goroutine.
func (f *Feed) AskSuretiesBy(ask func(units.Instant, *Surety)) { f.link.pledge.ask = ask }
