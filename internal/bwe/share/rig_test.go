package share

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	middle, top       = media.Layer(1), media.Layer(2)
	tick, reportLag   = 5 * time.Millisecond, 40 * time.Millisecond
	ticksInEachReport = 4
)

var ladder = func() (n selector.Needs) {
	for l, rate := range []units.Bitrate{300 * units.Kbps, 1200 * units.Kbps, 3500 * units.Kbps} {
		n[l] = selector.NeedOf(&media.Rung{Live: true, Rate: rate}, 0, time.Second)
	}
	return n
}()

// link is a fluid queue. With a bucket it is a shaper, or if it polices it has no queue.
type link struct {
	rate, cross units.Bitrate
	bucket      time.Duration
	polices     bool
	download    bool // cross is whatever keeps a queue, and follows the video 100 ms late
	past        []units.Bitrate

	backlog time.Duration // below zero, tokens
	offered units.Bitrate
	dropped float64 // the share, in the last tick
}

func (l *link) serve() {
	if l.past = append(l.past, l.offered); l.download && len(l.past) > 20 {
		wanted := 50*time.Millisecond + time.Duration(len(l.past)%1000)*tick/150
		l.cross = max(l.rate-l.past[len(l.past)-20]+l.rate.Times((wanted-l.backlog).Seconds()*3), 0)
	}
	l.backlog = max(l.backlog+l.rate.TimeFor((l.offered+l.cross).In(tick))-tick, -l.bucket)
	limit := 300 * time.Millisecond
	if l.polices {
		limit = 0
	}
	if l.dropped = 0; l.backlog > limit {
		l.dropped, l.backlog = 1-float64(l.rate)/float64(l.offered+l.cross), limit
	}
	l.offered = 0
}

// viewer has its share in a crowd. Otherwise it climbs as far as the others leave room for.
type viewer struct {
	Member
	link    *link
	joined  units.Instant
	lie     func(*path.Sample, ramp.Ramp) // changes what it reports
	choked  bool                          // GCC says that its link is congested
	arrived bool                          // from another relay
	highest media.Layer                   // that it wants
	gauge   path.Gauge
	share   Share
	now     media.Layer
	changes []units.Instant
	fell    bool // it has gone down a layer
	sent    []path.Sample
}

// world is some relays, their viewers, and a Bus between them. It is their wall clock too.
type world struct {
	now      units.Instant
	random   *rand.Rand
	links    []*link
	viewers  []*viewer
	groups   []*Group
	away     bool          // the Bus is
	cut      *Group        // the one relay that it is away from
	lag      time.Duration // of reports
	mail     []func()
	messages int
}

func newWorld() *world {
	return &world{lag: reportLag, now: units.Instant(time.Hour), random: rand.New(rand.NewPCG(1, 2))}
}

func (w *world) Count(now units.Instant, period time.Duration) (int64, units.Instant) {
	n := int64(now) / int64(period)
	return n, units.Instant((n + 1) * int64(period))
}

// port is one relay's session.Bus.
type port struct {
	*world
	relay int
}

func (port) Subscribe(string)   {}
func (port) Unsubscribe(string) {}

func (p port) Publish(_ string, message []byte) {
	p.messages++
	p.mail = append(p.mail, func() {
		for i, g := range p.groups {
			if i != p.relay && !p.away && (p.cut == nil || g != p.cut && p.groups[p.relay] != p.cut) {
				if err := g.Heard(message); err != nil {
					panic(err)
				}
			}
		}
	})
}

// address gives the viewers who join from now on one address, on three relays.
func (w *world) address(told units.Bitrate) *world {
	for i := range 3 {
		w.groups = append(w.groups, NewGroup("here", told != 0, told, session.Address(fmt.Sprint("relay-", i)), port{w, i}))
	}
	return w
}

func (w *world) join(count int, l *link) (joined []*viewer) {
	if !slices.Contains(w.links, l) {
		w.links = append(w.links, l)
	}
	for range count {
		v := &viewer{link: l, joined: w.now, highest: top, gauge: path.Gauge{Noise: time.Millisecond}}
		if len(w.groups) > 0 {
			w.groups[len(w.viewers)%len(w.groups)].Join(w.now, &v.Member)
		}
		w.viewers, joined = append(w.viewers, v), append(joined, v)
	}
	return joined
}

func (w *world) run(d time.Duration) {
	for i := range int(d / tick) {
		w.now = w.now.Add(tick)
		mail := w.mail
		w.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		for _, g := range w.groups {
			g.Advance(w.now, w, w.away || g == w.cut)
		}
		for n, v := range w.viewers {
			if (i+n)%ticksInEachReport == 0 {
				w.decide(v)
			}
			w.send(v)
		}
		for _, l := range w.links {
			l.serve()
		}
	}
}

func (w *world) send(v *viewer) {
	rate, pad := ladder[v.now].Wire, v.share.Pad
	s := path.Sample{Sent: path.Sent{At: w.now}, Lost: w.random.Float64() < v.link.dropped}
	if w.now < pad.Until {
		rate, s.Train = max(rate, pad.Rate), pad.ID
	}
	s.Size, s.Queue = uint16(rate.In(tick)), max(v.link.backlog, 0)+time.Duration(w.random.Int64N(int64(2*time.Millisecond)))
	if v.lie != nil {
		v.lie(&s, ramp.At(w.now, w))
	}
	v.link.offered, v.sent = v.link.offered+rate, append(v.sent, s)
}

func (w *world) decide(v *viewer) {
	heard := max(len(v.sent)-int(w.lag/tick), 0)
	v.gauge.Reported, v.gauge.Tide.Running = w.now, v.link.download
	v.Observe(v.sent[:heard], &v.gauge)
	v.sent = slices.Delete(v.sent, 0, heard)
	own := v.link.rate
	for _, other := range w.viewers {
		if other != v && other.link == v.link {
			own -= ladder[other.now].Wire
		}
	}
	v.share = v.Advance(w.now, &Input{Needs: &ladder, Layer: v.now, Cap: v.highest, Thumbnail: v.highest == media.Base, Own: own, Most: own, Limited: true, Congested: v.choked, Moved: v.arrived, Target: own.Times(selector.Share), Spare: media.Deadline, Gauge: &v.gauge, Clock: w}, w.random)
	layer := v.share.Layer
	if !v.share.Crowded {
		layer = max(v.now, v.within(own))
		if w.now.Sub(v.joined) < time.Second { // its own probes take so long
			layer = v.now
		}
	}
	if v.share.Held {
		layer = min(layer, v.share.Layer)
	}
	if layer != v.now {
		v.fell = v.fell || layer < v.now
		v.now, v.changes = layer, append(v.changes, w.now)
	}
}

// layers returns how many of some viewers are on each.
func layers(viewers []*viewer) (count [media.MaxLayers]int) {
	for _, v := range viewers {
		count[v.now]++
	}
	return count
}

// fill returns the share of a link that its viewers' payload takes.
func (w *world) fill(l *link) float64 {
	var payload units.Bitrate
	for _, v := range w.viewers {
		if v.link == l {
			payload += (ladder[v.now].Wire - 10*units.Kbps).Times(1 / 1.05)
		}
	}
	return float64(payload) / float64(l.rate-l.cross)
}

// changes returns when layers have changed since a time, in order.
func (w *world) changes(since units.Instant) (at []units.Instant) {
	for _, v := range w.viewers {
		at = append(at, v.changes...)
	}
	slices.Sort(at)
	return slices.DeleteFunc(at, func(t units.Instant) bool { return t < since })
}
