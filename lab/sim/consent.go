package sim

import (
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/vtime"
)

// ICE's timing once a session is open, as package transport has it.
const (
	consentInterval   = 2500 * time.Millisecond
	consentTimeout    = 30 * time.Second
	videoGap          = 60 * time.Millisecond
	challengeInterval = 25 * time.Millisecond
)

// consent is an open session's ICE: it keeps consent fresh (RFC 7675), and
// follows a dialler whose address changes.
type consent struct {
	remote  netip.AddrPort // at the relay: where the dialler last proved to be
	heard   time.Duration
	video   time.Duration // when some last came
	checked time.Duration
	booked  time.Duration // when Handle next has something to look at
	lag     session.Lag   // at the dialler
}

// hears notes a packet of the session, from or to the dialler at an address.
func (e *end) hears(client netip.AddrPort, video bool) {
	now := e.host.Now()
	switch e.heard = now; {
	case e.socket != nil: // it has no ICE
	case e.paths != nil:
	case e.dialled && video:
		if e.video = now; e.booked > now+videoGap {
			e.book()
		}
	case !e.dialled && client != e.remote && now-e.checked >= challengeInterval:
		e.check(client)
		e.host.machine.(session.Server).Moving(e.host.now(), e.id, client)
		e.host.touch()
	}
}

// nextCheck returns when a dialler asks whether the relay is still there.
func (e *end) nextCheck() time.Duration {
	switch {
	case !e.dialled || e.socket != nil:
		return vtime.Never
	case e.paths != nil:
		return e.paths.nextCheck()
	case e.checked <= e.video:
		return min(max(e.video+videoGap, e.checked+e.lag.Spacing(0)), e.checked+consentInterval)
	case e.heard < e.checked:
		return e.checked + min(max((e.checked-e.heard)/2, videoGap), 4*iceCheck.patience)
	}
	return e.checked + consentInterval
}

func (e *end) book() {
	e.booked = max(e.host.Now(), min(e.nextCheck(), e.heard+consentTimeout))
	e.host.Post(e.host.Island, e.booked, e)
}

// Handle implements vtime.Handler.
func (e *end) Handle() {
	switch {
	case e.booked != e.host.Now():
	case e.host.freezes > 0:
		e.host.whenAwake(e.tend)
	default:
		e.tend()
	}
}

func (e *end) tend() {
	now := e.host.Now()
	if now >= e.heard+consentTimeout {
		e.fail(session.Refusal{Reason: session.Ended, Detail: "the far end fell silent"})
	}
	if e.state != open {
		return
	}
	if e.paths != nil && e.dialled {
		e.paths.check()
	} else if now >= e.nextCheck() {
		e.check(e.host.address)
	}
	e.book()
}

// check makes one STUN round trip with the dialler at an address. The answer
// to a relay's check moves the session there.
func (e *end) check(client netip.AddrPort) {
	asked := e.host.Now()
	e.checked = asked
	e.signal(iceCheck.request, client, func(netip.AddrPort) {
		if e.far.state != open {
			return
		}
		e.far.signal(iceCheck.reply, client, func(netip.AddrPort) {
			if e.dialled {
				e.lag.Add(e.host.Now() - asked)
			}
			e.proved(client)
		})
		e.far.hears(client, !e.dialled && e.far.video != 0) // video follows a relay's check, unless the address changes again
	})
}

func (e *end) proved(client netip.AddrPort) {
	if e.heard = e.host.Now(); e.state == open && !e.dialled && client != e.remote {
		e.remote = client
		e.host.machine.(session.Server).Moved(e.host.now(), e.id, client)
		e.host.touch()
	}
}
