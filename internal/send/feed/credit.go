package feed

import (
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
	Bond  control.Bond
	Until units.Instant
	// Ask is called over and over while some feed needs Until to be put off.
	Ask func(now units.Instant)
}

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
func (f *Feed) Pledge(s *Surety) { f.pledge.offered = s }

// renewPledge returns the Bond for a Pong sent now. One pledge must run out
// before another can be made. It is to stop within a quarter of a second, which
// on TCP would break the connection at every retransmission timeout.
func (f *Feed) renewPledge(now units.Instant, lasts time.Duration) control.Bond {
	p := &f.pledge
	if p.offered == nil || f.carrier.lingers() || now.Sub(p.needed) < reliant || lasts == 0 || lasts > MaxLease || p.offered != p.surety && f.pledged() {
		return 0
	}
	p.surety, p.until = p.offered, max(p.until, now.Add(lasts))
	return p.surety.Bond
}

func (f *Feed) pledged() bool { return f.leaseBegins() < f.pledge.until }

func (f *Feed) onCredit(at units.Instant) bool {
	return f.pledged() && at >= f.leaseEnds().Add(-control.Credit)
}

// unvouched reports whether the pledge forbids what the lease would allow.
// It asks in time to be vouched for.
func (f *Feed) unvouched(now units.Instant) bool {
	if f.onCredit(now.Add(creditNotice)) {
		f.askSurety(now)
	}
	if now.Add(creditNotice) >= f.leaseEnds().Add(-control.Credit) && f.Ledger.Acked() != 0 {
		f.pledge.needed = now
	}
	return f.onCredit(now) && now >= f.pledge.surety.Until.Add(-session.StaleAfter)
}

func (f *Feed) askSurety(now units.Instant) {
	if f.pledge.ask != nil {
		f.pledge.ask(now, f.pledge.surety)
	} else {
		f.pledge.surety.Ask(now)
	}
}

// AskSuretiesBy has the feed call ask in place of a Surety's own Ask, which may belong to another goroutine.
func (f *Feed) AskSuretiesBy(ask func(units.Instant, *Surety)) { f.pledge.ask = ask }
