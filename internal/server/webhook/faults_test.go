package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server/overview"
)

// portal is a receiver that follows the guide: it ignores an id that it has had, and goes by the latest.
type portal map[string]Event

func (p portal) takeFrom(l *Ledger) {
	for pending := l.Pending(); len(pending) > 0; pending = l.Pending() {
		for _, e := range pending {
			p[e.ID] = cmp.Or(p[e.ID], e)
			e.Done = e.At + 1
			l.Merge(e)
		}
	}
}

// state is that by sequence, which must also be that by timestamp, since no clock is wrong here.
func (p portal) state() Type {
	events := slices.Collect(maps.Values(p))
	bySequence := slices.MaxFunc(events, inOrder)
	if byTime := slices.MaxFunc(events, func(a, b Event) int { return timestampOf(a).Compare(timestampOf(b)) }); byTime.Type != bySequence.Type {
		panic("the latest timestamp says " + byTime.Type + ", and the highest sequence " + bySequence.Type)
	}
	return bySequence.Type
}

// judgeFor judges the same Round for 15 s. The camera is up since then, or nowhere.
func judgeFor(l *Ledger, from int, up bool, doubt string) {
	var j Judge
	for second := from; second < from+15; second++ {
		round := Round{Began: at(second), Doubt: doubt}
		if up {
			round.Sightings = []Sighting{{Camera: "drone", Relay: "a", State: Up, Since: int64(from)}}
		}
		l.Merge(j.Consider(at(second), round, l.Last())...)
		l.Merge(l.Corrections(j.Time(at(second)))...)
	}
}

func TestAnEventThatTwoSidesDatedDifferentlyDoesNotHideTheNext(t *testing.T) {
	near, far, p := NewLedger(1), NewLedger(2), portal{}
	judgeFor(near, 0, true, "")
	far.Merge(near.Changes(Cursor{}).Events...)
	judgeFor(far, 20, false, "a cut")
	judgeFor(far, 40, true, "a cut")
	judgeFor(near, 40, false, "a cut")
	p.takeFrom(near)
	near.Merge(far.Changes(Cursor{}).Events...)
	judgeFor(near, 60, true, "")
	if p.takeFrom(near); p.state() != Up || len(p) != 4 {
		t.Errorf("the receiver has %s, after %d events", p.state(), len(p))
	}
}

func TestAfterARestoreTheReceiverHasTheTrueState(t *testing.T) {
	for history := range 16 { // a bit for each spell: at the backup, two after it, and after the restore
		l, restored, p, directory := NewLedger(1), NewLedger(2), portal{}, t.TempDir()
		up := func(spell int) bool { return history>>spell&1 == 1 }
		judgeFor(l, -20, true, "")
		for spell := range 3 {
			judgeFor(l, 20*spell, up(spell), "")
			if p.takeFrom(l); spell == 0 && cmp.Or(NewFile(directory, l).Save(), NewFile(directory, restored).Load()) != nil {
				t.Fatal("there is no backup")
			}
		}
		judgeFor(restored, 60, up(3), "")
		if p.takeFrom(restored); p.state() == Up != up(3) {
			t.Errorf("after the spells %04b, the receiver has %s", history, p.state())
		}
	}
}

func TestARestartOfOneRelaySendsNothing(t *testing.T) {
	stayed, restarted, directory := NewLedger(1), NewLedger(2), t.TempDir()
	judgeFor(stayed, 0, true, "")
	portal{}.takeFrom(stayed)
	if err := cmp.Or(NewFile(directory, stayed).Save(), NewFile(directory, restarted).Load()); err != nil {
		t.Fatal(err)
	}
	restarted.Merge(stayed.Changes(Cursor{}).Events...)
	if judgeFor(restarted, 20, true, ""); len(restarted.Pending()) > 0 {
		t.Errorf("it sends %v", restarted.Pending())
	}
}

func TestARelayThatReturnsWithAnOldListRevivesNoEvent(t *testing.T) {
	for _, away := range []time.Duration{time.Minute, 2 * time.Hour, 72 * time.Hour} {
		stayed, returned, directory := NewLedger(1), NewLedger(2), t.TempDir()
		judgeFor(stayed, 0, true, "")
		if err := cmp.Or(NewFile(directory, stayed).Save(), NewFile(directory, returned).Load()); err != nil {
			t.Fatal(err)
		}
		judgeFor(stayed, 20, false, "")
		portal{}.takeFrom(stayed)
		for passed := time.Duration(0); passed < away; passed += time.Minute {
			stayed.Prune(at(40).Add(passed))
		}
		returned.Merge(stayed.Changes(Cursor{}).Events...)
		if returned.Prune(at(40).Add(away)); len(returned.Pending()) > 0 {
			t.Errorf("after %v it sends %v again", away, returned.Pending())
		}
	}
}

