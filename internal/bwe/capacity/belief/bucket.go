package belief

// The mean depths of buckets, in seconds at their rate. The priors are exponential, so a
// bucket that has lasted is as likely to last again. Carriers' policers hold 100 to 500 ms
// (Flach et al., SIGCOMM 2016), and a shaper's burst is mostly far less.
const shaperDepth, policerDepth = 0.08, 0.35

// twoLimits is how much rarer a bucket is on a link that is not much faster than it.
const twoLimits = 0.1

// hides returns how likely a bucket of that mean depth is to have hidden the queue as well.
func (h *hypothesis) hides(mean float64) float64 {
	if h.queue <= 0 {
		return 1
	}
	x := h.queue / (h.gain * mean)
	return 1 / (1 + x*(1+x/2)) // exp(-x), near enough
}

// deepen makes the bucket just deep enough for that.
func (h *hypothesis) deepen() {
	if h.queue > 0 {
		h.depth, h.queue = h.depth+h.queue, 0
	}
}

// judgeBucket takes a group's delay. A bucket adds none while it has tokens, and a policer never does.
func (h *hypothesis) judgeBucket(o *observation) {
	if o.slow && !h.second && h.emptied == 0 {
		h.weight, h.second = h.weight*twoLimits, true
	}
	drawn := h.queue + h.depth
	switch was := h.queue; {
	case h.kind == policed:
	case h.emptied == 1 && (h.queue > 0 || o.queued):
		if h.correct(o.seen-h.queue, o.variance); was < 0 {
			h.depth = max(0, h.depth+was-min(h.queue, 0))
		}
		return
	case o.queued && h.queue > -o.seen/2 && drawn > o.seen/2: // the first queue shows the depth
		h.weight *= min(o.seen/shaperDepth, 1)
		h.likelihood = student(square(max(o.seen-drawn, 0))/o.variance) * density(0, o.variance+o.seen*o.seen/4)
		h.emptied, h.depth, h.queue, h.qq, h.qp, h.qg = 1, max(drawn-o.seen, 0), o.seen, o.variance, 0, 0
		return
	default:
		h.weight *= h.hides(shaperDepth)
		h.deepen()
	}
	// The link that the baseline measures is no slower than the bucket behind it.
	if h.likelihood = o.idle; o.serialized > drawn {
		h.likelihood *= student(square(o.serialized-drawn) / o.variance)
	}
}

// police returns the likelihood that a group was lossy or not, over that on a link which loses only
// by chance. deepest is the largest bucket that the link has had, in bits: a new rate may keep it.
func (h *hypothesis) police(lossy bool, chance, deepest float64) float64 {
	const drops = 0.6 // the chance that an empty bucket does, in one group
	packet := packetBits * h.perBit
	if h.emptied == 0 && h.queue <= 0 || h.depth+h.queue < 1.5*packet { // any bucket holds a packet
		h.deepen()
		return 1
	}
	variance := square(packet) / 2
	holds, empty := h.hides(max(policerDepth, deepest*h.perBit)), drops*student(square(h.queue)/(h.qq+variance))
	deeper := h.hides(h.depth/5 + packet + max(deepest*h.perBit-h.depth, 0))
	// It is measured while it keeps dropping. Once it has filled, its depth is in some doubt again.
	dropping := h.qq < 9*variance
	if !dropping && h.queue <= 0 {
		empty /= 10 // of the many groups in which it may run out, this is only one
	}
	known, unknown := 1-empty, holds
	switch {
	case lossy && h.queue > 0:
		known, unknown = empty/chance, holds+(1-holds)/chance
	case lossy:
		known = 1 + empty*(1-chance)/chance
	case h.queue > 0 && dropping:
		known = (1 - drops) * max(empty/drops, deeper)
	case h.queue > 0:
		known = deeper
	}
	measured := h.emptied > 0.5 && (lossy && empty > chance || h.queue > 0 && dropping)
	likelihood := h.emptied*known + (1-h.emptied)*unknown
	h.emptied = (h.emptied*known + (1-h.emptied)*(unknown-holds)) / likelihood
	if measured {
		h.correct(-h.queue, variance)
		h.depth = max(h.depth, 0.8*deepest*h.perBit) // it may have been low when the hypothesis was raised
		return likelihood
	}
	if lossy && h.queue > 0 {
		h.qq, h.qp = 0, 0
	}
	h.deepen()
	return likelihood
}
