package send

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/send/clump"
)

const (
	// burst is how much may leave at once: draft-ietf-rmcat-gcc-02 §4.
	burst = 5 * time.Millisecond
	// lateTimer is how much of a late wake an even pace makes up.
	lateTimer = 2 * time.Millisecond
	// A pressed relay's loop comes round seldom, and one burst in each turn may be less than the layer's rate.
	// So it makes up as much of a late wake as longestTurn.
	longestTurn = 80 * time.Millisecond
	// refill is how long a policer needs, beside the video, to save up for a burst.
	refill = 150 * time.Millisecond
	// catchUp is how far a train that a late timer has set back makes it up.
	catchUp = 4 * time.Millisecond
	// longestDrain is more queue than a train may make. A link that seems to hold more has grown.
	longestDrain = 60 * time.Millisecond
	// A link that takes fastClump at one go is so fast that a coarse train's clumps hardly queue on it.
	fastClump units.Bytes = 12_000
	// A pressed relay sends a train of longTrain or more in clumps, up to coarsest apart.
	// That many are enough to show a slope.
	longTrain, coarsest = 150 * time.Millisecond, 10 * time.Millisecond
	// All its viewers pad to a ramp at once, and it is each send that costs. So on a strained one that
	// padding waits for the next frame, for up to frameGap.
	frameGap = 40 * time.Millisecond
	// A frame is of no use until it is whole, so its end may as well wait on the link as here. It may wait
	// there for frameQueue more than other clumps may. With those it has left before the next frame comes.
	frameQueue = 20 * time.Millisecond
)

// Pacer decides when the next packet may leave.
//
// Ordinarily that is when the one before has had its time on the link. In a
// train each packet waits for its own time instead. Its arrival is then a
// straight line in its send time whatever the sizes, on a full link or an idle one.
//
// The zero Pacer is ready to use.
type Pacer struct {
	// Even says that the link drops bursts, so each packet waits its turn.
	Even bool
	// Strained says that the relay has no time for a ramp's padding to leave apart from the frames.
	Strained bool

	free      units.Instant // when the link will have served what was sent
	clump     clump.Limit
	frames    clump.Limit   // the same, with frameQueue allowed for
	lead      time.Duration // how far ahead of now the clump lets free run
	train     probe.Cluster
	slot      units.Instant // the end of the train's last packet's time
	trainSent units.Bytes
	lastSent  units.Instant
	together  units.Bytes   // that left then
	refilled  units.Instant // the pace is even until then
	pressed   bool          // the relay is
	awaited   units.Instant // when the packet that had to wait was due; zero if none did
	overslept time.Duration // of that, what the packets that leave at lastSent make up
	coarse    bool          // its packets leave a few at a time
	framed    bool          // and its padding with the video, where it can
	ended     path.TrainID  // was cut short by the sender
}

// Follow takes up the order in force, and reports whether a train is running.
func (p *Pacer) Follow(now units.Instant, order probe.Cluster, pressed bool) bool {
	p.pressed = pressed
	if order.ID == 0 || order.ID == p.ended || now >= order.Until {
		p.leave()
		return false
	}
	if order.ID != p.train.ID {
		p.slot, p.ended, p.trainSent = max(now, p.free), 0, 0
		fast := p.clump.Bytes() >= fastClump
		p.coarse = !p.Even && (order.Coarse && fast || pressed && order.Until.Sub(now) >= longTrain)
		p.framed = p.coarse && order.Coarse && p.Strained
	}
	if p.train = order; order.Size != 0 && p.trainSent >= order.Size {
		p.Cut()
		return false
	}
	return true
}

// Train returns the order being followed, which is zero outside a train.
func (p *Pacer) Train() *probe.Cluster { return &p.train }

// Free returns when the link will have served what was sent, at the pace.
func (p *Pacer) Free() units.Instant { return p.free }

// Cut ends the train.
func (p *Pacer) Cut() {
	if p.train.ID != 0 {
		p.ended = p.train.ID
		p.leave()
	}
}

// leave goes back to the ordinary pace. A guarded train may have left a policer's
// bucket empty, so there are no bursts until it has had time to fill.
func (p *Pacer) leave() {
	if p.train.Guard != 0 {
		p.free, p.refilled = p.lastSent.Add(burst), p.lastSent.Add(refill)
	}
	p.train = probe.Cluster{}
}

// Due returns when a packet of that size may leave.
func (p *Pacer) Due(now units.Instant, size units.Bytes, video bool) units.Instant {
	due := p.due(now, size, video)
	if due > now && p.pressed {
		p.awaited = due
	}
	return due
}

