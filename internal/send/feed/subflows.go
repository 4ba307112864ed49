package feed

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send/subflow"
)

const (
	// With fewer than leastSubflows, one loss holds up more than parity could mend.
	leastSubflows = 3
	// A layer needs so much more of the windows where only parity is in time, and to be climbed to.
	unrepaired, toClimb = 1.5, 1.3
)

// subflows is the carrier that is several TCP connections. Each packet goes to the next that will send it at once,
// so to the rest of the feed they are datagrams, of which a loss delays several. journal/decisions/tcp/several-connections.md has the trials.
type subflows struct {
	datagrams
	shell session.SubflowSender
	rtt   time.Duration // by the kernel, which knows it before the first report

	open, usual session.SubflowSet // the second are tried first
	turn, next  session.Subflow    // that took the last packet, and will take the next
	readyAt     units.Instant      // when that was found ready
	probed      units.Instant      // when the first connection last carried a probe
	layer       media.Layer        // as of the last report on the first connection
	climbed     units.Instant      // to that, with nothing lost before

	inUse, awaited, finishing bool
	trailing                  bool // the report in hand is partly of them, though they are no longer in use

	reader  subflow.Reader
	losses  subflow.Losses
	need    subflow.Need
	request subflow.Request
}

// suffice reports whether they are to carry the video now.
func (s *subflows) suffice() bool {
	was := s.inUse
	s.open = s.shell.Subflows(s.link.Session)
	if s.inUse = s.open.Len() >= leastSubflows && !s.need.Harmful(); s.inUse && !was {
		s.rtt, s.link.Gauge.Withheld = s.link.TCP.Connection(s.link.Session).RoundTrip, 0
		s.track.protection.expect(s.losses.Share())
	}
	return s.inUse
}

func (*subflows) lingers() bool { return true }

func (s *subflows) takes(now units.Instant) units.Instant {
	if s.readyAt != now && !s.find(now, s.open&s.usual) && !s.find(now, s.open&^s.usual) {
		s.awaited = true
		s.track.noteWithheld(now)
		return now.Add(unsentRetry)
	}
	if s.awaited {
		s.awaited = false
		s.link.Pacer.Resume(now)
	}
	return now
}

// find looks for the next of a set that is ready.
func (s *subflows) find(now units.Instant, set session.SubflowSet) bool {
	s.next, s.readyAt = s.turn, 0
	for range set.Len() {
		if s.next = set.After(s.next); s.shell.Ready(s.link.Session, s.next) {
			s.readyAt = now
			return true
		}
	}
	return false
}

func (s *subflows) Carry(head, body []byte) {
	if s.readyAt == 0 || !s.open.Has(s.next) { // padding that draws a report does not ask
		s.next = s.open.After(s.turn)
	}
	s.turn, s.readyAt = s.next, 0
	s.reader.Sent(s.link.Ledger.NextSeq(), s.turn)
	s.shell.SendOn(s.link.Session, s.turn, head, body)
}

// No packet follows the last ones to show TCP that they were lost, and its timer would make a freeze of a handover.
// So they are followed by parity for all that one subflow may be holding up, and TCP sends nothing again.
func (s *subflows) finish(now units.Instant) bool {
	for n := min(s.link.Ledger.Unreported()/s.open.Len()+2, parity.Window); !s.finishing; n-- {
		s.finishing = n == 0 || s.takes(now) > now || !s.track.sendParity(now)
	}
	if s.link.TCP.Unsent(s.link.Session) {
		return false
	}
	s.shell.ResetSubflows(s.link.Session)
	return true
}

func (s *subflows) read(_ units.Instant, report *wire.Report) {
	s.link.Gauge.TCP, s.link.Gauge.Ordered = true, false
	s.reader.Read(report, &s.link.Ledger, s.link.Gauge.RTT)
}

func (s *subflows) learn(now units.Instant, samples []path.Sample) {
	s.track.repairs.forgo() // TCP is making them, and a second copy would only add to a congestion
	s.losses.Take(now, samples, &s.link.Gauge)
	s.narrow()
	s.limit(now)
	if s.need.Take(now, samples, &s.link.Gauge); s.need.Harmful() {
		s.shell.ResetSubflows(s.link.Session) // or what they send again would keep the link full
		s.track.giveUp(now)
		s.chooseCarrier()
	}
	s.ask(now, s.need.Wanted(now))
}

// If TCP's repair is lost too, a small window leaves it only its timer. What is that overdue goes again on another subflow.
func (s *subflows) nacked(arrived units.Instant, seq uint16) {
	const noticed, lightLoss = 30 * time.Millisecond, 0.08
	r, g := &s.track.repairs, &s.link.Gauge
	calm := g.Loss.Recent() < lightLoss && g.Queue < 2*g.Margin()
	if n, p := r.Find(seq); calm && p != nil && arrived.Sub(p.Sent) > 2*g.RTT+noticed {
		p.Arrived, p.Strayed = false, true
		r.enqueue(n, p)
	}
}

