package site_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/site"
	"github.com/steadycast/steadycast/internal/units"
)

const kbps, top = units.Kbps, media.MaxLayers - 1

var needs = site.Needs{375 * kbps, 1475 * kbps, 4280 * kbps}

// viewer takes whatever it is allowed, up to what its own link carries.
type viewer struct {
	relay        int
	layer, limit media.Layer
	allowed      media.Layer
	lapsed       bool // it is sent nothing
	changes      int
}

func (v *viewer) Claim() (media.Layer, site.Needs) {
	if v.lapsed {
		return v.layer, site.Needs{}
	}
	return v.layer, needs
}

func (v *viewer) Allow(l media.Layer) {
	v.allowed = l
	if l = min(l, v.limit); l != v.layer {
		v.layer, v.changes = l, v.changes+1
	}
}

// office is one site's viewers, spread over relays, and the Bus between those.
type office struct {
	now      units.Instant
	budgets  []*site.Budget // nil for a dead relay
	viewers  []*viewer
	down     bool
	waiting  [][]byte
	messages int
}

func (o *office) Subscribe(string)                 {}
func (o *office) Unsubscribe(string)               {}
func (o *office) Publish(_ string, message []byte) { o.waiting = append(o.waiting, message) }

func newOffice(viewers int, capacity units.Bitrate) *office {
	o := new(office)
	for i := range 4 {
		o.budgets = append(o.budgets, site.NewBudget(0, &site.Site{Name: "office", Capacity: capacity}, session.Address(fmt.Sprint(i)), o))
	}
	o.join(viewers, top)
	return o
}

func (o *office) join(n int, limit media.Layer) {
	for range n {
		v := &viewer{relay: len(o.viewers) % len(o.budgets), limit: limit}
		o.viewers = append(o.viewers, v)
		o.budgets[v.relay].Join(v)
	}
}

// run returns how many viewers changed layer, and the most that did in one turn.
func (o *office) run(d time.Duration) (moved, atOnce int) {
	for _, v := range o.viewers {
		v.changes = 0
	}
	for end := o.now.Add(d); o.now < end; o.now = o.now.Add(site.Turn) {
		live := slices.DeleteFunc(slices.Clone(o.budgets), func(b *site.Budget) bool { return b == nil })
		for _, b := range live {
			b.Advance(o.now, int64(o.now.Sub(0)/site.Turn), o.down)
		}
		for _, message := range o.waiting {
			for _, b := range live {
				if !o.down {
					b.Heard(message) // it refuses its own
				}
			}
		}
		o.messages, o.waiting = o.messages+len(o.waiting), nil
		before := moved
		moved = len(slices.DeleteFunc(slices.Clone(o.viewers), func(v *viewer) bool { return v.changes == 0 }))
		atOnce = max(atOnce, moved-before)
	}
	return moved, atOnce
}

// census returns the lowest layer of those whose own links are fast, and what all take.
func (o *office) census() (lowest media.Layer, taken units.Bitrate) {
	lowest = top
	for _, v := range o.viewers {
		if taken += needs[v.layer]; v.limit == top {
			lowest = min(lowest, v.layer)
		}
	}
	return lowest, taken
}

func TestAllGetTheFairLayerAndSomeKeepWhatIsLeft(t *testing.T) {
	for _, tc := range []struct {
		rule       string
		fast, slow int
		capacity   units.Bitrate
		fair       media.Layer
	}{
		{"the top layer where there is room", 100, 0, 430 * units.Mbps, top},
		{"the middle one where there is not", 100, 0, 225 * units.Mbps, 1},
		{"base on a thin link", 100, 0, 60 * units.Mbps, 0},
		{"a pair on different relays", 2, 0, 6 * units.Mbps, 1},
		{"what slow links cannot use goes to the rest", 50, 50, 100 * units.Mbps, 1},
	} {
		o := newOffice(tc.fast, tc.capacity)
		o.join(tc.slow, media.Base)
		o.run(2 * time.Minute)
		if lowest, taken := o.census(); lowest != tc.fair || taken > tc.capacity || taken < tc.capacity.Times(0.93) {
			t.Errorf("%s: the lowest layer is %d and %v of %v is taken", tc.rule, lowest, taken, tc.capacity)
		}
		if moved, _ := o.run(10 * time.Minute); moved != 0 {
			t.Errorf("%s: %d viewers moved with no cause", tc.rule, moved)
		}
	}
}

