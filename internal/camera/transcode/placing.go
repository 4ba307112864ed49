package transcode

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
)

// Pool is where one camera can be transcoded: at home, which is its pilot's gateway, or by a helper, which is another. No method may wait.
type Pool interface {
	// Home reports whether the camera could hold so many cores there, within the plan. Spare also says that no other camera wants them.
	Home(cores float64) bool
	Spare(cores float64) bool
	// Overdraw is a Budget's Reserve that may go beyond the plan.
	Overdraw(cores float64) bool
	// MayShed reports whether a home that is beyond its plan is to send this camera away. It lets them go one at a time.
	MayShed() bool
	// Helper returns the one with the most room, if that is so many cores, but not the one that is given. It returns nil if there is none.
	Helper(cores float64, not Transcoder) Transcoder
	// Standby is Helper for a camera that takes only its decoder's cores for now, out of those that nothing else uses.
	Standby(cores, decoding float64, not Transcoder) Transcoder
	// Holds reports whether a standby's helper still has room for its camera, and has not given the standby's cores to another.
	Holds(helper Transcoder, cores float64) bool
	// Blame has a helper given no work for a while.
	Blame(helper Transcoder)
	// Moved counts a change of transcoder.
	Moved(Reason)
}

// Reason is why a camera changes its transcoder.
type Reason string

// The last one had no room for all its layers, or its gateway was draining, or it had failed.
const (
	ForRoom    Reason = "room"
	ForDrain   Reason = "drain"
	ForFailure Reason = "failure"
)

const (
	// A planned move begins once the next shift has made frames for warmUp, which must be within warmWithin of its first picture. It then ends within moveWithin.
	warmUp, warmWithin, moveWithin = 400 * time.Millisecond, 4 * time.Second, 1500 * time.Millisecond
	// A helper that has stalled is given up after deadAfter, even if nothing has replaced it.
	deadAfter = 2 * time.Second
	// A better place is looked for every lookEvery, but not for settleFor after a move, or one that failed.
	lookEvery, settleFor = 250 * time.Millisecond, 2 * time.Second
	// A camera whose helper drains waits so long for a place with room, as for that gateway's next process.
	drainPatience = 2 * time.Second
	// A camera at a helper has a standby if a new decoder would have more than so much 1080p30 to go through.
	longestRestart = 1500 * time.Millisecond
)

var errAiling = errors.New("it does not keep up")

// placing is what a crew keeps for choosing its transcoders.
type placing struct {
	lookAt    time.Time
	leavingAt time.Time
	displaced bool // it has lost its helper, and has had no frames since
	restart   restart
}

// restart follows how far back a new decoder may have to begin.
type restart struct {
	keyAt         time.Time
	last, present time.Duration // between keyframes
	broken        bool          // something has been lost since the last, so a decoder may give no picture
}

func (r *restart) add(u source.Unit) {
	r.broken = !u.Key && (r.broken || u.Lost)
	if !r.keyAt.IsZero() {
		r.present = u.Arrived.Sub(r.keyAt)
	}
	if u.Key || r.keyAt.IsZero() {
		r.keyAt, r.last, r.present = u.Arrived, r.present, 0
	}
}

// work returns how long a stretch of 1080p30 would take as long to decode.
func (r *restart) work(o Orders) time.Duration {
	work := time.Duration(float64(max(r.last, r.present)) * o.Shape.Load())
	if o.Gradual {
		return 2 * work
	}
	return work
}

// takes returns more than a new decoder needs for its first picture.
func (r *restart) takes(o Orders) time.Duration { return firstWithin + r.work(o)/2 }

// ailing is false at home, since no other place is more to be trusted.
func (s *shift) ailing() bool { return s.helper != nil && s.pace.ailing }

// place starts and ends shifts. The lock is held, here and below.
func (c *Crew) place(ctx context.Context, now time.Time) {
	if c.next != nil {
		c.reviewNext(now)
	}
	if c.lead != nil {
		c.reviewLead()
	}
	switch {
	case c.orders.Wanted == 0:
	case c.lead == nil:
		c.lead = c.start(ctx, now, c.firstPlace())
	case c.Pool == nil:
	case c.lead.ailing():
		c.relieve(ctx, now, ForFailure, true)
	case now.After(c.placing.lookAt):
		c.placing.lookAt = now.Add(lookEvery)
		c.look(ctx, now)
	}
}

func (c *Crew) need() float64 { return c.orders.cores(c.Ladder, c.orders.Wanted) }

// reviewLead ends one that has failed.
func (c *Crew) reviewLead() {
	s := c.lead
	if !s.returned && (s.helper == nil || s.pace.stalledFor < deadAfter) {
		c.placing.displaced = c.placing.displaced && s.pace.firstFrameAt.IsZero()
		return
	}
	c.dismiss(s)
	if s.helper != nil && !s.pace.pictureAt.IsZero() {
		c.placing.displaced = true
		c.Pool.Moved(ForFailure)
	}
	if c.lead != nil {
		c.lead.enlist(true)
		c.tellOfMove(s, c.lead, ForFailure)
	}
	c.denied = c.lead == nil && errors.Is(s.failure, ErrNoRoom)
}

