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
}

type turnOnLink struct {
	camera string
	until  units.Instant
}

// crossing is one camera on the link.
type crossing struct {
	camera string
	control.SharedLink
}

// crossingOf counts a watched camera's highest layer from when it is offered, or another would take that room before its viewers had climbed.
func crossingOf(camera string, offered media.Ladder, sent media.LayerSet, watched bool) crossing {
	x := crossing{camera: camera}
	for l, rung := range slices.Backward(offered[:]) {
		switch layer := media.Layer(l); {
		case rung.Withheld && !rung.Earlier && watched:
			x.Fewest = l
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
func (r *Relay) crossings(now units.Instant) (ways [2][]crossing) {
	for _, c := range r.camerasByName() {
		for _, u := range c.upstreams {
			if u.outside && u.flowing(now) && u.layers != 0 {
				ways[inward] = append(ways[inward], u.crossing())
			}
		}
		for _, d := range c.downstreams {
			if s := d.sender; d.uplink != nil && s != nil && s.Layers() != 0 {
				ways[outward] = append(ways[outward], crossingOf(c.name, s.Offered(), s.Layers(), s.Watched()))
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
		l.turns[way].pass(now, slices.DeleteFunc(crossings, func(x crossing) bool { return x.Fewest == 0 || x.Fewest > l.ways[way].Fewest }))
	}
	for _, c := range r.cameras {
		own.InTouch = own.InTouch || c.uplink.inTouch(now)
	}
	message, _ := json.Marshal(own)
	r.bus.Publish(linkSubject, message)
	return now.Add(linkEvery)
}

// pass gives the turn to the next of those that have fewest layers, if it is time.
func (t *turnOnLink) pass(now units.Instant, waiting []crossing) {
	if len(waiting) > 0 && now >= t.until {
		next := slices.IndexFunc(waiting, func(x crossing) bool { return x.camera > t.camera })
		t.camera, t.until = waiting[max(next, 0)].camera, now.Add(linkTurn)
	}
}

// sharedLink returns what to tell the sender of the camera, which crosses the link that way.
func (c *camera) sharedLink(now units.Instant, way int) control.SharedLink {
	l := &c.r.edgeLink
	link := l.ways[way]
	link.Turn = l.turns[way].camera == c.name && now < l.turns[way].until
	return link
}

func (r *Relay) heardOfEdgeLink(now units.Instant, message []byte) error {
	word := linkWord{at: now}
	err := json.Unmarshal(message, &word)
	if err == nil && r.cluster.Knows(word.From) {
		r.edgeLink.peers[word.From] = word
	}
	return err
}
