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
	changes      int
}

func (v *viewer) Claim() (media.Layer, site.Needs) { return v.layer, needs }

func (v *viewer) Allow(l media.Layer) {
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
