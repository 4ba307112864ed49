package netem

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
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

	cwnd       float64
	saved      float64 // the window to return to after recovery or probeRTT
	rate       float64 // of pacing, in packets a second
	batched    float64 // packets since the last pause
	recovering bool
	conserving bool // one packet out for each one in, for recovery's first round

	recoveryBegan, lastLoss units.Instant

	phase      int // in bbrCycle
	phaseBegan units.Instant
	probeEnds  units.Instant // of probeRTT; Never until the flight has drained
}

func newBBR(handshake time.Duration, now units.Instant, random *rand.Rand) *bbr {
	return &bbr{
		path: bbrPath{rtt: handshake, rttAt: now}, random: random,
		cwnd: initialWindow, rate: bbrStartupGain * initialWindow / handshake.Seconds(),
	}
}

func (b *bbr) window() float64 { return b.cwnd }

func (b *bbr) pace() time.Duration {
	if b.batched++; b.batched < b.batch() {
		return 0
	}
	pause := b.batched / b.rate
	b.batched = 0
	return time.Duration(pause * float64(time.Second))
}

// batch returns how many packets Linux sends at a time: a millisecond's worth, up
// to 64 kB, and at least two unless the rate is under 1.2 Mbps.
func (b *bbr) batch() float64 {
	if b.rate < 100 {
		return 1
	}
	return max(2, min(math.Floor(b.rate/1024), 44))
}

func (b *bbr) acked(a ackSample) {
	if b.path.policer.learn(a) && b.mode == probeBW {
		b.beginCycle(a.now)
	}
	rttExpired := b.path.learn(a)
	b.changeMode(a, rttExpired)
	pacingGain, windowGain := b.gains()
	if rate := pacingGain * b.path.bandwidth() * bbrPacingMargin; b.path.filled || rate > b.rate {
		b.rate = rate
	}
	b.setWindow(a, b.budget(windowGain, b.path.aggregation()))
}

func (b *bbr) gains() (pacing, window float64) {
	switch b.mode {
	case startup:
		return bbrStartupGain, bbrStartupGain
	case drain:
		return 1 / bbrStartupGain, bbrStartupGain
	case probeBW:
		if b.path.policer.detected {
			return 1, bbrWindowGain
		}
		return bbrCycle[b.phase], bbrWindowGain
	}
	return 1, 1
}

// budget returns a multiple of the bandwidth-delay product and some extra packets,
// with what Linux adds for the batches in which hosts send and acknowledge. On a
// slow link that is most of the queue.
func (b *bbr) budget(gain, extra float64) float64 {
	packets := 2 * math.Ceil((math.Ceil(gain*b.path.product())+extra+3*b.batch())/2)
	if b.mode == probeBW && b.phase == 0 {
		packets += 2
	}
	return packets
}

func (b *bbr) changeMode(a ackSample, rttExpired bool) {
	switch {
	case b.mode == startup && b.path.filled:
		b.mode = drain
	case b.mode == drain && a.inFlight <= b.budget(1, 0):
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
		return elapsed && (a.lost > 0 || inFlight >= b.budget(gain, 0))
	case gain < 1:
		return elapsed || inFlight <= b.budget(1, 0)
	}
	return elapsed
}

// probeRTT keeps the flight at its least for 200 ms and a round trip, to see the
// path without its own queue.
func (b *bbr) probeRTT(a ackSample) {
	if b.probeEnds == units.Never {
		if a.inFlight <= bbrLeastWindow {
			b.probeEnds = a.now.Add(bbrProbeRTTTime)
		}
		return
	}
	if drained := b.probeEnds.Add(-bbrProbeRTTTime); a.sentAt() >= drained && a.now > b.probeEnds {
		b.path.rttAt, b.cwnd, b.mode = a.now, max(b.cwnd, b.saved), startup
		if b.path.filled {
			b.beginCycle(a.now)
		}
	}
}

func (b *bbr) saveWindow() {
	if b.recovering || b.mode == probeRTT {
		b.saved = max(b.saved, b.cwnd)
	} else {
		b.saved = b.cwnd
	}
}

// followRecovery conserves packets for the first round trip after a loss. Recovery
// goes on, with the window growing, until a round trip passes with no loss: under
// heavy loss, some repair is always lost too.
func (b *bbr) followRecovery(a ackSample) {
	switch {
	case !b.recovering && a.lost > 0:
		b.saveWindow()
		b.recovering, b.conserving, b.cwnd, b.recoveryBegan = true, true, 0, a.now
	case b.recovering && a.sentAt() > b.lastLoss:
		b.recovering, b.conserving, b.cwnd = false, false, max(b.cwnd, b.saved)
	case a.sentAt() > b.recoveryBegan:
		b.conserving = false
	}
	if a.lost > 0 {
		b.lastLoss = a.now
	}
}

func (b *bbr) setWindow(a ackSample, target float64) {
	b.followRecovery(a)
	b.cwnd = max(b.cwnd-a.lost, 1)
	switch {
	case b.conserving:
		b.cwnd = max(b.cwnd, a.inFlight+1)
	case b.path.filled:
		b.cwnd = max(min(b.cwnd+1, target), bbrLeastWindow)
	case b.cwnd < target:
		b.cwnd = max(b.cwnd+1, bbrLeastWindow)
	}
	if b.cwnd = min(b.cwnd, largestWindow); b.mode == probeRTT {
		b.cwnd = min(b.cwnd, bbrLeastWindow)
	}
}

func (b *bbr) timedOut() {
	b.saveWindow()
	b.cwnd, b.recovering, b.conserving = 1, true, false
}
