package mesh

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func pair(w *world) (a, b *node) {
	a, b = w.start("a", "b"), w.start("b", "a")
	w.run(5 * time.Second)
	return a, b
}

func (n *node) mustHave(t *testing.T, want ...string) {
	t.Helper()
	if !slices.Equal(n.heard, want) {
		t.Errorf("%s heard %d messages, %.40q, and not %d, %.40q", n.name, len(n.heard), n.heard, len(want), want)
	}
	n.heard = nil
}

func TestMessagesOfAnySizeComeOnceAndInOrderOverABadPath(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed)
		w.delay, w.jitter, w.loss = []time.Duration{ms, 20 * ms, 100 * ms}[seed%3], 10*ms, 0.05
		a, b := pair(w)
		var said []string
		for i := range 100 {
			said = append(said, fmt.Sprint(i, strings.Repeat("x", w.random.IntN(1<<(i%16)))))
			a.say("all", said[i])
			w.run(100 * ms)
		}
		w.run(10 * time.Second)
		b.mustHave(t, said...)
		a.mustHave(t)
	}
}

func TestAMessageThatCouldNotBeEncodedEndsNoRelay(t *testing.T) {
	w := newWorld(1)
	a, b := pair(w)
	a.Publish("all", nil)
	a.say("all", "next")
	w.run(time.Second)
	b.mustHave(t, "next")
}

func TestTheFirstCopyOfAMessageIsTakenWhicheverWayItComes(t *testing.T) {
	for _, brokerDelay := range []time.Duration{ms, 5 * ms, time.Minute} {
		w := newWorld(1)
		a, b := pair(w)
		w.brokerDelay = brokerDelay
		a.say("all", "same")
		a.say("all", "same")
		w.run(min(brokerDelay, w.delay))
		b.mustHave(t, "same", "same")
		w.run(2 * time.Minute)
		b.mustHave(t)
	}
}

func TestWhatWaitedInTheBrokerDoesNotUndoLaterNews(t *testing.T) {
	w := newWorld(1)
	a, b := pair(w)
	w.brokerDelay, a.mute = 20*time.Second, true
	a.say("all", "old")
	w.run(patience)
	a.mute = false
	w.run(5 * time.Second)
	a.say("all", "new")
	w.run(time.Minute)
	b.mustHave(t, "new")
}

func TestOnlySubscribersAreSentASubject(t *testing.T) {
	w := newWorld(1)
	a, b := pair(w)
	long := strings.Repeat("x", 10_000)
	for _, subscribed := range []bool{false, true, false} {
		if b.Unsubscribe("group"); subscribed {
			b.Subscribe("group")
		}
		w.run(time.Second)
		before := a.Stats().Bytes
		a.say("group", long)
		w.run(time.Second)
		if sent := a.Stats().Bytes-before > int64(len(long)); sent != subscribed {
			t.Errorf("subscribed: %v, and sent: %v", subscribed, sent)
		}
	}
	b.mustHave(t, long)
}

func TestTwoThatSubscribeAndPublishAtOnceHearEachOther(t *testing.T) {
	w := newWorld(1)
	a, b := pair(w)
	for _, n := range w.nodes {
		n.Subscribe("group")
		n.say("group", string(n.name))
	}
	w.run(3 * w.delay)
	a.mustHave(t, "b")
	b.mustHave(t, "a")
}

func TestWhatSeveralForwardIsTakenOnce(t *testing.T) {
	w := newWorld(1)
	far, a, b, c := w.start("far"), w.start("a", "c"), w.start("b", "c"), w.start("c")
	w.run(time.Second)
	far.say("all", "news")
	a.Forward("all", far.stamped)
	b.Forward("all", far.stamped)
	w.run(time.Second)
	c.mustHave(t, "news")
}