func TestAWrongReadingOfTheClockGivesUpNoEvent(t *testing.T) {
	l := NewLedger(1)
	judgeFor(l, 0, true, "")
	if n := l.Prune(at(0).AddDate(1, 0, 0)) + l.Prune(at(20)); n > 0 || len(l.Pending()) != 1 {
		t.Errorf("it gave up %d, and has %v", n, l.Pending())
	}
}

func timestampOf(e Event) time.Time {
	return testkit.Must(time.Parse(time.RFC3339, e.body().Timestamp))
}

// With one or two relays, nobody outvotes the clock.
func TestATimestampIsTrueAfterALoneRelaysClockWasAhead(t *testing.T) {
	const day = 24 * 3600
	l := NewLedger(1)
	judgeFor(l, day, true, "")
	up := l.Last()["drone"]
	judgeFor(l, 60, false, "")
	down := l.Last()["drone"]
	if later := down.body().Sequence - up.body().Sequence; down.Type != Down || later <= 0 || later > 1000 {
		t.Fatalf("after %+v the last is %+v", up.body(), down.body())
	}
	if timestampOf(down).Before(at(60)) || timestampOf(down).After(at(75)) || timestampOf(up).UnixMilli() != up.At {
		t.Errorf("after %+v it is sent as %+v", up.body(), down.body())
	}
}

// A receiver that knows no sequence goes by the latest timestamp. While clocks are about right, both give one order.
func TestATimestampFollowsTheLastUnlessAClockWasWrong(t *testing.T) {
	up := Event{}.then(at(4), Up, 0, Data{Camera: "drone"})
	if late := up.then(at(0), Late, 0, up.Data); !timestampOf(late).After(timestampOf(up)) || timestampOf(late).UnixMilli() != late.body().Sequence {
		t.Errorf("after %+v it is sent as %+v", up.body(), late.body())
	}
}

// Two sides of a cut judged one event at different times, and one side has judged another between those.
func TestACorrectionHasTheLatestTimestampUnlessThatIsStillToCome(t *testing.T) {
	const day = 24 * 3600
	for other, want := range map[int]time.Time{42: at(42).Add(time.Millisecond), day: at(60)} {
		l, data := NewLedger(1), Data{Camera: "drone"}
		unknown := Event{}.then(at(24), Unknown, 0, data)
		l.Merge(unknown, unknown.then(at(34), Up, 0, data), Event{}.then(at(other), Unknown, 0, data))
		again := l.Corrections(at(60))
		if len(again) != 1 || again[0].Type != Up || !timestampOf(again[0]).Equal(want) || again[0].body().Sequence <= at(other).UnixMilli() {
			t.Errorf("after one of %v, the corrections are %+v", at(other), again)
		}
	}
}

func TestAJudgeWhoseClockIsBehindStatesTheTimeOfMostRelays(t *testing.T) {
	const day = 24 * 3600
	up := Event{}.then(at(0), Up, 0, Data{Camera: "drone"})
	for others, want := range map[int]int{1: 60 - day, 2: 60} {
		round := Round{Began: at(60 - day), Sightings: []Sighting{{Camera: "drone", Relay: "a", State: Late}}}
		round.Clocks = slices.Repeat([]Reading{{at(60).UnixMilli(), round.Began}}, others)
		late := new(Judge).Consider(round.Began, round, map[string]Event{"drone": up})[0]
		if !timestampOf(late).Equal(at(want)) || late.body().Sequence <= up.body().Sequence {
			t.Errorf("beside %d whose clocks are right, it sends %+v", others, late.body())
		}
	}
}

func TestAnEventIsDatedByTheClocksOfMostRelays(t *testing.T) {
	const day = 24 * 3600
	for rule, tc := range map[string]struct {
		own    int
		others []int
		want   int
	}{
		"two outvote one that is ahead":           {day, []int{0, 0}, 0},
		"so do three of five":                     {day, []int{0, day, 0, 0}, 0},
		"one that is behind does not set the day": {day, []int{-day, 0}, 0},
		"nor does it outvote one that is right":   {0, []int{-day}, 0},
		"nor do half":                             {0, []int{-day, -day, 0}, 0},
		"none is taken ahead":                     {0, []int{day, day}, 0},
		"a slow answer is no wrong clock":         {2, []int{0, 0}, 2},
	} {
		round := Round{Began: at(tc.own - 1), Sightings: []Sighting{{Camera: "drone", Relay: "a", State: Up}}}
		for _, clock := range tc.others {
			round.Clocks = append(round.Clocks, Reading{at(clock - 1).UnixMilli(), round.Began})
		}
		if events := new(Judge).Consider(at(tc.own), round, nil); len(events) != 1 || events[0].At != at(tc.want).UnixMilli() {
			t.Errorf("%s: %+v", rule, events)
		}
	}
}