func TestNewcomersMoveOnlyAsManyAsMust(t *testing.T) {
	o := newOffice(100, 225*units.Mbps)
	o.run(time.Minute)
	o.join(1, top)
	if moved, _ := o.run(time.Minute); moved != 1 {
		t.Errorf("one newcomer moved %d others", moved-1)
	}
	o.join(20, top)
	o.run(time.Second)
	moved, atOnce := o.run(time.Minute)
	if lowest, taken := o.census(); lowest != 1 || taken > 229*units.Mbps || moved > 11 || atOnce > 5 {
		t.Errorf("for twenty, %d moved and %d at once, leaving layer %d and %v taken", moved, atOnce, lowest, taken)
	}
}

func TestLayersHoldWhenARelayOrTheBusIsGone(t *testing.T) {
	for _, down := range []bool{false, true} {
		o := newOffice(100, 225*units.Mbps)
		o.run(time.Minute)
		o.down, o.budgets[0] = down, nil
		for _, v := range o.viewers {
			if v.relay == 0 {
				o.budgets[1].Join(v)
			}
		}
		if moved, _ := o.run(4 * time.Minute); moved != 0 {
			t.Errorf("with the Bus down: %v, %d viewers moved", down, moved)
		}
	}
}

// granted returns what the viewers would take if all took what they are allowed.
func (o *office) granted() (total units.Bitrate) {
	for _, v := range o.viewers {
		total += needs[v.allowed]
	}
	return total
}

func TestViewersWhoAreBetweenRelaysKeepTheirRoom(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		relays int // whose viewers are counted nowhere
		away   time.Duration
	}{
		{"through a failover", 1, 3 * time.Second},
		{"through one that meets a second fault", 3, 5 * time.Second},
		{"through an outage of the site's own link", 4, time.Minute},
	} {
		o := newOffice(100, 225*units.Mbps)
		o.run(time.Minute)
		before := o.granted()
		for _, v := range o.viewers {
			v.lapsed = v.relay < tc.relays
		}
		o.run(tc.away)
		for relay := range tc.relays {
			for _, v := range o.viewers {
				v.lapsed = v.lapsed && v.relay != relay
			}
			o.run(site.Turn / 2)
		}
		if o.run(time.Second); o.granted() != before {
			t.Errorf("%s: %v is allowed, and it was %v", tc.rule, o.granted(), before)
		}
	}
}

func TestTheRoomOfViewersWhoHaveGoneIsGivenToOthers(t *testing.T) {
	o := newOffice(100, 225*units.Mbps)
	o.run(time.Minute)
	for _, v := range o.viewers[50:] {
		v.lapsed = true
	}
	o.viewers = o.viewers[:50]
	o.run(10 * time.Second)
	if lowest, _ := o.census(); lowest != top {
		t.Errorf("with half of them gone, the lowest layer is still %d", lowest)
	}
}

func TestAGuessIsWithdrawnWhenTheBusIsHeard(t *testing.T) {
	o := newOffice(0, 30*units.Mbps)
	o.down = true
	o.join(14, 1) // the beat holds them there, since the link is full
	if o.run(time.Minute); o.viewers[0].allowed != top {
		t.Errorf("a relay that is alone allows layer %d", o.viewers[0].allowed)
	}
	o.down = false
	if o.run(2 * time.Second); o.granted() > 30*units.Mbps {
		t.Errorf("%v of 30 Mbps is still allowed", o.granted())
	}
}

func TestLeftoversThatGoUnusedAreNotAllowedTwice(t *testing.T) {
	o := newOffice(14, 30*units.Mbps)
	o.run(time.Minute)
	lucky := o.viewers[slices.IndexFunc(o.viewers, func(v *viewer) bool { return v.layer == top })]
	lucky.layer, lucky.limit = 1, 1
	if moved, _ := o.run(time.Minute); moved != 1 || o.granted() > 30*units.Mbps {
		t.Errorf("%d took its place, and %v of 30 Mbps is allowed", moved, o.granted())
	}
}

func TestMessagesDoNotGrowWithViewers(t *testing.T) {
	for _, viewers := range []int{8, 1000} {
		o := newOffice(viewers, 2250*kbps*units.Bitrate(viewers))
		o.run(time.Minute)
		o.messages = 0
		if o.run(time.Minute); o.messages != 60*len(o.budgets) {
			t.Errorf("%d viewers took %d messages a minute, want one a second from each relay", viewers, o.messages)
		}
	}
}

func TestATallyThatCannotBeTrueIsRefused(t *testing.T) {
	b := newOffice(1, units.Mbps).budgets[0]
	for _, message := range []string{`{`, `{}`, `{"relay":"0"}`, `{"relay":"x","taken":-1}`, `{"relay":"x","viewers":1,"hungry":2}`} {
		if b.Heard([]byte(message)) == nil {
			t.Errorf("%s was taken", message)
		}
	}
}