func (p *Pacer) due(now units.Instant, size units.Bytes, video bool) units.Instant {
	if p.train.ID == 0 {
		if p.free.Sub(now) < max(burst, p.lead) && !p.Even && now >= p.refilled {
			return now
		}
		return p.free
	}
	if video && p.train.Guard != 0 {
		return p.lastSent.Add(p.train.Guard.TimeFor(size))
	}
	due := p.slot.Add(p.train.Rate.TimeFor(size))
	if p.framed {
		return p.dueWithFrames(now, due, size, video)
	}
	if due > now {
		return max(due, p.lastSent.Add(p.grain()))
	}
	return due
}

// Joins reports whether a packet of that size may leave with the part of its frame that has just left, ahead of
// its own time. The next frame still waits for that time. It is false for a minute after a loss.
func (p *Pacer) Joins(now units.Instant, size units.Bytes) bool {
	ordinary := p.train.ID == 0 && !p.Even && now >= p.refilled
	return ordinary && p.lastSent == now && p.together+size <= p.frames.Bytes()
}

// dueWithFrames is Due for a packet of a framed train, given its own time. Padding is as often
// early as late, so the train keeps its rate. It leaves room for the rest of a frame that comes in parts.
func (p *Pacer) dueWithFrames(now, own units.Instant, size units.Bytes, video bool) units.Instant {
	grain := p.grain()
	switch {
	case p.lastSent == now && p.together+size > p.clump.Bytes():
		return own
	case video && own.Sub(now) <= grain, p.lastSent == now && own.Sub(now) <= grain/2:
		return now
	case video:
		return max(own.Add(-grain), p.lastSent.Add(min(grain, coarsest)))
	}
	return max(own.Add(-grain/2), p.lastSent.Add(grain))
}

// grain returns how long a train's packets may wait for others to go with.
func (p *Pacer) grain() time.Duration {
	switch {
	case p.framed:
		return min(p.train.Rate.TimeFor(p.clump.Bytes()), frameGap)
	case p.coarse:
		return min(p.train.Rate.TimeFor(p.clump.Bytes()), coarsest)
	}
	return 0
}

// Sent records a packet, which outside a train is paced at rate.
func (p *Pacer) Sent(now units.Instant, size units.Bytes, rate units.Bitrate) {
	if p.lastSent != now {
		p.together, p.overslept = 0, 0
	}
	if p.awaited != 0 {
		p.awaited, p.overslept = 0, min(max(now.Sub(p.awaited), 0), longestTurn)
	}
	p.lastSent, p.together, p.trainSent = now, p.together+size, p.trainSent+size
	if p.train.ID == 0 {
		from := now.Add(-p.overslept)
		if p.Even {
			from = min(from, now.Add(-lateTimer)) // or each late wake would come off the rate
		}
		p.free = max(p.free, from).Add(rate.TimeFor(size))
		p.lead = rate.TimeFor(p.clump.Bytes() - size)
		return
	}
	owed := catchUp + p.grain()
	if p.train.Guard != 0 {
		owed += p.train.Guard.TimeFor(1500)
	} else {
		owed = max(owed, p.overslept)
	}
	p.slot = max(p.slot.Add(p.train.Rate.TimeFor(size)), now.Add(-owed))
	if p.train.Drain == 0 {
		p.free = now
	} else {
		p.free = min(max(p.free, now).Add(p.train.Drain.TimeFor(size)), now.Add(longestDrain))
	}
}

// Reported learns how large a clump the path takes.
func (p *Pacer) Reported(samples []path.Sample) {
	for i := range samples {
		switch s := &samples[i]; {
		case s.Doubtful:
		case s.Lost:
			p.Lost(s.At)
		default:
			p.clump.Arrived(s.At, units.Bytes(s.Size), s.Queue)
			p.frames.Arrived(s.At, units.Bytes(s.Size), s.Queue-frameQueue)
		}
	}
}

// OwesPadding reports whether a guarded train has fallen a packet behind its
// rate, which it makes up before the next silence.
func (p *Pacer) OwesPadding(now units.Instant) bool {
	return p.train.Guard != 0 && p.lastSent == now && p.slot.Add(p.train.Rate.TimeFor(p.train.Packet)) <= now
}

// Resume takes up the pace after a wait, and makes up none of it.
func (p *Pacer) Resume(now units.Instant) {
	p.slot, p.free = max(p.slot, now), max(p.free, now.Add(time.Millisecond))
}

// Lost takes the loss of a packet that was sent then. Reported calls it for those that a report shows.
func (p *Pacer) Lost(sent units.Instant) {
	p.clump.Lost(sent)
	p.frames.Lost(sent)
}