// A loss takes with it what follows on its subflow, until TCP knows of it: in the mean, half of what parity waits for.
func (s *subflows) erases(link parity.Path) (parity.Path, bool) {
	const parityWaits = 150 * time.Millisecond
	rtt := cmp.Or(s.rtt, s.link.Gauge.RTT) // TCP waits for no report
	link.Burst *= 1 + min(rtt, parityWaits).Seconds()/2*link.Packets/float64(s.open.Len())
	link.RTT = rtt * 5 / 4 // RFC 8985 §6.2
	return link, true
}

// Over TCP a probe passes through a policer's bucket, so the capacity that a viewer brings is often too high. Abroad, the long way's
// first loss opens subflows, and parity for the usual loss would then overflow the policer. journal/decisions/cluster/a-region-lost.md has the trials.
func (s *subflows) hidesLimit() bool {
	const rareLoss = 0.01
	return s.link.abroad && (!s.losses.Measured() || s.losses.Share() < rareLoss)
}

// narrow keeps a thin stream that has no parity to a few subflows. TCP learns of a loss from the next packet on the same one.
func (s *subflows) narrow() {
	const soon = 25 * time.Millisecond
	if s.usual = s.open; s.track.protection.share > 0 || s.track.stream.layer == media.NoLayer {
		return
	}
	for width := max(int(packetRate(&s.plan.view.Ladder[s.track.stream.layer])*soon.Seconds()), 1); s.usual.Len() > width; {
		s.usual &= s.usual - 1
	}
}

// limit withholds the layers whose packets the congestion windows would not let through. One that has ended is soon replaced.
func (s *subflows) limit(now units.Instant) {
	c := &s.plan.view.Ceilings
	most, was := s.losses.Packets(&s.link.Gauge, max(s.open.Len(), s.request.Expected(now))), c.Highest(now, selector.Windows)
	if !parity.Repairable(s.plan.view.Room, s.link.Gauge.RTT) {
		most /= unrepaired
	}
	measured := s.losses.Measured() // a guess keeps a viewer from climbing, but takes no layer away
	if !measured {
		was = min(was, s.plan.decision.Layer)
	}
	c.Lift(selector.Windows)
	for l := s.plan.view.Ladder.Above(media.Base); l != media.NoLayer; l = s.plan.view.Ladder.Above(l) {
		if needs := packetRate(&s.plan.view.Ladder[l]); measured && needs > most || l > was && needs*toClimb > most {
			c.Withhold(selector.Windows, l, units.Never)
			return
		}
	}
}

// readTrail reads what is still to be reported of subflows that are no longer in use.
func (s *subflows) readTrail(report *wire.Report) {
	if s.trailing = s.reader.Awaits(&s.link.Ledger); s.trailing {
		s.reader.Read(report, &s.link.Ledger, s.link.Gauge.RTT)
	}
}

// watchFirst takes a report of so many packets that the first connection has carried alone.
func (s *subflows) watchFirst(now units.Instant, packets int) {
	if s.plan.view.Ceilings.Lift(selector.Windows); s.trailing {
		s.track.repairs.forgo()
	}
	// A connection that has lost nothing until it climbs may be emptying a policer's bucket. A sounding takes over by then.
	const untilSounded = 3200 * time.Millisecond
	if s.track.stream.layer > s.layer && s.link.Gauge.Resent == 0 {
		s.climbed = now
	}
	if s.layer = max(s.track.stream.layer, media.Base); s.plan.decision.Train.ID != 0 || s.climbed != 0 && now.Sub(s.climbed) < untilSounded {
		s.probed = now
	}
	s.losses.TakeFirst(now, packets, &s.link.Gauge)
	if s.link.Grace > 0 && s.link.transit() > media.Deadline { // so far off, packets always wait for the window, and each loss passes for a queue's
		s.need.Presume(now)
	}
	if s.need.TakeFirst(now, &s.link.Gauge, max(s.probed, s.track.stream.keyframeSent)); s.linkIsFull(now) {
		s.need.Full(now)
	}
	needsCredit := s.link.wayBack != nil && (s.link.credited > 0 || s.track.wantsCredit()) // which only one connection can earn
	s.ask(now, s.need.Wanted(now) && !needsCredit)
}

// linkIsFull reports whether it is the link that holds the viewer down, and not TCP. On a long path the window passes for a thin link.
func (s *subflows) linkIsFull(now units.Instant) bool {
	thin := s.plan.linkIsLimit() && s.link.capacity() < 2*selector.Wire(s.plan.view.Ladder[media.Base]) && s.track.pathIsShort()
	return thin || s.plan.view.Ceilings.Holds(now, selector.Policer|selector.Crowd)
}

func (s *subflows) ask(now units.Instant, wanted bool) {
	if count, due := s.request.Due(now, wanted, s.open.Len()); due && !s.finishing {
		s.link.sendControl(control.AppendJSON(s.link.head[:0], control.KindSubflows, control.Subflows{Count: count}))
	}
}

// Farewell takes back the video that subflows still hold. The answer to a farewell lets the next relay
// begin, and on the first connection it would overtake what they have to send again.
func (f *Feed) Farewell() {
	if shell, ok := f.link.TCP.(session.SubflowSender); ok && f.link.Terms.WebSocket {
		shell.ResetSubflows(f.link.Session)
	}
}