// dismiss ends a shift that has returned, or is ailing.
func (c *Crew) dismiss(s *shift) {
	why := s.failure
	if !s.returned {
		why = errAiling
	}
	if c.end(s); why == nil || errors.Is(why, ErrNoRoom) {
		return
	}
	// A stream that no transcoder can decode says nothing of this one.
	decodable := !s.pace.pictureAt.IsZero() || c.lead != nil && c.lead.pace.pictureAt.After(s.began)
	if s.helper != nil && (s.returned || decodable) {
		c.Pool.Blame(s.helper)
	}
	c.Log.Warn("a transcoder has failed", "at", s.place(), "because", why)
}

// enlist has a standby make frames.
func (s *shift) enlist(urgent bool) {
	s.standby = false
	s.overdraws.Store(urgent && s.helper == nil)
}

func (s *shift) place() string {
	if s.helper == nil {
		return "this gateway"
	}
	return fmt.Sprint(s.helper)
}

// reviewNext ends one that has failed, or the lead once it has been relieved.
func (c *Crew) reviewNext(now time.Time) {
	s, wanted := c.next, c.orders.Wanted
	switch {
	case s.returned || s.ailing():
		c.dismiss(s)
		c.placing.lookAt = now.Add(lookEvery)
	case s.standby:
	case c.makesAll(s) || !s.warmAt.IsZero() && now.Sub(s.warmAt) > moveWithin:
		if s.why == ForFailure {
			c.Pool.Blame(c.lead.helper)
		}
		c.tellOfMove(c.lead, s, s.why)
		c.Pool.Moved(s.why)
		c.end(c.lead)
		c.placing.lookAt = now.Add(settleFor)
	case !s.warmAt.IsZero():
	case s.pace.keepsUp(now, warmUp) && (s.why != ForRoom || s.status.Granted&wanted == wanted):
		s.warmAt = now
	case now.Sub(s.began) > c.placing.restart.takes(c.orders)+warmWithin:
		c.end(s)
		c.placing.lookAt = now.Add(settleFor)
	}
}

func (c *Crew) tellOfMove(from, to *shift, why Reason) {
	c.Log.Info("the camera's transcoding has moved", "from", from.place(), "to", to.place(), "for", why)
}

// firstPlace chooses for a camera that has no transcoder.
func (c *Crew) firstPlace() *shift {
	if c.Pool == nil {
		return new(shift)
	}
	s := c.roomyPlace(nil, c.placing.displaced)
	if s == nil {
		s = new(shift)
		lowest := c.orders.cores(c.Ladder, c.orders.Wanted&-c.orders.Wanted)
		if !c.Pool.Home(lowest) {
			s.helper = c.Pool.Helper(lowest, nil)
		}
	}
	if s.helper != nil {
		c.Log.Info("another gateway transcodes the camera", "at", s.place())
	}
	return s
}

// roomyPlace returns one with room for all that is wanted, or else home if the need is urgent, or else nil.
func (c *Crew) roomyPlace(not Transcoder, urgent bool) *shift {
	s := new(shift)
	if !c.Pool.Home(c.need()) {
		s.helper = c.Pool.Helper(c.need(), not)
		if s.helper == nil && !urgent {
			return nil
		}
	}
	s.enlist(urgent)
	return s
}

// relieve has another shift take over, unless one is about to.
func (c *Crew) relieve(ctx context.Context, now time.Time, why Reason, urgent bool) {
	switch {
	case c.next == nil:
		not := c.lead.helper
		if why == ForDrain { // its gateway's next process may have the same address
			not = nil
		}
		if s := c.roomyPlace(not, urgent); s != nil {
			c.next = c.start(ctx, now, s)
			s.why = why
		}
	case c.next.standby && (urgent || c.next.helper != nil):
		c.next.enlist(urgent)
		c.next.began, c.next.why = now, why
	case c.next.standby: // it has no room for more at home
		c.end(c.next)
		c.relieve(ctx, now, why, urgent)
	}
}

// look begins a planned move, if there is a reason for one.
func (c *Crew) look(ctx context.Context, now time.Time) {
	s := c.lead
	c.placing.leavingAt = since(c.placing.leavingAt, now, s.status.Leaving)
	starved := !s.pace.pictureAt.IsZero() && c.orders.Wanted&s.job.Orders().Wanted&^s.status.Granted != 0
	switch {
	case s.status.Leaving:
		c.relieve(ctx, now, ForDrain, now.Sub(c.placing.leavingAt) > drainPatience)
	case s.helper == nil:
		if c.next == nil && !c.Pool.Home(c.need()) && (starved || c.Pool.MayShed()) {
			c.relieve(ctx, now, ForRoom, false)
		}
	case starved:
		c.relieve(ctx, now, ForRoom, false)
	default:
		c.reviewStandby(ctx, now)
	}
}

// reviewStandby keeps one where there is room that nobody else needs.
func (c *Crew) reviewStandby(ctx context.Context, now time.Time) {
	s, decoding := c.next, c.orders.cores(c.Ladder, 0)
	work := c.placing.restart.work(c.orders)
	needed := work > longestRestart || s != nil && work > longestRestart/2
	switch {
	case s == nil && needed:
		if helper := c.Pool.Standby(c.need(), decoding, c.lead.helper); helper != nil || c.Pool.Spare(decoding) {
			c.next = c.start(ctx, now, &shift{helper: helper, standby: true})
		}
	case s == nil || !s.standby:
	case !needed, s.status.Leaving, s.helper == nil && !c.Pool.Spare(decoding), s.helper != nil && !c.Pool.Holds(s.helper, c.need()):
		c.end(s)
		c.placing.lookAt = now.Add(settleFor)
	}
}
