package relay

import (
	"github.com/steadycast/steadycast/internal/base/agenda"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// downstream is a Pull session that another relay dialled, or a session of an uplink.
type downstream struct {
	agenda.Task
	intake
	camera *camera
	id     session.ID
	sender *upload.Sender // nil until the session opens
	heard  units.Instant
	spoke  bool // since it opened
	needs  repeats[control.Need]
	need   control.Need
	head   session.Address // of its region, if that is another
	edge   fromEdge
	uplink *uplink // nil for a pull

	lagSeen, writeSeen uint64
}

func newDownstream(c *camera, id session.ID, edge string) *downstream {
	d := &downstream{camera: c, id: id, edge: fromEdge{name: edge}}
	d.Run = c.r.guarded(&d.id, d.advance)
	c.downstreams = append(c.downstreams, d)
	return d
}

// viewersAt returns how many of the camera's viewers a peer says it has.
func (c *camera) viewersAt(relay session.Address) int {
	for _, d := range c.downstreams {
		if d.need.From == relay {
			return d.need.Viewers
		}
	}
	return 0
}

func (d *downstream) opened(now units.Instant, terms session.Terms) {
	c := d.camera
	d.heard = now
	if d.uplink != nil {
		d.sender = d.uplink.opened(now, d.id, terms)
	} else {
		d.sender = upload.Serve(upload.Config{Session: d.id, Terms: terms, Out: c.r.shell, Lateness: c.r.config.Lateness}, &c.video)
	}
	c.reviewNow(now)
}

func (d *downstream) receive(now, arrived units.Instant, datagram []byte) {
	if d.sender == nil {
		return
	}
	c := d.camera
	d.heard, d.spoke = now, true
	sent := d.sender.Packets()
	switch kind, body, _ := control.Parse(datagram); {
	case d.uplink != nil:
		d.tellLag(now)
		d.uplink.receive(now, arrived, d.id, datagram)
		c.askThrough(now)
	case kind == control.KindNeed:
		if need, ok := d.needs.decode(c.r, body); ok {
			need = d.edge.believed(need)
			c.noteEdgesSpare(now, &d.edge)
			if d.need = need; need.Link != nil {
				d.sender.Share(now, *need.Link)
			}
			d.sender.Expect(c.r.distance(need.From))
			c.hearByPull(now, arrived, need.From, need.Contender)
		}
	default:
		d.tellLag(now)
		d.sender.Receive(now, datagram)
		c.askThrough(now)
	}
	c.r.agenda.Run(now, &d.Task)
	d.drew(arrived, d.sender.Packets()-sent)
	c.wake(now)
}

// review tells the far end how things stand here.
func (d *downstream) review(now units.Instant, supply control.Supply) {
	if d.sender == nil {
		return
	}
	r := d.camera.r
	r.agenda.Run(now, &d.Task) // the Ladder goes first
	if d.sender.Limited() && !r.rationing {
		r.rationing = true
		r.agenda.Set(&agenda.Task{Run: r.rationLinks}, now)
	}
	switch {
	case d.uplink != nil:
		d.sender.Share(now, d.camera.sharedLink(now, outward))
		return
	case d.edge.name != "":
		d.tellEdge(now, &supply)
	case supply.Origin && r.zoned():
		d.tellRegion(&supply)
	}
	if !d.Ended() {
		supply.Contender = d.camera.answer(now, d.need.Contender)
		supply.Publishers = d.camera.publishersToTell(now)
		r.send(d.id, control.KindSupply, supply)
	}
}

func (d *downstream) advance(now units.Instant) units.Instant {
	deadline := d.heard.Add(pullTimeout)
	if d.edge.name != "" && !d.spoke { // its first word takes a round trip
		deadline = deadline.Add(dialTimeout)
	}
	if d.uplink != nil { // its publisher judges when to give a session up
		deadline = units.Never
	}
	if now >= deadline {
		d.camera.r.close(now, d.id)
		return units.Never
	}
	d.tellLag(now)
	return min(d.sender.Advance(now), deadline)
}

// tellLag keeps the sender from taking the relay's own lateness for the link's.
func (d *downstream) tellLag(now units.Instant) {
	if l := &d.camera.r.lag; d.lagSeen != l.serial {
		d.lagSeen, d.writeSeen = l.serial, l.missed(d.writeSeen, d.sender.Doubt)
		if d.sender.Doubt(l.from, l.until); l.held {
			d.sender.Stalled(now)
		}
	}
}

func (d *downstream) ended(units.Instant) {
	d.camera.r.agenda.End(&d.Task)
	d.camera.downstreams = without(d.camera.downstreams, d)
}
