package relay

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// Whatever crosses an edge's link is sent, or received, by one of its relays. They add that up between them, and
// tell each sender, so that cameras climb in turn and none is left on its base layer beside another's top one.

const (
	linkSubject = "edgelink"
	// A peer's word of the link is repeated every linkEvery, and stands for linkWordFor.
	linkEvery, linkWordFor = 100 * time.Millisecond, time.Second
	// linkTurn is time for a sender to notice its turn, to probe, and for viewers to follow.
	linkTurn = 2 * upload.TurnEvery
)

const inward, outward = 0, 1

// linkWord is the message on linkSubject.
type linkWord struct {
	From    session.Address       `json:"from"`
	Ways    [2]control.SharedLink `json:"ways"`
	InTouch bool                  `json:"in_touch,omitempty"` // it has an uplink that hears the cluster
	Gate    session.Address       `json:"gate,omitempty"`     // a relay of the cluster that sends it video
	at      units.Instant
}

// edgeLink is what a relay of an edge knows of its link.
type edgeLink struct {
	peers map[session.Address]linkWord
	ways  [2]control.SharedLink
	turns [2]turnOnLink

	clusterWholeUntil units.Instant // see ClusterHearsAll
}

type turnOnLink struct {
	cameras []string
	until   units.Instant
}

func (t *turnOnLink) has(now units.Instant, camera string) bool {
	return now < t.until && slices.Contains(t.cameras, camera)
}

// crossing is one camera on the link.
type crossing struct {
	camera string
	control.SharedLink
	gain   units.Bitrate  // of the lowest layer that is withheld
	sender *upload.Sender // nil unless it is this relay's
}

// crossingOf counts a watched camera's highest layer from when it is offered, or another would take that room before its viewers had climbed.
func crossingOf(camera string, offered media.Ladder, sent media.LayerSet, watched bool) crossing {
	x := crossing{camera: camera}
	for l, rung := range slices.Backward(offered[:]) {
		switch layer := media.Layer(l); {
		case rung.Withheld && !rung.Earlier && watched:
			x.Fewest, x.gain = l, rung.Rate
		case rung.Live && sent.Has(layer):
			x.Rate, x.Layers = x.Rate+rung.Rate, x.Layers.With(layer)
		case rung.Live && watched && x.Rate == 0:
			x.Rate = rung.Rate
		}
	}
	return x
}

func together(a, b control.SharedLink) control.SharedLink {
	return control.SharedLink{Rate: a.Rate + b.Rate, Layers: a.Layers | b.Layers, Fewest: min(cmp.Or(a.Fewest, b.Fewest), cmp.Or(b.Fewest, a.Fewest))}
}

// crossings returns this relay's, each way, by name.
func (m *machine) crossings(now units.Instant) (ways [2][]crossing) {
	for _, c := range m.camerasByName() {
		for _, u := range c.upstreams {
			if u.outside && u.flowing(now) && u.layers != 0 {
				ways[inward] = append(ways[inward], u.crossing())
			}
		}
		for _, d := range c.downstreams {
			if s := d.sender; d.uplink != nil && s != nil && s.Layers() != 0 {
				x := crossingOf(c.name, s.Offered(), s.Layers(), s.Watched())
				x.sender = s
				ways[outward] = append(ways[outward], x)
			}
		}
	}
	return ways
}

func (r *Relay) reviewEdgeLink(now units.Instant) units.Instant {
	l, own := &r.edgeLink, linkWord{From: r.config.Address, Gate: r.ownStillGate(now, "")}
	maps.DeleteFunc(l.peers, func(_ session.Address, w linkWord) bool { return now.Sub(w.at) > linkWordFor })
	for way, crossings := range r.crossings(now) {
		for _, x := range crossings {
			own.Ways[way] = together(own.Ways[way], x.SharedLink)
		}
		l.ways[way] = own.Ways[way]
		for _, word := range l.peers {
			l.ways[way] = together(l.ways[way], word.Ways[way])
		}
		width := climbersAtOnce(now, crossings, l.ways[way].Rate)
		l.turns[way].pass(now, width, slices.DeleteFunc(crossings, func(x crossing) bool { return x.Fewest == 0 || x.Fewest > l.ways[way].Fewest }))
	}
	for _, c := range r.cameras {
		own.InTouch = own.InTouch || c.uplink.inTouch(now)
	}
	message, _ := json.Marshal(own)
	r.bus.Publish(linkSubject, message)
	return now.Add(linkEvery)
}

// pass gives the turn to the next of those that have fewest layers, if it is time.
func (t *turnOnLink) pass(now units.Instant, width int, waiting []crossing) {
	if len(waiting) == 0 || now < t.until {
		return
	}
	next := slices.IndexFunc(waiting, func(x crossing) bool { return len(t.cameras) > 0 && x.camera > t.cameras[len(t.cameras)-1] })
	t.cameras, t.until = nil, now.Add(linkTurn)
	for i := range min(width, len(waiting)) {
		t.cameras = append(t.cameras, waiting[(max(next, 0)+i)%len(waiting)].camera)
	}
}

// climbersAtOnce returns how many cameras share the next turn on a link that carries a rate. Where it looks wide
// enough for all, that grows with those that have climbed, as in slow start: a policer looks wide too.
func climbersAtOnce(now units.Instant, crossings []crossing, rate units.Bitrate) int {
	var senders []*upload.Sender
	climbed := 0
	for _, x := range crossings {
		if x.sender != nil && x.sender.Watched() {
			if senders, rate = append(senders, x.sender), rate+x.gain; x.Fewest == 0 {
				climbed++
			}
		}
	}
	if !upload.Wide(now, senders, rate) {
		return 1
	}
	return 2 + climbed
}

// sharedLink returns what to tell the sender of the camera, which crosses the link that way.
func (c *camera) sharedLink(now units.Instant, way int) control.SharedLink {
	l := &c.r.edgeLink
	link := l.ways[way]
	link.Turn, link.Turns = l.turns[way].has(now, c.name), len(l.turns[way].cameras)
	return link
}

func (m *machine) heardOfEdgeLink(now units.Instant, message []byte) error {
	word := linkWord{at: now}
	err := json.Unmarshal(message, &word)
	if err == nil && m.cluster.Knows(word.From) {
		m.edgeLink.peers[word.From] = word
	}
	return err
}