func TestADamagedFileCostsOnlyTheDamagedEvent(t *testing.T) {
	l, again, directory := NewLedger(1), NewLedger(2), t.TempDir()
	for _, camera := range []string{"crane", "drone", "mast"} {
		l.Merge(Event{}.then(at(0), Down, 0, Data{Camera: camera}))
	}
	path := filepath.Join(directory, fileName)
	if err := NewFile(directory, l).Save(); err != nil || os.WriteFile(path, bytes.Replace(testkit.Must(os.ReadFile(path)), []byte("drone"), []byte("dsone"), 1), 0o600) != nil {
		t.Fatal("there is no damaged file")
	}
	err := NewFile(directory, again).Load()
	if cameras := slices.Sorted(maps.Keys(again.Last())); err == nil || !slices.Equal(cameras, []string{"crane", "mast"}) {
		t.Errorf("it has events of %v, and the error is %v", cameras, err)
	}
}

func TestASightingDoesNotOutlastAPauseNorItsEdge(t *testing.T) {
	var ss Sightings
	drone := []overview.Camera{{Name: "drone", Relay: "a"}}
	for second := range 5 {
		ss = ss.Next(at(second), drone, map[string]string{"drone": "vessel"})
	}
	for _, onWaking := range [][]overview.Camera{nil, drone} { // its last packets may have waited in a socket
		if s := ss.Next(at(30), onWaking, nil)["drone"]; s.State != "" {
			t.Errorf("after a pause it is %s", s.State)
		}
	}
	if s := ss.Next(at(5), drone, map[string]string{"drone": ""})["drone"]; s.Edge != "" {
		t.Errorf("it publishes directly, and is of the edge %q", s.Edge)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// sending runs a Sender until the test ends.
func sending(t *testing.T, url string, l *Ledger, adjust func(*http.Client)) {
	s := testkit.Must(NewSender(url, "whsec_"+strings.Repeat("abcd", 8)))
	adjust(&s.client)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { s.Run(t.Context(), l, func(Waiting) bool { return true }, func(error) {}) })
}

func TestCamerasWhoseEventsHangHoldUpNoOther(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector can crash if two threads run a bubble's timers at once (go.dev/issue/78156)
	synctest.Test(t, func(t *testing.T) {
		l := NewLedger(1)
		for i := range 100 {
			l.Merge(Event{ID: fmt.Sprint(i), Data: Data{Camera: fmt.Sprint(i)}})
		}
		sending(t, "http://127.0.0.1", l, func(c *http.Client) {
			c.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
				if strings.HasPrefix(r.Header.Get("webhook-id"), "good") {
					return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
				}
				<-r.Context().Done()
				return nil, r.Context().Err()
			})
		})
		for i := range int64(30) {
			l.Merge(Event{ID: fmt.Sprint("good", i), At: i + 1, Data: Data{Camera: "good"}})
			if time.Sleep(5 * time.Second); l.Last()["good"].Done == 0 {
				t.Fatalf("event %d has waited for 5 s", i)
			}
		}
	})
}

// muted is a connection that can be made to lose all that is written to it.
type muted struct {
	net.Conn
	silent *atomic.Bool
}

func (c muted) Write(p []byte) (int, error) {
	if c.silent.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAnHTTP2ConnectionThatFallsSilentIsGivenUp(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a ping")
	}
	t.Parallel()
	receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	receiver.EnableHTTP2 = true
	receiver.StartTLS()
	t.Cleanup(receiver.Close)
	var latest atomic.Pointer[atomic.Bool]
	l := NewLedger(1)
	sending(t, receiver.URL, l, func(c *http.Client) {
		transport := c.Transport.(*http.Transport)
		transport.ForceAttemptHTTP2 = true // as it does until it is given the next two
		transport.TLSClientConfig = &tls.Config{RootCAs: receiver.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			latest.Store(new(atomic.Bool))
			return muted{conn, latest.Load()}, err
		}
	})
	for i := range int64(2) {
		l.Merge(Event{ID: fmt.Sprint(i), At: i})
		testkit.Poll{Every: 20 * time.Millisecond, Patience: time.Minute}.Until(t, "it is delivered", func() bool { return len(l.Pending()) == 0 })
		latest.Load().Store(true)
	}
}
