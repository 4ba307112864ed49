package belief

// kind is a way to predict the delay and loss of what was sent.
type kind int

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
	// radioWobble is the variance of a radio's time for a second's work, and
	// elasticWobble what TCP adds to that of its queue in a second. Both are in seconds squared.
	radioWobble, elasticWobble = 0.0075, 0.0003
	// TCP's queue rises by elasticRise in a second, and falls by a good part at elasticFalls of the groups.
	elasticRise, elasticFalls = 0.02, 0.1
	// drift is the relative variance that a rate gains in a second, so that no measure of it is final.
	drift = 0.005 * 0.005
	// framing is the share by which a link's own headers may lengthen a packet's time.
	framing = 0.02
	// leastGain keeps a hypothesis from explaining every missing queue by a link that is ever so wide.
	leastGain = 0.12
	// A radio's queue, or TCP's, is seldom empty for long. Each loses its weight at
	// these rates, in a second, while no queue is seen.
	radioFades, elasticFades = 0.5, 12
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
	// The covariances of queue, of perBit's logarithm and of gain.
	qq, qp, qg, pp, pg, gg float64

	floor   float64 // the mean delay with no queue, above the least ever seen
	judged  float64 // how many delays that is learnt from
	depth   float64 // of a bucket: the most that has been drawn from it
	second  bool    // the bucket is a second limit, behind a link that is slow itself
	emptied float64 // the probability that this was all that it holds
}

// serve passes a group through the link, by Lindley's recursion.
func (h *hypothesis) serve(k kind, g *group) {
	takes, idle := g.bits*h.perBit, g.elapsed
	h.pp += drift * idle
	if k == elastic { // TCP takes up whatever we leave, so only a change in our rate moves the queue
		takes, idle = g.surplus*h.perBit, 0
		h.queue, h.qq = h.queue+elasticRise*g.elapsed, h.qq+elasticWobble*g.elapsed+square(2*elasticRise*g.elapsed)
	} else if burst, span := g.burst(h.perBit); h.queue+h.gain*(takes-idle) < h.gain*(burst-span)-h.depth {
		// The queue has emptied and the bucket filled, to a depth that is known to within a fifth.
		h.queue, h.qq, h.qp, h.qg = -h.depth, square(h.depth/5), 0, 0
		takes, idle = burst, span
	}
	byRate, byGain := h.gain*takes, takes-idle
	qp, qg := h.qp+byRate*h.pp+byGain*h.pg, h.qg+byRate*h.pg+byGain*h.gg
	h.qq += byRate*(h.qp+qp) + byGain*(h.qg+qg) + g.unsure*square(h.gain*h.perBit) + square(framing*byRate)
	h.queue, h.qp, h.qg = max(h.queue+h.gain*byGain, -h.depth), qp, qg
	if k == radio {
		h.qq += radioWobble * takes
	}
}

// foresee returns how far a group's delay is from the prediction, and learns nothing.
func (h hypothesis) foresee(k kind, g *group, o *observation) float64 {
	switch h.serve(k, g); {
	case k != shaped && k != policed:
		return g.delay - g.shift - h.floor - h.queue
	case k == shaped && h.emptied == 1 && h.queue > 0:
		return o.seen - h.queue
	}
	return o.over
}

// judge takes a group's delay.
func (h *hypothesis) judge(k kind, g *group, o *observation) {
	if k == shaped || k == policed {
		h.judgeBucket(k, o)
		return
	}
	seen := g.delay - h.floor
	if k == elastic && seen < o.noise {
		h.weight /= 1 + elasticFades*g.elapsed
	} else if k == radio {
		h.weight /= 1 + radioFades*g.elapsed
	}
	if k == elastic && g.runs > 0 {
		h.qp = 0 // a queue that is full rises no further, whatever the link's rate
	}
	if off := seen - h.queue; k == elastic && off < 0 {
		if fell := elasticFalls * density(off, o.variance+square(h.queue/3)); fell > density(off, o.variance+h.qq) {
			h.likelihood, h.queue, h.qq, h.qp = fell, max(seen, 0), o.variance, 0
			return
		}
	}
	h.judged = min(h.judged+1, memory)
	h.floor += h.correct(seen-h.queue, o.variance) / (h.judged + 4)
	h.queue = max(h.queue, 0)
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
	h.queue, h.perBit, h.gain = h.queue+kq*off, h.perBit*(1+kp*off), min(max(h.gain+kg*off, leastGain), 1)
	h.pp, h.pg, h.gg = h.pp-kp*h.qp, h.pg-kp*h.qg, h.gg-kg*h.qg
	h.qq, h.qp, h.qg = h.qq*(1-kq), h.qp*(1-kq), h.qg*(1-kq)
	return (1 - kq) * off
}

// confine keeps a hypothesis within its cell, and its floor within what jitter can raise it to.
func (h *hypothesis) confine(cell int, noise float64) {
	h.perBit, h.pp = min(max(h.perBit, edges[cell+1]), edges[cell]), min(h.pp, cellVariance)
	h.floor = min(max(h.floor, -packetBits*h.perBit*h.gain), 3.5*noise)
}
