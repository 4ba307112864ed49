package subflow

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A request is repeated ever less often while it changes nothing: the viewer may be unable to follow it.
const soonestRepeat, rarestRepeat = time.Second, time.Minute

// Request is when to tell a viewer how many subflows to keep. The zero Request is ready to use.
type Request struct {
	count, open int // as of the last
	at          units.Instant
	grew        units.Instant // when one was last opened, or all were open
	wait        time.Duration
}

// Due takes whether subflows are wanted and how many are open, and returns the count to ask for, if it is time to.
func (r *Request) Due(now units.Instant, wanted bool, open int) (count int, due bool) {
	if wanted {
		count = session.MaxSubflows
	}
	if count != r.count || open > r.open {
		r.wait = soonestRepeat
	}
	if open > r.open || open == session.MaxSubflows {
		r.grew = now
	}
	r.open = open
	settled := open == count && count == r.count
	brought := count == 0 && r.at == 0 && open < session.MaxSubflows // from another relay, and still being opened
	if settled || brought || now.Sub(r.at) < r.wait {
		return count, false
	}
	r.count, r.at, r.wait = count, now, min(2*r.wait, rarestRepeat)
	return count, true
}

// Expected returns how many will soon be open: all, unless the viewer has stopped opening them.
func (r *Request) Expected(now units.Instant) int {
	const dialling = 5 * time.Second
	if r.grew != 0 && now.Sub(r.grew) > dialling {
		return 0
	}
	return session.MaxSubflows
}
