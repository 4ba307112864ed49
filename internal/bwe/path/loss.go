package path

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const recentLoss, shownLoss, usualLoss = 300 * time.Millisecond, time.Second, 10 * time.Second

// worstChance keeps an overflow that goes on from becoming the usual thing.
const worstChance = 0.06

// A packet that follows a lull, on a link with no queue, finds room however little there is. So what is lost of those
// is lost by chance. Where that is over worstChance, a few fades in a row take up to clustered times as much for a moment.
const lull, clustered = 15 * time.Millisecond, 5

// Loss tells a link that is overflowing from one that just loses packets.
//
// It counts runs of losses. A radio fade or an outage is one run however many
// packets it takes, while a full queue drops a packet here and a packet there.
// Probes are left out: they look for overflow on purpose.
type Loss struct {
	recent, usual tally
	lone          tally // the packets that followed a lull
	shown         tally // which Forget leaves alone
	queued        bool  // the last that arrived had met a queue
	inRun         bool
	newest, since units.Instant
	newestShown   units.Instant
}

type tally struct{ packets, lost, runs float64 }

func (t *tally) add(news tally, kept float64) {
	*t = tally{kept*t.packets + news.packets, kept*t.lost + news.lost, kept*t.runs + news.runs}
}

// Recent returns the share of packets lost in the last moments.
func (l *Loss) Recent() float64 { return l.recent.lost / max(l.recent.packets, 1) }

// Shown returns the share of packets lost in the last second or so, for people to read.
func (l *Loss) Shown() float64 { return l.shown.lost / max(l.shown.packets, 1) }

// Usual returns the share of packets that begin a run of losses when nothing
// is wrong. It starts at 1%, so that a new link gets the benefit of the doubt.
func (l *Loss) Usual() float64 { return (l.usual.runs + 1) / (l.usual.packets + 100) }

// Seen is Usual without that benefit, and leaves out the first run, which may be anything.
func (l *Loss) Seen() float64 { return max(l.usual.runs-1, 0) / (l.usual.packets + 100) }

// Unusual reports whether so many runs among so many packets are beyond chance.
func (l *Loss) Unusual(runs, packets float64) bool {
	expected := min(l.Usual(), worstChance) * packets
	return runs > expected+3.5*math.Sqrt(expected)+1.5
}

// Overflowing reports whether recent losses are beyond chance.
func (l *Loss) Overflowing() bool {
	if chance := l.lone.lost / (l.lone.packets + 100); chance > worstChance && !l.queued && l.Recent() < clustered*chance {
		return false
	}
	return l.Unusual(l.recent.runs, l.recent.packets)
}

// Choked reports whether the link has lately dropped most packets, time and again. Its runs
// are then too long to be many, yet an outage would be only one.
func (l *Loss) Choked() bool { return l.Recent() > 0.5 && l.recent.runs >= 3 }

// Forget drops the recent losses, and those of packets sent before now: they
// say nothing of the lower layer that has just been chosen.
func (l *Loss) Forget(now units.Instant) { l.recent, l.since = tally{}, now }

func (l *Loss) take(samples []Sample) {
	var news, lone, shown tally
	before, shownBefore := l.newest, l.newestShown
	for i := range samples {
		s := &samples[i]
		if s.Train != 0 || s.Doubtful {
			continue
		}
		shown.packets++
		if s.Lost {
			shown.lost++
		}
		l.newestShown = max(l.newestShown, s.At)
		if s.At < l.since {
			continue
		}
		news.packets++
		if s.Lost {
			news.lost++
			if !l.inRun {
				news.runs++
			}
		}
		if s.At.Sub(l.newest) >= lull && !l.queued {
			if lone.packets++; s.Lost {
				lone.lost++
			}
		}
		if !s.Lost {
			l.queued = s.Queue > 2*lull
		}
		l.inRun, l.newest = s.Lost, max(l.newest, s.At)
	}
	elapsed := l.newest.Sub(before)
	l.recent.add(news, kept(elapsed, recentLoss))
	l.shown.add(shown, kept(l.newestShown.Sub(shownBefore), shownLoss))
	l.usual.add(news, kept(elapsed, usualLoss))
	l.lone.add(lone, kept(elapsed, 3*usualLoss))
}
