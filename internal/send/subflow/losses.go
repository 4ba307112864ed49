package subflow

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// Chance is remembered for long, so that a layer is held. Congestion comes and goes.
	chanceMemory, congestionMemory = time.Minute, 10 * time.Second
	// Until more is known, a path that loses packets is taken to lose one in usualGap.
	usualGap = 200
	// Of what the windows let through in the mean, video may take videoShare. The rest is for
	// parity, for keyframes, and for the subflows that a loss has stopped.
	videoShare = 0.5
)

// Losses is how often a path loses packets, and so how many its subflows may carry. The zero Losses is ready to use.
type Losses struct {
	chance, congestion tally
	congestedAt        units.Instant // when the packet was sent that began the last loss event behind a queue
	faded              units.Instant
	resent             int // by the first connection, as last read
}

type tally struct{ packets, lost float64 }

func (t *tally) fade(elapsed, memory time.Duration) {
	kept := float64(memory) / float64(memory+elapsed)
	t.packets, t.lost = kept*t.packets, kept*t.lost
}

func (l *Losses) fade(now units.Instant) {
	l.chance.fade(now.Sub(l.faded), chanceMemory)
	l.congestion.fade(now.Sub(l.faded), congestionMemory)
	l.faded = now
}

// TakeFirst takes a report of so many packets that the first connection has carried alone.
func (l *Losses) TakeFirst(now units.Instant, packets int, g *path.Gauge) {
	l.fade(now)
	if l.chance.packets += float64(packets); g.Resent != l.resent {
		l.chance.lost, l.resent = l.chance.lost+1, g.Resent
	}
}

// Take takes the samples of a report that a Reader has read.
func (l *Losses) Take(now units.Instant, samples []path.Sample, g *path.Gauge) {
	l.fade(now)
	queued := g.Standing > g.Empty(g.Received())
	for i := range samples {
		s := &samples[i]
		if s.Train != 0 { // a probe may overflow the link on purpose
			continue
		}
		l.chance.packets++
		switch l.congestion.packets++; {
		case !s.Lost:
		case !queued:
			l.chance.lost++
		case s.At.Sub(l.congestedAt) > g.RTT+g.Standing: // one connection would halve its window once for all in a round trip
			l.congestion.lost, l.congestedAt = l.congestion.lost+1, s.At
		}
	}
}

// Share returns the share of packets that are lost by chance.
func (l *Losses) Share() float64 { return (l.chance.lost + 1) / (l.chance.packets + usualGap) }

// Measured reports whether enough have been lost to say how often.
func (l *Losses) Measured() bool {
	const enough = 6
	return l.chance.lost+l.congestion.lost >= enough
}

// Packets returns how many of video may be sent a second, on so many subflows. Chance limits each as it would
// one connection. Losses behind a queue limit all of them together as they would one, as in RFC 6356.
func (l *Losses) Packets(g *path.Gauge, subflows int) float64 {
	rtt, congestion := g.RTT+g.Standing, l.congestion.lost/(l.congestion.packets+usualGap)
	return min(videoShare*float64(subflows)*reno(l.Share(), rtt), reno(congestion, rtt))
}

// reno returns the packets a second of one connection, by the equation of RFC 5348 §3.1 with Linux's timeout.
func reno(loss float64, rtt time.Duration) float64 {
	return 1 / (rtt.Seconds()*math.Sqrt(2*loss/3) + (rtt+leastTimeout).Seconds()*3*math.Sqrt(3*loss/8)*loss*(1+32*loss*loss))
}
