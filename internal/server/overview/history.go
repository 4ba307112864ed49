// Package overview is what operators are shown: how each viewer has fared of
// late, and the relays' reports merged into one view of the cluster.
package overview

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/lookup"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// remembered is how many samples are kept of a viewer: at one a second, two minutes.
const remembered = 120

// mostUnheard bounds the players that are remembered while they are silent.
const mostUnheard = 10_000

// Sample is a relay's view of a viewer's link at one time.
type Sample struct {
	At int64 `json:"at"` // Unix milliseconds
	control.Status

	wanted media.Layer
	broken bool // frames were late or missing, whatever the Why
}

// Viewer is one viewer now, and how the remembered time went.
type Viewer struct {
	Relay   session.Address `json:"relay"`
	Session session.ID      `json:"session"`
	Name    string          `json:"name"` // from the token
	Camera  string          `json:"camera"`
	Remote  netip.AddrPort  `json:"remote"`
	control.Status
	Reason string      `json:"reason"` // Why, in words
	Wanted media.Layer `json:"wanted"`
	Since  int64       `json:"since"` // the Unix milliseconds of its first Sample on this relay

	Stopped     int      `json:"stopped_s"`     // seconds in which it was sent no video
	Undelivered int      `json:"undelivered_s"` // and the others in which frames were late or missing
	MeanLayer   float64  `json:"mean_layer"`
	Shortfall   float64  `json:"shortfall"` // the mean number of layers below the one asked for
	Changes     int      `json:"changes"`   // of layer
	Shown       int      `json:"shown_s"`   // the seconds that those means are of
	History     []Sample `json:"history,omitempty"`

	stay   int // how many samples of this session came before
	site   *site.Site
	player player
}

// stopped reports whether it wants video, and is sent none.
func (v Viewer) stopped() bool { return v.Layer == media.NoLayer && v.Why != control.Paused }

// dark is the seconds in which it had no picture.
func (v Viewer) dark() int { return v.Stopped + v.Undelivered }

// outage is dark, if it has no picture now and that is more than a hiccup.
func (v Viewer) outage() int {
	const hiccup = 3
	if lacking := v.stopped() || v.Why == control.Undelivered || v.Why == control.TooSlow; lacking && v.dark() > hiccup {
		return v.dark()
	}
	return 0
}

// missed adds up each second's layers below the one asked for. A second with no picture counts as four on the lowest of three.
func (v Viewer) missed() int {
	const darkness = 8
	return darkness*v.dark() + int(math.Round(v.Shortfall*float64(v.Shown)))
}

// worse orders viewers, the worst off first.
func worse(a, b Viewer) int {
	return cmp.Or(cmp.Compare(b.outage(), a.outage()), cmp.Compare(b.missed(), a.missed()), cmp.Compare(b.dark(), a.dark()), cmp.Compare(b.Changes, a.Changes),
		cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Session, b.Session))
}

// Viewers is one relay's viewers. The zero value has none.
type Viewers struct {
	bySession map[session.ID]Viewer
	// unheard is the History of the players that fell silent, and may be back.
	unheard map[player][]Sample
	moves   Moves
}

// player is the sessions of one client on one camera or, if it gives them no name, one session.
type player struct {
	name, viewing, camera string
	session               session.ID
}

// resumed returns the History of a player that has been unheard until now, with a Sample for each second of that.
func resumed(history []Sample, at time.Time) []Sample {
	history = slices.Clone(history)
	for n := len(history); n > 0 && at.UnixMilli()-history[n-1].At > 1500; n++ {
		history = append(history, history[n-1])
		history[n].At += 1000
	}
	return history
}

// Next returns vs with one more sample of each viewer, less those who have
// left. vs is unchanged and may be read meanwhile, but Next is called on it only once.
// names gives a session's token's name, and its client's own for all its sessions.
func (vs Viewers) Next(at time.Time, self session.Address, states []relay.ViewerState, names func(session.ID) (name, viewing string)) Viewers {
	next := Viewers{make(map[session.ID]Viewer, len(states)), map[player][]Sample{}, Moves{}}
	maps.Copy(next.unheard, vs.unheard)
	for _, v := range vs.bySession {
		if v.Why == control.NoLease && len(next.unheard) < mostUnheard {
			next.unheard[v.player] = v.History
		}
	}
	maps.DeleteFunc(next.unheard, func(_ player, history []Sample) bool {
		return at.UnixMilli()-history[len(history)-1].At > remembered*1000
	})
	for _, s := range states {
		p := player{camera: s.Camera}
		if p.name, p.viewing = names(s.Session); p.viewing == "" {
			p.session = s.Session
		}
		history := vs.bySession[s.Session].History
		if history == nil {
			history = resumed(next.unheard[p], at)
		}
		delete(next.unheard, p)
		history = append(history, Sample{at.UnixMilli(), s.Status, media.MaxLayers - 1 - s.Forgone, s.Broken})
		v := Viewer{
			Relay: self, Session: s.Session, Name: p.name, Camera: s.Camera, Remote: s.Remote, site: s.Site, player: p,
			Status: s.Status, Reason: s.Reason(), History: history[max(0, len(history)-remembered):],
		}
		v.Wanted, v.Since = history[len(history)-1].wanted, v.History[0].At
		if old, was := vs.bySession[s.Session]; was {
			v.stay = old.stay + 1
		}
		v.count(v.History)
		next.bySession[s.Session] = v
	}
	next.moves = vs.movesTo(at, next)
	return next
}

