package netem

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	bbrStartupGain  = 2 / math.Ln2 // doubles the rate each round trip
	bbrWindowGain   = 2
	bbrPacingMargin = 0.99
	bbrLeastWindow  = 4
	bbrRTTLife      = 10 * time.Second
	bbrProbeRTTTime = 200 * time.Millisecond
)

// bbrCycle is the pacing gains of probeBW, a round trip each: try for more, drain
// what that queued, and cruise.
var bbrCycle = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

type bbrMode uint8

const (
	startup bbrMode = iota
	drain
	probeBW
	probeRTT
)

// bbr is BBR version 1, the one in Linux (draft-cardwell-iccrg-bbr-congestion-control-00).
// It paces at the highest delivery rate that it has lately seen, with at most two
// round trips' worth in flight, and takes little notice of loss.
type bbr struct {
	path   bbrPath
	random *rand.Rand
	mode   bbrMode

	window     float64
	saved      float64 // the window to return to after recovery or probeRTT
	rate       float64 // of pacing, in packets a second
	recovering bool
	conserving bool // one packet out for each one in, for recovery's first round

	phase       int // in bbrCycle
	phaseBegan  units.Instant
	probeEnds   units.Instant // of probeRTT; Never until the flight has drained
	probedRound bool
}

func newBBR(handshake time.Duration, now units.Instant, random *rand.Rand) *bbr {
	return &bbr{
		path: bbrPath{rtt: handshake, rttAt: now}, random: random,
		window: initialWindow, rate: bbrStartupGain * initialWindow / handshake.Seconds(),
	}
}

func (b *bbr) limits() (float64, time.Duration) {
	return b.window, time.Duration(float64(time.Second) / b.rate)
}

func (b *bbr) acked(a ackSample) {
	rttExpired := b.path.learn(a)
	b.changeMode(a, rttExpired)
	pacingGain, windowGain := b.gains()
	if rate := pacingGain * b.path.bandwidth() * bbrPacingMargin; b.path.filled || rate > b.rate {
		b.rate = rate
	}
	b.setWindow(a, b.budget(windowGain)+b.path.aggregation())
}

func (b *bbr) gains() (pacing, window float64) {
	switch b.mode {
	case startup:
		return bbrStartupGain, bbrStartupGain
	case drain:
		return 1 / bbrStartupGain, bbrStartupGain
	case probeBW:
		return bbrCycle[b.phase], bbrWindowGain
	}
	return 1, 1
}

// budget returns a multiple of the bandwidth-delay product, with what Linux adds
// for the batches in which hosts send and acknowledge. On a slow link that is
// most of the queue.
func (b *bbr) budget(gain float64) float64 {
	const slow = 100 // packets a second: 1.2 Mbps
	batch := 1.0
	if b.rate >= slow {
		batch = max(2, min(math.Floor(b.rate/1024), 44)) // a millisecond's worth, up to 64 kB
	}
	packets := 2 * math.Ceil((math.Ceil(gain*b.path.product())+3*batch)/2)
	if b.mode == probeBW && b.phase == 0 {
		packets += 2
	}
	return packets
}

func (b *bbr) changeMode(a ackSample, rttExpired bool) {
	switch {
	case b.mode == startup && b.path.filled:
		b.mode = drain
	case b.mode == drain && a.inFlight <= b.budget(1):
		b.beginCycle(a.now)
	case b.mode == probeBW && b.phaseIsOver(a):
		b.phase, b.phaseBegan = (b.phase+1)%len(bbrCycle), a.now
	}
	if rttExpired && b.mode != probeRTT {
		b.saveWindow()
		b.mode, b.probeEnds = probeRTT, units.Never
	}
	if b.mode == probeRTT {
		b.probeRTT(a)
	}
}

// beginCycle starts at any phase but the draining one, so that flows fall out of step.
func (b *bbr) beginCycle(now units.Instant) {
	b.mode, b.phaseBegan = probeBW, now
	b.phase = (2 + b.random.IntN(len(bbrCycle)-1)) % len(bbrCycle)
}

func (b *bbr) phaseIsOver(a ackSample) bool {
	elapsed, inFlight := a.now.Sub(b.phaseBegan) > b.path.rtt, a.inFlight+a.lost+1
	switch gain := bbrCycle[b.phase]; {
	case gain > 1:
		return elapsed && (a.lost > 0 || inFlight >= b.budget(gain))
	case gain < 1:
		return elapsed || inFlight <= b.budget(1)
	}
	return elapsed
}

// probeRTT keeps the flight at its least for 200 ms and a round trip, to see the
// path without its own queue.
func (b *bbr) probeRTT(a ackSample) {
	if b.probeEnds == units.Never {
		if a.inFlight <= bbrLeastWindow {
			b.probeEnds, b.probedRound = a.now.Add(bbrProbeRTTTime), false
		}
		return
	}
	sentAt := a.now.Add(-a.rtt)
	b.probedRound = sentAt >= b.probeEnds.Add(-bbrProbeRTTTime)
	if b.probedRound && a.now > b.probeEnds {
		b.path.rttAt, b.window, b.mode = a.now, max(b.window, b.saved), startup
		if b.path.filled {
			b.beginCycle(a.now)
		}
	}
}

func (b *bbr) saveWindow() {
	if b.recovering || b.mode == probeRTT {
		b.saved = max(b.saved, b.window)
	} else {
		b.saved = b.window
	}
}

func (b *bbr) setWindow(a ackSample, target float64) {
	switch {
	case a.recovery != notRecovering && !b.recovering:
		b.saveWindow()
		b.recovering, b.conserving, b.window = true, true, 0
	case a.recovery == notRecovering && b.recovering:
		b.recovering, b.conserving, b.window = false, false, max(b.window, b.saved)
	case a.recovery == recoveryBegins:
		b.conserving = false
	}
	b.window = max(b.window-a.lost, 1)
	switch {
	case b.conserving:
		b.window = max(b.window, a.inFlight+1)
	case b.path.filled:
		b.window = max(min(b.window+1, target), bbrLeastWindow)
	case b.window < target:
		b.window = max(b.window+1, bbrLeastWindow)
	}
	if b.window = min(b.window, largestWindow); b.mode == probeRTT {
		b.window = min(b.window, bbrLeastWindow)
	}
}

func (b *bbr) timedOut() {
	b.saveWindow()
	b.window, b.recovering, b.conserving = 1, true, false
}
