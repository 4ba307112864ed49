package backlog

import "time"

const (
	// span is long enough for one of its pictures to meet no queue, even on a busy link.
	span = time.Minute
	// strayFor is how many spans in a row must miss the level that was expected, to show a new one.
	strayFor = 5
	// mostReturned is the most that a fast clock is set back by at once, as when its source leaves out a frame.
	mostReturned = 100 * time.Millisecond
)

// drift moves the baseline as the two clocks part.
//
// A backlog that creeps looks like a slow clock. But a clock's rate is there from the
// start, and then keeps within quartz of what it was, but for a slew, which is as straight
// as a ruler. So the rate is learnt first, and from then on whatever else the offsets do is backlog.
type drift struct {
	baseline, at time.Duration
	rate         slope
	learnt       bool
	least, most  slope // of the rates that this clock can have, once learnt

	began  time.Duration // this span
	floors floors
	past   hindsight
	hours  corridor
	home   point // the last low that was on time

	level   time.Duration // the backlog above which the drift is being followed
	strays  int           // spans in a row that were not at that level
	missed  time.Duration // by how much the last still missed it
	fallen  time.Duration // how far the baseline has lately come down
	was     time.Duration // the baseline as this span began
	ruledAt time.Duration // when a span's floor was last straight
}

func (d *drift) baselineAt(now time.Duration) time.Duration {
	return d.baseline + d.rate.over(now-d.at)
}

// unseen returns how far the baseline may be out after a time with no pictures.
func (d *drift) unseen(gap time.Duration) time.Duration {
	if d.learnt {
		return quartz.over(gap)
	}
	return slowest.over(gap)
}

// restart goes on from a baseline that the offsets so far do not lead to.
func (d *drift) restart(now, baseline time.Duration) {
	d.baseline, d.was, d.at, d.began, d.floors = baseline, baseline, now, now, floors{}
	d.floors.keep(point{now, baseline})
	d.past.restart(point{now, baseline})
	d.hours, d.home = corridor{}, point{}
}

// observe takes a picture's offset, and returns how far it was under the baseline.
func (d *drift) observe(now, offset time.Duration) (gain time.Duration) {
	d.baseline, d.at = d.baselineAt(now), now
	if now-d.began >= span {
		if low, any := d.floors.lowest(d.rate); any {
			d.endSpan(low)
		}
		d.began, d.was, d.floors.parts = now, d.baseline+d.past.withheld, [partsOfSpan]part{}
	}
	d.floors.observe(now-d.began, point{now, offset}, d.rate)
	gain = max(0, d.baseline-offset)
	d.baseline -= gain
	return gain
}

// endSpan moves the baseline by a span's low. What hindsight withholds is put back first, or it would add up.
func (d *drift) endSpan(low point) {
	if d.past.withheld > 0 {
		d.baseline = min(d.baseline+d.past.withheld, low.along(d.rate, d.at))
	}
	if d.learnt {
		d.follow(low)
	} else {
		d.learn(low)
	}
	if d.cameHome(low) { // so its rate is learnt again
		*d = drift{baseline: d.floors.under(0).offset, at: d.at}
		d.restart(d.at, d.baseline)
		return
	}
	if d.quiet() {
		d.hours = corridor{}
	} else if move := d.hours.observe(low, d.baselineAt(low.at)); move != 0 {
		d.baseline, d.level = d.baseline+move, max(0, d.level-move)
	}
	if d.past.over {
		return
	}
	d.past.review(low, point{d.at, d.baseline}, d.rate)
	if d.quiet() || d.past.over && d.past.withheld <= Noise {
		d.past.withheld = 0
	}
	if d.baseline -= d.past.withheld; d.past.over {
		d.level += d.past.withheld
		d.past = hindsight{over: true}
	}
}

// quiet reports whether a span's floor has lately been straight.
func (d *drift) quiet() bool { return d.at-d.ruledAt < spansKept*span }

// learn ends one of the first spans. One straight floor settles the rate; a noisy link takes several.
func (d *drift) learn(low point) {
	d.floors.keep(low)
	rate, known := d.floors.straight()
	d.learnt = known && rate.plausible() || d.floors.full()
	if d.ruledAt = d.at; !known {
		d.ruledAt -= spansKept * span
		if rate, known = d.floors.trend(); !d.learnt && rate.over(time.Duration(d.floors.kept-1)*span).Abs() < 2*stepped {
			rate = min(max(rate, 0), quartz/2) // a busy link's luck would show as much
		}
	} else if trend, any := d.floors.trend(); any && d.floors.kept > strayFor && rate < trend {
		rate = min(trend, max(rate, 0)) // one that is straight at last may be so by luck, and is no guide to all those before
	}
	if known && rate.plausible() {
		d.rate = min(rate, slowest)
	}
	if d.least, d.most = min(d.rate, 0)-quartz, max(d.rate, 0)+quartz; d.rate > slowest/2 { // 29.97, however roughly measured
		d.most = max(d.most, slowest)
	}
	d.baseline = d.floors.under(d.rate).along(d.rate, d.at)
}

// follow ends a later span. Small errors are corrected, or they would add up over the days.
func (d *drift) follow(low point) {
	elapsed, excess := d.at-d.began, low.along(d.rate, d.at)-d.baseline
	rate, known := d.floors.straight()
	if known {
		d.ruledAt = d.at
	}
	quiet, luck := d.quiet(), stepped
	if quiet {
		luck = Noise
	}
	if excess <= luck {
		d.level = 0
	}
	d.fallen = min(max(d.fallen+d.was-d.baseline, 0), mostReturned)
	correction, miss := time.Duration(0), excess-d.level
	switch d.strays++; {
	case known && miss > 0 && rate > d.most && rate <= d.rate+slew:
		correction, d.strays = min(miss, (rate-d.rate).over(elapsed)), 0
	case miss.Abs() <= luck:
		if correction = miss; !quiet && miss > 0 { // luck only ever raises a floor, so it takes two
			correction = min(miss, max(d.missed, 0))
		}
		correction, d.strays = min(max(correction, (d.least-d.rate).over(elapsed)), (d.most-d.rate).over(elapsed)), 0
	case known && miss > 0 && d.rate+quartz < min(rate, 0) && rate <= d.most: // the clock was fast only for a while, as when NTP slews it
		miss = low.along(rate, d.at) - d.baseline - d.level
		correction, d.strays = min(miss, (min(rate, 0)-d.rate).over(time.Duration(d.strays+1)*span)), 0
	case quiet && miss > 0 && miss <= d.fallen+Noise/2:
		correction, d.strays = miss, 0
	case d.strays >= strayFor:
		d.level, d.strays = excess, 0
	}
	d.baseline, d.missed, d.fallen = d.baseline+correction, miss-correction, max(0, d.fallen-correction)

	if d.floors.keep(low); !known && d.floors.full() {
		rate, known = d.floors.trend()
	}
	if known && d.least <= rate && rate <= d.most {
		d.rate = rate
	}
}
