package probe

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

// Forecast is a capacity estimate that can tell what a cluster would do.
type Forecast interface {
	// Median returns the rate that the capacity is as likely to be over as under.
	Median() units.Bitrate
	// Bears returns how long the link can be sent to at rate before so much has queued, at that risk of being wrong.
	Bears(rate units.Bitrate, queue time.Duration, risk float64) time.Duration
}

const (
	// A cluster should queue no more than usualQueue, and has that risk of queueing over mostQueue.
	usualQueue, risk, mostQueue = 80 * time.Millisecond, 0.02, 160 * time.Millisecond
	// steep is the fastest cluster, in edges. A slower one spends more padding to empty the same bucket.
	steep = 2.1
	// Padding is paid for from savings, in seconds at the edge's rate, to which each second adds
	// allowance. Once they are spent, no question is asked until there is enough for an answer.
	savings, allowance, enough = 4.5, 0.03, 0.6
)

// Planner sends the longest cluster that the worst likely link can bear, and
// lengthens it for as long as the reports allow.
type Planner struct {
	Prober   // for sending and following clusters, though not for choosing them
	Forecast Forecast

	own          path.TrainID // the last cluster that it chose itself
	began, ended units.Instant
	spent        float64 // of the savings
	paid         units.Instant
	asking       bool
}

// Searching reports whether a cluster is on its way, or another is about to follow it.
func (p *Planner) Searching() bool {
	return p.cluster.ID != 0 || p.asking && p.paid.Sub(p.ended) < time.Second/2
}

// Advance returns the cluster to send now, if any.
func (p *Planner) Advance(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) Cluster {
	p.spent, p.paid = max(0, p.spent-allowance*now.Sub(p.paid).Seconds()), now
	edge := q.Nearest.From
	if c := &p.cluster; c.ID != 0 {
		switch {
		case c.ID != p.own:
		case edge == 0 || edge > c.Rate:
			p.Stop(now)
		case p.heard != 0 && now < c.Until:
			p.lengthen(p.heard.Sub(p.began)+p.bearable(c.Rate, q, g), 0)
		}
		if !p.done && now.Sub(c.Until) < unheard {
			return *c
		}
		p.spent += 0.02 + float64(c.Rate-q.Sending)/float64(max(edge, c.Rate/2))*c.Rate.TimeFor(p.sent).Seconds()
		*c, p.ended = Cluster{}, now
	}
	limit := savings
	switch {
	case q.Pressing:
		limit += enough
	case e.Elastic:
		limit /= 2 // the rest is for when the download ends
	case !p.asking:
		limit -= enough
	}
	p.asking = edge != 0 && p.spent < limit
	if !p.asking || g.Queue > g.Usual()+g.Margin() && !e.Elastic {
		return Cluster{}
	}
	median := p.Forecast.Median()
	if median < q.Edge.From {
		q.Edge = q.Nearest
	}
	// Just over a limit that has been seen, a cluster lasts long enough to measure it finely.
	edge = q.Edge.From
	rate := edge.Times(steep)
	if !e.Policed && !e.Elastic {
		rate = min(rate, max(min(e.High, median).Times(1.02), q.Edge.To.Times(1.1)))
	}
	rate = max(rate, q.Sending.Times(1.1))
	length := p.bearable(rate, q, g)
	if length == 0 || q.Spare < usualQueue/2 {
		return Cluster{}
	}
	p.own, p.began = p.Pad(now, rate, time.Second).ID, now
	p.lengthen(max(length, rate.TimeFor(2400)), pacerWait)
	if edge > e.Searched {
		p.cluster.Guard = max(q.Sending.Times(1.1), min(e.Low, edge))
	}
	return p.cluster
}

func (p *Planner) lengthen(to, wait time.Duration) {
	to = min(to, 3*time.Second)
	p.cluster.Size, p.cluster.Until = max(p.cluster.Rate.In(to), 1), p.began.Add(to+wait)
}

func (p *Planner) bearable(rate units.Bitrate, q Question, g *path.Gauge) time.Duration {
	usual := min(20*time.Millisecond+8*g.Noise, usualQueue, q.Spare/2)
	// Every cluster that has settled nothing is a reason to dare more, up to three times the risk.
	risk := risk * (1 + 2*min(p.spent, 1))
	return min(p.Forecast.Bears(rate, usual, 0.5), p.Forecast.Bears(rate, min(mostQueue, q.Spare*2/3), risk))
}
