package relay_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
	"github.com/steadycast/steadycast/internal/relay"
)

const injected = "injected"

// office is a calm world, whose viewers all have one address. Both cameras publish to relay a.
type office struct {
	*world
	a, b       *node
	victim     *viewer // of camera one, on a
	camera     *camera // two
	bystanders []*viewer
	panics     []contain.Panic
}

func newOffice(guarded bool) *office {
	o := &office{world: newWorld(1)}
	var guard contain.Guard
	if guarded {
		guard = func(p contain.Panic) { o.panics = append(o.panics, p) }
	}
	o.calm, o.sites = true, 1
	o.startRelays(1, 0, guard)
	o.run(time.Second)
	o.a, o.b = o.nodes[0], o.nodes[1]
	o.startCamera(o.a, "one", false)
	o.camera = o.startCamera(o.a, "two", false)
	o.startViewer(o.b, "two", false)
	o.bystanders = []*viewer{o.startViewer(o.a, "one", false), o.startViewer(o.b, "one", false)}
	o.victim = o.startViewer(o.a, "one", false)
	o.bystanders = append(o.bystanders, o.startViewer(o.a, "one", false))
	o.victim.say(control.KindStanding, control.Standing{Partner: o.b.name}) // so that a has a neighbour
	o.run(3 * time.Second)
	for _, v := range o.bystanders {
		v.longestGap = 0
	}
	return o
}

func (o *office) checkBystanders(t *testing.T) {
	for i, v := range o.bystanders {
		if gap := max(v.longestGap, o.now.Sub(v.frameAt)); gap > 150*milli {
			t.Errorf("bystander %d went %v without a frame", i, gap)
		}
	}
}

// breakIn panics, once, when a relay next makes a call for a session from within a function.
func (o *office) breakIn(n *node, call string, id session.ID, function string) {
	o.sabotage = func(caller *node, called string, of session.ID) {
		if caller == n && strings.HasPrefix(called, call) && of == id && within(function) {
			o.sabotage = nil
			panic(injected)
		}
	}
}

// within reports whether a function is among the callers.
func within(function string) bool { return strings.Contains(string(debug.Stack()), function) }

// between returns a relay's session with the other, for a camera.
func between(n *node, camera string, dialled bool) session.ID {
	for id, e := range n.ends {
		if e.Role == session.Pull && e.Camera == camera && e.dialled == dialled {
			return id
		}
	}
	panic("there is no such session")
}

func TestAPanicClosesItsSessionAndNoOther(t *testing.T) {
	type victims = []session.ID
	in := func(call, function string, whose func(*office) (*node, session.ID)) func(*office) victims {
		return func(o *office) victims {
			n, id := whose(o)
			o.breakIn(n, call, id, function)
			return victims{id}
		}
	}
	aViewer := func(o *office) (*node, session.ID) { return o.a, o.victim.id }
	aPublisher := func(o *office) (*node, session.ID) { return o.a, o.camera.id }
	ourPull := func(o *office) (*node, session.ID) { return o.b, between(o.b, "two", true) }
	theirPull := func(o *office) (*node, session.ID) { return o.a, between(o.a, "two", false) }
	aNeighbour := func(o *office) (*node, session.ID) { return o.a, between(o.a, "none", true) }
	aGuarantor := func(o *office) (*node, session.ID) { return o.b, between(o.b, "none", false) }
	for where, inject := range map[string]func(*office) victims{
		"a viewer's datagram":       in("send", "(*watcher).receive", aViewer),
		"a viewer's turn for video": in("send", "(*outlet).serve", aViewer),
		"a viewer's timer":          in("send", "(*watcher).advance", aViewer),
		"a publisher's datagram":    in("send", "(*source).receive", aPublisher),
		"a publisher's timer":       in("send", "(*source).advance", aPublisher),
		"our pull's timer":          in("send", "(*upstream).advance", ourPull),
		"our pull's demand":         in("send", "(*upstream).ask", ourPull),
		"their pull's video":        in("send", "(*camera).forward", theirPull),
		"their pull's review":       in("send", "(*downstream).review", theirPull),
		"a neighbour's timer":       in("send", "(*neighbour).advance", aNeighbour),
		"a guarantor's datagram":    in("send", "(*guarantor).receive", aGuarantor),
		"a viewer's close": func(o *office) victims {
			o.breakIn(o.a, "hold", 0, "(*watcher).ended")
			o.after(0, func() { o.a.hangUp(o.victim.id) })
			return victims{o.victim.id}
		},
		"a group's own work": func(o *office) victims {
			o.breakIn(o.a, "publish "+share.Subject, 0, "(*Group).Advance")
			return nil
		},
		"a group's work on a member": func(o *office) victims {
			layer := reflect.ValueOf(o.a.Member(o.victim.id)).Elem().FieldByName("layer")
			var spoil func() // its feed mends it with each decision
			spoil = func() {
				if *(*media.Layer)(layer.Addr().UnsafePointer()) = 99; o.panics == nil {
					o.after(milli, spoil)
				}
			}
			spoil()
			return victims{o.victim.id}
		},
		"correlation": func(o *office) victims {
			victim := o.a.Member(o.victim.id)
			*relay.FindQueues = func(now units.Instant, byCamera [][]*share.Member) {
				if slices.Contains(slices.Concat(byCamera...), victim) {
					panic(injected)
				}
				share.Correlate(now, byCamera)
			}
			return victims{o.victim.id}
		},
	} {
		t.Run(where, func(t *testing.T) {
			defer func() { *relay.FindQueues = share.Correlate }()
			defer failOnPanic(t)
			o := newOffice(true)
			doomed := inject(o)
			o.run(8 * time.Second)
			if len(o.panics) == 0 || len(o.panics) > 2 {
				t.Fatalf("%d panics were reported", len(o.panics))
			}
			if stack := string(o.panics[0].Stack); strings.Contains(where, "group") && !strings.Contains(stack, "(*Group).Advance") {
				t.Errorf("it was elsewhere:\n%s", stack)
			}
			for _, id := range doomed {
				if o.a.ends[id] != nil || o.b.ends[id] != nil {
					t.Error("the session is still open")
				}
			}
			if !slices.Contains(doomed, o.victim.id) && o.a.ends[o.victim.id] == nil {
				t.Error("a viewer was closed for another's panic")
			}
			o.checkBystanders(t)
			if !o.a.subscribed[share.Subject+"at.10-0-0-0"] {
				t.Error("the viewers have no group")
			}
		})
	}
}