func TestEachPairSettlesOnOneSession(t *testing.T) {
	for rule, story := range map[string]func(w *world){
		"both dial at once":     func(w *world) { pair(w) },
		"only the lower knows":  func(w *world) { w.start("a", "b"); w.start("b") },
		"only the higher knows": func(w *world) { w.start("a"); w.start("b", "a") },
		"one cannot be dialled": func(w *world) { w.start("a", "b"); w.start("b", "a").shut = true },
		"the lower restarts":    func(w *world) { pair(w); w.start("a", "b") },
		"the higher restarts":   func(w *world) { pair(w); w.start("b", "a") },
		"and knows nobody":      func(w *world) { pair(w); w.start("a") },
		"a cut of one way heals": func(w *world) {
			a, _ := pair(w)
			a.mute = true
			w.run(time.Hour)
			a.mute = false
		},
		"each has two addresses": func(w *world) {
			w.aliases = map[session.Address]session.Address{"x": "a", "0": "b"}
			w.start("a", "b", "x", "0")
			w.start("b", "a", "x", "0")
		},
	} {
		t.Run(rule, func(t *testing.T) {
			for seed := range uint64(20) {
				w := newWorld(seed)
				w.jitter = 10 * ms
				story(w)
				w.run(seldomestDial + 2*keepAlive)
				a, b := w.find("a"), w.find("b")
				dials := a.dials + b.dials
				a.say("all", "from a")
				b.say("all", "from b")
				w.run(time.Minute)
				a.mustHave(t, "from b")
				b.mustHave(t, "from a")
				if len(a.sessions) != 1 || len(b.sessions) != 1 || a.Stats().Peers != 1 || a.dials+b.dials != dials {
					t.Fatalf("seed %d: %d and %d sessions, and %d more dials", seed, len(a.sessions), len(b.sessions), a.dials+b.dials-dials)
				}
			}
		})
	}
}

func TestARelayThatRestartsIsHeardWithoutAGap(t *testing.T) {
	for _, names := range [][2]session.Address{{"a", "b"}, {"b", "a"}} {
		w := newWorld(1)
		pair(w)
		again, other := w.start(names[0], names[1]), w.find(names[1])
		other.joined = nil
		w.run(6 * w.delay)
		for range 100 {
			again.say("all", "up")
			w.run(100 * ms)
			other.mustHave(t, "up")
		}
		if !slices.Equal(other.joined, names[:1]) {
			t.Errorf("%s was told that %v had joined", other.name, other.joined)
		}
	}
}

func TestAPeerThatStaysAwayIsSeldomDialledUntilTheNetworkMends(t *testing.T) {
	w := newWorld(1)
	a := w.start("a", "b")
	w.run(time.Hour)
	if most := int(time.Hour/seldomestDial) + 40; a.dials > most {
		t.Errorf("%d dials in an hour, where %d would do", a.dials, most)
	}
	w.start("b")
	a.Retry(w.now)
	if w.run(6 * w.delay); a.Stats().Peers != 1 {
		t.Error("it was not dialled at once")
	}
}

func TestAPeerThatFallsBehindStartsAfresh(t *testing.T) {
	w := newWorld(1)
	a, b := pair(w)
	for range 100 {
		if a.say("all", strings.Repeat("x", mostQueued/10)); len(a.links[0].stream.unsent) > mostQueued {
			t.Fatal("the queue is over its bound")
		}
	}
	w.run(time.Second)
	a.say("all", "new")
	w.run(w.delay)
	b.mustHave(t, "new")
}

func FuzzNoStreamHarmsAnotherSession(f *testing.F) {
	f.Add(appendMessage(appendInterest(nil, subscribes, "all"), "all", stamp{1, 1}.put([]byte("{}"))))
	f.Add([]byte{byte(greets), 1, 'a'})
	f.Add([]byte{byte(subscribes), 1, 0})
	f.Add([]byte{byte(publishes), 0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		w := newWorld(1)
		a, b := pair(w)
		const other = 1000
		a.Opened(w.now, other)
		a.Receive(w.now, other, control.Segment{Data: data[:min(len(data), segmentSize)]}.Append(nil))
		a.Receive(w.now, other, data)
		a.heard = nil
		b.say("all", "still here")
		w.run(2 * patience)
		if a.mustHave(t, "still here"); len(a.links) != 1 {
			t.Errorf("%d sessions are left", len(a.links))
		}
	})
}
