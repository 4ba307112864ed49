package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A download is nudged only behind a queue of leastCrest, while frames miss by less than
	// nearMiss, and once in nudgeEvery: it takes a round trip to give way, and another to show.
	leastCrest, nearMiss, nudgeEvery = 50 * time.Millisecond, 60 * time.Millisecond, 1200 * time.Millisecond
	// A nudge is what the feed's share of the link carries in nudgeLasts, up to mostNudge.
	nudgeLasts                         = 90 * time.Millisecond
	nudgePacket, mostNudge units.Bytes = 1000, 20_000
)

// crest is the top of a download's cycle, where its queue has made the frames late. It lingers there
// for seconds, until a packet is lost, and the less the feed sends the longer. One burst brings that loss forward.
// In a deep queue earlyDrop takes over, and acts before frames are late.
type crest struct {
	nudged units.Instant
	owed   units.Bytes
}

// noteCrest takes the time that a reported frame had to spare.
func (tr *track) noteCrest(now units.Instant, spare time.Duration) {
	download := tr.plan.decision.Elastic && tr.link.Gauge.Tide.Running && tr.mayDropEarly()
	if tr.earlyDrop.note(now, spare-tr.link.lead, &tr.link.Gauge, download) {
		return
	}
	late := -nearMiss < spare && spare < 0
	if late && tr.plan.decision.Elastic && tr.link.Gauge.Queue > leastCrest && now.Sub(tr.crest.nudged) > nudgeEvery && !tr.link.Gauge.Ordered {
		tr.crest = crest{now, min(tr.link.capacity().In(nudgeLasts), mostNudge)}
	}
}

// nudge sends the burst, if one has just been called for.
func (tr *track) nudge(now units.Instant) {
	for c := &tr.crest; c.owed >= nudgePacket && now.Sub(c.nudged) < nudgeLasts; c.owed -= nudgePacket {
		tr.sendPadding(now, nudgePacket, false)
	}
}