func TestWithoutAGuardAPanicGoesOn(t *testing.T) {
	o := newOffice(false)
	o.breakIn(o.a, "send", o.victim.id, "(*watcher).advance")
	defer func() {
		if value := recover(); value != injected {
			t.Errorf("got %v", value)
		}
	}()
	o.run(time.Second)
}

func TestACameraWhoseOwnCodePanicsIsMadeAnew(t *testing.T) {
	o := newOffice(true)
	o.breakIn(o.b, "dial", 0, "(*camera).search")
	o.startCamera(o.a, "three", false)
	first := o.startViewer(o.b, "three", false)
	o.run(2 * time.Second)
	second := o.startViewer(o.b, "three", false)
	o.run(2 * time.Second)
	if len(o.panics) != 1 || o.b.ends[first.id] != nil || o.now.Sub(second.frameAt) > 150*milli || o.bystanders[1].longestGap > 150*milli {
		t.Errorf("%d panics; the next viewer's last frame was %v ago; another camera's viewer had a gap of %v",
			len(o.panics), o.now.Sub(second.frameAt), o.bystanders[1].longestGap)
	}
}

// The world audits each relay once a second.
func TestPanicsAtRandomLeaveTheBooksSound(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			defer failOnPanic(t)
			w := newHostileWorld(seed, "viewers", func(p contain.Panic) {
				if p.Value != injected {
					t.Errorf("one panic led to another: %v\n%s", p.Value, p.Stack)
				}
			})
			random := rand.New(rand.NewPCG(seed, 3))
			w.sabotage = func(n *node, call string, id session.ID) {
				odds := 3000
				switch e := n.ends[id]; {
				case call == "close", call == "dial" && !within("advanceReach"), strings.HasPrefix(call, "publish "+share.Subject):
					odds = 10
				case call == "hold" && within("(*watcher).") && !within("Admit"):
					odds = 5
				case id == 0: // the relay's own work, in which a panic does end it
					return
				case e != nil && e.Role == session.Publish: // which does not dial again
					odds = 30_000
				}
				if random.IntN(odds) == 0 {
					panic(injected)
				}
			}
			w.run(20 * time.Second)

			w.calm, w.sabotage = true, nil // so nobody dials again
			for range 45 {
				for _, n := range w.nodes {
					for _, id := range slices.Sorted(maps.Keys(n.ends)) {
						if e := n.ends[id]; e != nil && e.Role != session.Pull {
							n.hangUp(id)
						}
					}
				}
				w.run(time.Second)
			}
			for _, n := range w.nodes {
				if n.Keeps() != 0 {
					t.Errorf("all have left, and relay %s keeps %d cameras, groups or arrivals", n.name, n.Keeps())
				}
			}
		})
	}
}
