package belief

// kind is a way to predict the delay and loss of what was sent.
type kind uint8

const (
	plain   kind = iota // a queue that is ours alone, served at a constant rate
	shared              // a queue with steady traffic of others in it
	shaped              // a token bucket with a queue
	policed             // a token bucket that drops, and never delays
	radio               // a queue whose rate wanders
	elastic             // a queue that TCP keeps from emptying
	kinds
)

const (
	// elasticShare is how much of a link video may take from a download: a little over half.
	elasticShare = 0.54
	// radioWobble is the variance of a radio's time for a second's work, in seconds squared.
	radioWobble = 0.0075
	// TCP's queue gains elasticWobble of variance in a second, and the pace at which it rises
	// elasticTurn. It falls by a good part at elasticFalls of the groups.
	elasticWobble, elasticTurn, elasticFalls = 0.0001, 0.02 * 0.02, 0.1
	// drift is the relative variance that a rate gains in a second, so that no measure of it is final.
	drift = 0.005 * 0.005
	// framing is the share by which a link's own headers may lengthen a packet's time.
	framing = 0.02
	// leastGain keeps a hypothesis from explaining every missing queue by a link that is ever so wide.
	leastGain = 0.12
	// A radio's queue, or TCP's, is seldom empty for long. Each loses its weight at
	// these rates, in a second, while no queue is seen.
	radioFades, elasticFades = 0.5, 12
	// Steady traffic that leaves just under what we send would raise a queue as slowly as TCP does.
	// That is a coincidence, and fades at this rate.
	coincidence = 30
	// packetBits is a full packet.
	packetBits = 10_000
)

// hypothesis is one kind of link, with its capacity in one cell of the grid. Within the cell an
// extended Kalman filter follows the queue, the capacity and the gain. Times are in seconds.
type hypothesis struct {
	weight     float64
	likelihood float64 // of the last delay
	perBit     float64 // the inverse of the capacity
	// gain is the capacity as a share of the link's own rate, of which others take
	// the rest. It is how much delay a second's worth of excess adds.
	gain float64
	// queue is the delay of the last packet. Below zero, it is the tokens left in a bucket.
	queue float64
	// The covariances of queue, of perBit's logarithm and of gain. Beside TCP, rise takes gain's place.
	qq, qp, qg, pp, pg, gg float64

	rise    float64 // of TCP's queue, in a second
	floor   float64 // the mean delay with no queue, above the least ever seen
	depth   float64 // of a bucket: the most that has been drawn from it
	emptied float64 // the probability that this was all that it holds
	second  bool    // the bucket is a second limit, behind a link that is slow itself
	judged  uint8   // how many delays floor is learnt from
	kind    kind
}

func (h *hypothesis) hasBucket() bool { return h.kind == shaped || h.kind == policed }

// serve passes a group through the link, by Lindley's recursion.
func (h *hypothesis) serve(g *group) {
	takes, unsure := g.bits*h.perBit, g.unsure
	byGain := takes - g.elapsed
	if h.kind == elastic { // TCP takes up whatever we leave, so only a change in our rate moves the queue
		takes, byGain = g.surplus*h.perBit, g.elapsed
		h.queue = atLeast(h.queue+h.gain*takes+h.rise*g.elapsed, 0)
		h.qq, h.gg = h.qq+elasticWobble*g.elapsed, h.gg+elasticTurn*g.elapsed
	} else if burst, span := g.burst(h.perBit); h.queue+h.gain*byGain < h.gain*(burst-span)-h.depth {
		// The queue has emptied and the bucket filled, to a depth that is known to within a fifth.
		if unsure > 0 {
			unsure *= square(burst / takes)
		}
		takes, byGain = burst, burst-span
		h.queue, h.qq, h.qp, h.qg = h.gain*byGain-h.depth, square(h.depth*0.2), 0, 0
	} else {
		h.queue += h.gain * byGain
	}
	h.pp += drift * g.elapsed
	byRate := h.gain * takes
	qp, qg := h.qp+byRate*h.pp+byGain*h.pg, h.qg+byRate*h.pg+byGain*h.gg
	h.qq += byRate*(h.qp+qp) + byGain*(h.qg+qg) + unsure*square(h.gain*h.perBit) + square(framing*byRate)
	if h.qp, h.qg = qp, qg; h.kind == radio {
		h.qq += radioWobble * takes
	}
}

