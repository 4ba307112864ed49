package failover

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// How often a line is pinged: when in doubt, when active, and on standby.
	probeEvery   = 60 * time.Millisecond
	activeEvery  = 250 * time.Millisecond
	standbyEvery = time.Second
	// A Ping is overdue this long after its answer was expected.
	overdue = 120 * time.Millisecond
	// A crowded relay is often that late. If all its clients then probed their lines, they would double its work and keep it late.
	crowdedOverdue = 300 * time.Millisecond
	// freshFor is how long a relay's stamp is worth echoing.
	freshFor = 160 * time.Millisecond
	// firstRTT stands in for a round trip that has not been measured.
	firstRTT = 100 * time.Millisecond
	// Answers to Pings sent further apart than this are not one run.
	runGap = activeEvery + probeEvery
	// Standing is said this many times, since nothing acknowledges it.
	repeats = 3
)

// ActiveEvery is the longest between two Pings on the active line.
const ActiveEvery = activeEvery

// Line is one open session, and what its Pings have shown.
type Line struct {
	Session session.ID
	Relay   session.Address
	Terms   session.Terms
	Opened  units.Instant
	// Grant is the Epoch, Echo and Lease that its Pings carry. The owner sets it.
	Grant control.Ping
	// Pong is the newest heard, which came at PongAt.
	Pong   control.Pong
	PongAt units.Instant
	// Route is the newest heard. Only an active line gets one.
	Route control.Route
	// Trip is the round trip of a viewer's last Ping to be answered.
	Trip time.Duration

	rtt, quickest time.Duration
	pinged        units.Instant
	// answered is when the newest Ping to be answered was sent. Those since
	// runStart have been answered without a long gap.
	answered, runStart units.Instant
	waiting            units.Instant // when the first Ping after answered was sent, or zero
	returned           units.Instant // when it opened, if its relay had failed before that
	driedAt            units.Instant // when its Route last turned Dry
	standing           control.Standing
	untold             int // how many more times to send Standing

	down   least         // of its Pongs' delays, give or take offset
	offset control.Stamp // between the two clocks
	queued units.Instant // since when its Pings have waited in a queue, or zero
	// queue is how long the last one did. It surges if that was much longer than the one before did.
	queue  time.Duration
	surges bool
	onset  onset
}

// Name returns what other relays call the line's relay. Relay is only what was dialled, which may be
// a balancer or an alias. A Name is for comparing and telling, and is not dialled until a relay refers to it.
func (l *Line) Name() session.Address {
	if l.Terms.Name != "" {
		return l.Terms.Name
	}
	return l.Relay
}

// goesBy reports whether the line's relay is known by an address.
func (l *Line) goesBy(relay session.Address) bool { return relay == l.Relay || relay == l.Terms.Name }

// RTT returns the line's smoothed round trip.
func (l *Line) RTT() time.Duration {
	return cmp.Or(l.rtt, min(l.Terms.RoundTrip, media.Deadline), firstRTT)
}

// Late returns how far past its expected answer the oldest open Ping is.
func (l *Line) Late(now units.Instant) time.Duration {
	if l.waiting == 0 {
		return 0
	}
	late := now.Sub(l.waiting) - l.RTT()
	if l.Unconfirmed() { // it has as long as any step of a handshake, for which a busy relay takes turns
		late -= resend - allLateIfCalm
	}
	return late
}

// Patience returns for how long an answer may be late, or video stop, before the lines are probed.
func (l *Line) Patience() time.Duration {
	if l.Route.Crowded {
		return crowdedOverdue
	}
	return overdue
}

// Unconfirmed reports whether the line opened by a false start, and its relay has not been heard since.
func (l *Line) Unconfirmed() bool { return l.Terms.FalseStart && l.PongAt == 0 }

// Answering reports whether no Ping is overdue.
func (l *Line) Answering(now units.Instant) bool { return l.Late(now) <= overdue }

// Fresh reports whether the relay has just spoken, so that its stamp is worth echoing.
func (l *Line) Fresh(now units.Instant) bool {
	return l.PongAt != 0 && now.Sub(l.PongAt) < freshFor
}

// PingNow makes the next Advance send a Ping.
func (l *Line) PingNow() { l.pinged = 0 }

// heard takes a Pong, and reports whether it is the newest.
func (l *Line) heard(now units.Instant, pong control.Pong) bool {
	if sent, ok := pong.Echo.Instant(now); ok && sent > l.answered {
		if sent.Sub(l.answered) > runGap {
			l.runStart = sent
		}
		l.answered, l.waiting = sent, 0
		if control.StampAt(l.pinged) != pong.Echo {
			l.waiting = l.pinged
		}
		// A fall is believed at once. A rise is mostly a queue, and passes.
		if rtt := now.Sub(sent); l.rtt == 0 || rtt < l.rtt {
			l.rtt = rtt
		} else {
			l.rtt += min(rtt-l.rtt, l.rtt) / 8
		}
		l.quickest = min(l.rtt, cmp.Or(l.quickest, l.rtt))
	}
	if l.PongAt != 0 && int32(pong.Sent-l.Pong.Sent) < 0 {
		return false
	}
	l.Pong, l.PongAt = pong, now
	return true
}

// ping sends a Ping if one is due, and returns when the next will be.
func (ls *Lines) ping(now units.Instant, l *Line, every time.Duration, partner *Line) units.Instant {
	if due := l.pinged.Add(every); l.pinged != 0 && now < due {
		return due
	}
	l.pinged = now
	if l.waiting == 0 {
		l.waiting = now
	}
	if partner != nil {
		standing := control.Standing{Partner: partner.Name(), Seeking: partner.Route.Adrift}
		if ls.mayNeed(now, l) {
			// To name a partner is to ask that a seat be kept for the day when all its viewers come.
			// That may be refused where there is a seat for this one, who needs it now.
			standing.Partner = l.standing.Partner
		}
		if standing != l.standing {
			l.standing, l.untold = standing, repeats
		}
	}
	if l.untold > 0 {
		l.untold--
		ls.sendStanding(l)
	}
	ping := l.Grant
	ping.Sent, ping.Grace = control.StampAt(now), ls.Grace
	ls.buffer = ls.buffer[:0]
	if l == ls.Active && ls.Report != nil {
		ls.buffer = ls.Report(now, ls.buffer)
	}
	ls.buffer = ping.Append(ls.buffer)
	ls.shell.Send(l.Session, ls.buffer, nil)
	return now.Add(every)
}

func (ls *Lines) sendStanding(l *Line) {
	standing := l.standing
	standing.Route, standing.Home = l.Route.Version, ls.home.told()
	ls.Send(l, control.KindStanding, standing)
}

// Send sends a control message of a JSON kind.
func (ls *Lines) Send(l *Line, kind control.Kind, message control.Message) {
	ls.buffer = control.Append(ls.buffer[:0], kind, message)
	ls.shell.Send(l.Session, ls.buffer, nil)
}