// count adds some Samples to the figures.
func (v *Viewer) count(samples []Sample) {
	layers, short, last := v.MeanLayer*float64(v.Shown), v.Shortfall*float64(v.Shown), media.NoLayer
	for i, s := range samples {
		if s.Layer == media.NoLayer {
			if s.Why != control.Paused {
				v.Stopped += min(i, 1) // any newcomer may be caught before its first keyframe
			}
			continue
		}
		if s.broken || s.Why == control.Undelivered {
			v.Undelivered++
		}
		if last != media.NoLayer && s.Layer != last {
			v.Changes++
		}
		v.Shown, layers, last = v.Shown+1, layers+float64(s.Layer), s.Layer
		short += float64(max(0, s.wanted-s.Layer))
	}
	v.MeanLayer, v.Shortfall = layers/float64(max(1, v.Shown)), short/float64(max(1, v.Shown))
}

// One returns a viewer with its History.
func (vs Viewers) One(id session.ID) (Viewer, bool) {
	v, ok := vs.bySession[id]
	return v, ok
}

// Filter picks the viewers whose camera and name contain its own, as a lookup.Term. One with no name goes by its address.
type Filter struct {
	Camera, Name string
	Limit        int
}

// Worst returns the worst off of those that match, without their History.
func (vs Viewers) Worst(f Filter) []Viewer {
	var found []Viewer
	for _, v := range vs.bySession {
		if f.matches(v) {
			v.History = nil
			found = append(found, v)
		}
	}
	return worstOf(found, f.Limit)
}

// Len returns how many there are.
func (vs Viewers) Len() int { return len(vs.bySession) }

// Count returns how many match, whatever the limit.
func (vs Viewers) Count(f Filter) (n int) {
	for _, v := range vs.bySession {
		if f.matches(v) {
			n++
		}
	}
	return n
}

func (f Filter) matches(v Viewer) bool {
	return lookup.For(f.Camera).In(v.Camera) && lookup.For(f.Name).In(cmp.Or(v.Name, v.Remote.String()))
}

func worstOf(viewers []Viewer, limit int) []Viewer {
	slices.SortFunc(viewers, worse)
	return append([]Viewer{}, viewers[:min(limit, len(viewers))]...)
}

// Uplink is the viewers who come from one named site, or else from one public address or IPv6 /64.
type Uplink struct {
	Site     string               `json:"site,omitempty"`
	Capacity units.Bitrate        `json:"capacity,omitempty"` // as the operator gave it
	Address  netip.Addr           `json:"address,omitzero"`
	Viewers  [media.MaxLayers]int `json:"viewers"` // on each layer
	// Shared says that some are held back for the others' sake.
	Shared bool `json:"shared"`
	// Suspected says that for some of those the only evidence is that their links read alike.
	Suspected bool `json:"suspected"`
}

// Uplinks returns an Uplink for each viewer who has video, for Merge to add up.
func (vs Viewers) Uplinks() []Uplink {
	var all []Uplink
	for _, v := range vs.bySession {
		if v.Layer != media.NoLayer {
			u := Uplink{Address: relay.Network(v.Remote.Addr()), Shared: v.Why == control.Shared || v.Why == control.MaybeShared, Suspected: v.Why == control.MaybeShared}
			if v.site != nil {
				u.Site, u.Capacity, u.Address = v.site.Name, v.site.Capacity, netip.Addr{}
			}
			u.Viewers[v.Layer] = 1
			all = append(all, u)
		}
	}
	return addUp(all)
}

// addUp leaves one Uplink for each site or address.
func addUp(all []Uplink) (sums []Uplink) {
	order := func(a, b Uplink) int { return cmp.Or(cmp.Compare(a.Site, b.Site), a.Address.Compare(b.Address)) }
	slices.SortStableFunc(all, order)
	for _, u := range all {
		if len(sums) == 0 || order(sums[len(sums)-1], u) != 0 {
			sums = append(sums, Uplink{Site: u.Site, Capacity: u.Capacity, Address: u.Address})
		}
		sum := &sums[len(sums)-1]
		sum.Viewers, sum.Shared, sum.Suspected = add(sum.Viewers, u.Viewers), sum.Shared || u.Shared, sum.Suspected || u.Suspected
	}
	return sums
}

// Tally counts the viewers on each layer, and those with no video.
func (vs Viewers) Tally() (onLayer [media.MaxLayers]int, stopped int) {
	for _, v := range vs.bySession {
		if v.stopped() {
			stopped++
		} else if v.Layer != media.NoLayer {
			onLayer[v.Layer]++
		}
	}
	return onLayer, stopped
}

func add(a, b [media.MaxLayers]int) [media.MaxLayers]int {
	for layer, n := range b {
		a[layer] += n
	}
	return a
}
