package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

// carrier is what takes a feed's packets to its viewer: datagrams, one TCP connection (connection.go),
// or several (subflows.go). It says when to send, and what a loss means.
type carrier interface {
	send.Carrier
	// opens is asked before a run of packets. Until window none is sent, and no probe goes on; until stalled a probe waits too.
	opens(now units.Instant) (window, stalled units.Instant)
	// takes is asked before each packet, and returns when that may be sent.
	takes(now units.Instant) units.Instant
	// backlog returns how long it would then wait to leave.
	backlog() time.Duration
	// dips reports whether the stream waits for a window that will soon grow back.
	dips(now units.Instant) bool
	// growth returns how much queue the feed may add to a link that has slowed.
	growth() time.Duration
	// finish follows the last packet of a feed that hands over, and is called until it reports that no more will leave.
	finish(now units.Instant) bool

	// read is given each report first, and leaves in it what the link did to the packets.
	read(now units.Instant, report *wire.Report)
	// learn is given its samples, once the gauge has taken them.
	learn(now units.Instant, samples []path.Sample)
	// nacked takes the viewer's word that a packet is missing.
	nacked(arrived units.Instant, seq uint16)
	// ordered reports whether it delivers nothing before what it has lost. One congestion window then bounds what is in flight.
	ordered() bool
	// erases returns what the link's losses are to parity, and false if parity can do nothing for them.
	erases(link parity.Path) (parity.Path, bool)
	// hidesLimit reports whether the link may be a policer under the capacity that was read, and loses too little for parity to risk that.
	hidesLimit() bool
	// lingers reports whether a packet may leave, or leave again, long after it was sent.
	lingers() bool
	// fragile reports whether it has lately stalled, and would again after a burst.
	fragile(now units.Instant) bool
}

// carriers holds each carrier that a session may use, and gives the link the right one.
type carriers struct {
	link  *link
	plan  *plan
	track *track

	connection connection
	subflows   *subflows // nil unless the session may have some
}

// usedSubflows reports whether subflows carried some of what the report in hand tells of.
func (cs *carriers) usedSubflows() bool {
	s := cs.subflows
	return s != nil && (s.inUse || s.trailing)
}

// chooseCarrier follows the shell: ICE may move a session to TCP and back, and subflows come and go.
func (cs *carriers) chooseCarrier() {
	switch {
	case cs.link.TCP == nil || !cs.link.TCP.OverTCP(cs.link.Session):
		cs.link.carrier = datagrams{cs}
	case cs.subflows != nil && cs.subflows.suffice():
		cs.link.carrier = cs.subflows
	default:
		cs.link.carrier = &cs.connection
	}
	cs.link.Carrier = cs.link.carrier
	if cs.link.carrier != &cs.connection {
		cs.connection.timeout = timeout{}
	}
}

// datagrams is UDP: a packet leaves at once, and a report says just what the link did to it.
type datagrams struct{ *carriers }

func (datagrams) opens(now units.Instant) (window, stalled units.Instant) { return now, now }
func (datagrams) takes(now units.Instant) units.Instant                   { return now }
func (datagrams) backlog() time.Duration                                  { return 0 }
func (datagrams) dips(units.Instant) bool                                 { return false }
func (datagrams) growth() time.Duration                                   { return maxGrowth }
func (d datagrams) Carry(head, body []byte)                               { d.link.Out.Send(d.link.Session, head, body) }
func (datagrams) finish(units.Instant) bool                               { return true }
func (d datagrams) read(units.Instant, *wire.Report) {
	d.link.Gauge.TCP, d.link.Gauge.Ordered = false, false
}
func (datagrams) learn(units.Instant, []path.Sample)          {}
func (datagrams) ordered() bool                               { return false }
func (datagrams) erases(link parity.Path) (parity.Path, bool) { return link, true }
func (datagrams) fragile(units.Instant) bool                  { return false }
func (datagrams) hidesLimit() bool                            { return false }
func (datagrams) lingers() bool                               { return false }

// CarryFrame implements send.FrameCarrier.
func (d datagrams) CarryFrame(f wire.Frame) {
	if out, ok := d.link.Out.(wire.FrameSender); ok {
		out.SendFrame(d.link.Session, f)
	} else {
		f.SendEach(d.link.Out, d.link.Session)
	}
}

func (d datagrams) nacked(arrived units.Instant, seq uint16) {
	d.track.repairs.nacked(arrived.Add(-d.link.Ledger.Reordering()), seq, d.link.Gauge.RTT, d.link.Gauge.Queue)
}