// foresee returns how far a group's delay is from the prediction, and learns nothing.
func (h hypothesis) foresee(g *group, o *observation) float64 {
	switch h.serve(g); {
	case !h.hasBucket():
		return g.delay - g.shift - h.floor - h.queue
	case h.kind == shaped && h.emptied == 1 && h.queue > 0:
		return o.seen - h.queue
	}
	return o.over
}

// judge takes a group's delay.
func (h *hypothesis) judge(g *group, o *observation) {
	seen := g.delay - h.floor
	off := seen - h.queue
	if excess := g.sending*h.perBit - 1; h.kind != elastic && h.queue > 3*o.noise && !g.probes && h.gain < 0.8 && excess > -0.05 && excess < 0.25 {
		h.weight /= 1 + coincidence*g.elapsed
	}
	switch h.kind {
	case shaped, policed:
		h.judgeBucket(o)
		return
	case radio:
		h.weight /= 1 + radioFades*g.elapsed
	case elastic:
		if seen < o.noise {
			h.weight /= 1 + elasticFades*g.elapsed
		}
		if g.runs > 0 {
			h.qp = 0 // a queue that is full rises no further, whatever the link's rate
		}
		if fell := elasticFalls * density(off, o.variance+square(h.queue/3)); off < 0 && fell > density(off, o.variance+h.qq) {
			h.likelihood, h.queue, h.qq, h.qp, h.qg = fell, max(seen, 0), o.variance, 0, 0
			return
		}
	}
	h.judged = min(h.judged+1, memory)
	h.floor += h.correct(off, o.variance) / float64(h.judged+4)
	h.queue = atLeast(h.queue, 0)
}

// correct takes a queue that is off the prediction by so much, measured with that
// variance. It sets the likelihood, and returns the part that is left to noise.
func (h *hypothesis) correct(off, variance float64) (left float64) {
	h.likelihood = density(off, h.qq+variance)
	// A wild delay moves the queue, which may really have jumped, but hardly the capacity.
	wild := off * off
	h.qq += wild * wild / (2*wild + 100*(h.qq+variance))
	s := 1 / (h.qq + variance)
	kq, kp, kg := h.qq*s, h.qp*s, h.qg*s
	if h.queue, h.perBit = h.queue+kq*off, h.perBit*(1+kp*off); h.kind == elastic {
		h.rise += kg * off
	} else {
		h.gain = within(h.gain+kg*off, leastGain, 1)
	}
	h.pp, h.pg, h.gg = h.pp-kp*h.qp, h.pg-kp*h.qg, h.gg-kg*h.qg
	h.qq, h.qp, h.qg = h.qq*(1-kq), h.qp*(1-kq), h.qg*(1-kq)
	return (1 - kq) * off
}

// confine keeps a hypothesis within its cell, and its floor within what jitter can raise it to.
func (h *hypothesis) confine(cell int, noise float64) {
	h.perBit, h.pp = within(h.perBit, edges[cell+1], edges[cell]), within(h.pp, 0, cellVariance)
	h.floor = within(h.floor, -packetBits*h.perBit*h.gain, 3.5*noise)
}

// atLeast and within spare the inner loops what max and min do for NaNs and negative zeros: a third of their time.
func atLeast(x, least float64) float64 {
	if x < least {
		return least
	}
	return x
}

func within(x, least, most float64) float64 {
	if x > most {
		return most
	}
	return atLeast(x, least)
}
