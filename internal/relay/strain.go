package relay

import (
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// A relay can run out of two things: a loop's time, and the machine's cores, which
// the writing of packets takes too. Once either is gone every viewer
// suffers, so probes give way first, and then newcomers.

// limit is a share of each. A thread that waits for a core counts as using one,
// so on a busy machine the second reads about a twentieth high.
type limit struct{ loop, cores float64 }

// Newcomers are taken up to roomy, and those with nowhere else to go up to full.
var roomy, full = limit{0.72, 0.8}, limit{0.85, 0.9}

const (
	// What a viewer of the top layer takes of an ordinary server's loop and cores, and a
	// probe train of its loop. They only forecast: on a slower one, the measure stops the intake.
	viewerLoop, viewerCores, trainLoop = 0.0005, 0.0014, 0.0007
	viewerRate                         = 3700 * units.Kbps
	// Padding leaves in smaller clumps than video, and so costs more for each byte.
	// Where it leaves with the frames, it costs less.
	paddingCost, framedPaddingCost = 1.5, 0.7
	// Past pressed of either, trains are sent in clumps. Past strained, with those who are expected, ramps leave with the frames.
	pressed, strained = 0.3, 0.45
	// A loop that has only one core, for itself and its writes, is saturated at noRest of that.
	noRest = 0.95
	// leastTrains may start in each of the shell's periods however busy the loop
	// is, so that a link that has shrunk is still found out.
	leastTrains = 16
)

// strain is how near the relay is to having no time left. A shell that has no such
// limit never calls Worked, and then nothing is held back.
//
// A viewer costs what it is measured to. Only a newcomer is provided for as if on the top layer,
// since its link may turn out to carry that, and a climb sends about as much.
type strain struct {
	at       units.Instant
	sent     feed.Counts // by then
	means    [len(memories)]mean
	lately   float64 // as in its last period
	tight    bool    // see pressure.tight; padding would then add to its stalls
	settled  settled
	limited  int // newcomers whose links have been found to carry no more than they are sent
	trains   probe.Quota
	overload overload
	surge    surge

	suspension suspension
}

// The load is judged over two spans, and the worse counts. A shared machine is a
// quarter faster for seconds at a time, and whoever is let in then would stay.
var memories = [...]time.Duration{time.Second, 20 * time.Second}

// mean is the relay's load over one of those. What is sent is counted in viewers of the top layer.
type mean struct {
	session.Work
	seated, video, padding float64
}

// settled counts the viewers who have had time to climb, as the fewest that were seated in any of the last settleSeconds.
type settled struct {
	fewest [settleSeconds]int // in each second, by its number
	second int64
}

// settleSeconds is how long a viewer may take to find its layer, with a second or two for the measure to show that.
const settleSeconds = 12

func (s *settled) note(now units.Instant, seated int) {
	second := int64(time.Duration(now) / time.Second)
	if second != s.second {
		s.second, s.fewest[second%settleSeconds] = second, seated
	}
	s.fewest[second%settleSeconds] = min(s.fewest[second%settleSeconds], seated)
}

func (s *settled) count() float64 { return float64(slices.Min(s.fewest[:])) }

// meanWeight returns how much a period counts in a mean. One long pause says little about the load that follows it.
func meanWeight(elapsed, memory time.Duration) float64 {
	return min(elapsed, time.Second/3).Seconds() / memory.Seconds()
}

// Worked implements session.Server.
func (r *Relay) Worked(now units.Instant, work session.Work) {
	if r.apart() {
		r.later(0, ownLoop, func(now units.Instant) { r.Worked(now, work) })
		return
	}
	s, sent := &r.strain, r.counts.Feeds
	elapsed := max(now.Sub(s.at), 1)
	viewers := func(bytes units.Bytes) float64 { return float64(bytes.Over(elapsed)) / float64(viewerRate) }
	padding := paddingCost * viewers(sent.Padding-s.sent.Padding)
	if framed, _ := s.trains.Strained(); framed {
		padding *= framedPaddingCost / paddingCost
	}
	for i, memory := range memories {
		m, weight := &s.means[i], meanWeight(elapsed, memory)
		m.Loop += weight * (work.Loop - m.Loop)
		m.Cores += weight * (work.Cores - m.Cores)
		m.seated += weight * (float64(r.seated) - m.seated)
		m.video += weight * (viewers(sent.Video-s.sent.Video) - m.video)
		m.padding += weight * (padding - m.padding)
	}
	s.at, s.sent = now, sent
	s.settled.note(now, r.seated)
	s.limited = r.limitedNewcomers(now)

	share, lately, used := work.Loop, s.means[0].Loop, 0.0
	for _, l := range r.loops {
		used += l.strain.means[0].Cores
	}
	if cores := float64(r.config.Cores); cores > 0 {
		if lately = max(lately, used/cores); cores > 1 {
			share = max(share, (used-s.means[0].Cores+work.Cores)/cores)
		}
	}
	s.lately = lately
	r.pressure.noteRoom(now, s.means[0].Work, used, float64(max(r.config.Cores, 1)))
	s.overload.spread = r.pressure.spread
	r.shed(now, period{elapsed, share, lately, s.means[0].video / max(s.means[0].seated, 1), r.lag.takeStalls()})
	if s.overload.relieved && s.overload.depth > 0 {
		s.means[1] = s.means[0] // what it measured while it waited for its core says nothing of the load now
	}
	r.shedCameras(now, elapsed, share)
	r.pressure.note(now, lately)
	s.tight = r.pressure.tight(now)
	s.trains.SetThrifty(r.pressure.thrifty.on || r.config.Thrifty, r.pressure.quiet.on || r.config.Thrifty)
	s.trains.Refill(max(leastTrains, int((full.loop-share)/trainLoop/2)), share > pressed || r.pressure.thrifty.on)
	s.trains.Strain(r.expected().Loop > strained || r.spare(limit{strained, strained}) <= 0, share >= full.loop || r.loopsOnMost() && work.Cores >= noRest)
}

func (r *Relay) limitedNewcomers(now units.Instant) (n int) {
	if float64(r.seated) <= r.strain.settled.count() {
		return 0
	}
	for c := range r.outlets {
		for _, w := range r.watchersOf(c) {
			if w.seated && now.Sub(w.openedAt) < (settleSeconds-1)*time.Second && w.feed.LinkLimited() {
				n++
			}
		}
	}
	return n
}

// expected returns the load once all newcomers who may yet climb are sent the top layer.
func (r *Relay) expected() (w session.Work) {
	seated := float64(r.seated)
	newcomers := max(seated-r.strain.settled.count()-float64(r.strain.limited), 0)
	for _, m := range r.strain.means {
		// Only those who have left make it less than it has been.
		more := max(min(seated-m.video-m.padding, newcomers), min(seated-m.seated, 0))
		w = session.Work{Loop: max(w.Loop, m.Loop+more*viewerLoop), Cores: max(w.Cores, m.Cores+more*viewerCores)}
	}
	return w
}

// spare returns how many more viewers would bring the relay to a limit.
func (m *machine) spare(l limit) int {
	if m.first().strain.at == 0 {
		return math.MaxInt
	}
	var viewers, used float64
	for _, loop := range m.loops {
		expected := loop.expected()
		viewers, used = viewers+(l.loop-expected.Loop)/viewerLoop, used+expected.Cores
	}
	if cores := m.config.Cores; cores > 0 {
		viewers = min(viewers, (l.cores*float64(cores)-used)/viewerCores)
	}
	// Those who are here come first. While any is held to the base, those who were sent away must not come straight back.
	for _, loop := range m.loops {
		if o := &loop.strain.overload; l == roomy && o.depth > 0 || (o.atBase() || o.yields) && !o.relieved {
			viewers = min(viewers, 0)
		}
	}
	if m.sheddingViewers() {
		viewers = min(viewers, 0)
	}
	return int(viewers)
}

// sheddingViewers reports whether some loop has lately sent viewers away.
func (m *machine) sheddingViewers() bool {
	return slices.ContainsFunc(m.loops, func(l *Relay) bool { return l.strain.at < l.strain.overload.shutUntil && !l.strain.overload.relieved })
}

// loopsOnMost reports whether most of the relay's cores have a loop at work.
func (m *machine) loopsOnMost() bool {
	working := 0
	for _, l := range m.loops {
		working += min(l.weight, 1)
	}
	return 2*working > max(m.config.Cores, 2)
}

// short reports whether a viewer's offer must be refused for want of CPU.
func (r *Relay) short(insists bool) bool {
	if insists {
		return r.spare(full) <= 0
	}
	return r.lag.behind() || r.spare(roomy) <= 0
}
