package server_test

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/webhook"
	"github.com/steadycast/steadycast/lab/footage"
)

func (f *firm) whenReady(r relay) relay {
	f.Helper()
	eventually(f.T, r.url+" is ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
	return r
}

// beside returns the settings of a relay that joins some others.
func beside(c server.Config, others ...relay) server.Config {
	c.BusListen, c.BusRoutes, c.Peers = cmp.Or(c.BusListen, "127.0.0.1:0"), nil, nil
	for _, r := range others {
		c.BusRoutes, c.Peers = append(c.BusRoutes, r.Addrs().Bus), append(c.Peers, r.url)
	}
	return c
}

// leaveBehind has a viewing recorded and a camera.down refused. It returns a check that a relay still has both.
func (f *firm) leaveBehind(h *receiver, r relay) (check func(relay)) {
	began, camera := time.Now(), f.publish(r, "drone", footage.Pipeline())
	v := f.watch(r, "drone", client.WatchConfig{})
	h.await(f.T, "drone", webhook.Up)
	eventually(f.T, "the viewing is on record", func() bool { return len(f.past(r, began).Viewings) > 0 })
	v.Close()
	h.locked(func() bool { h.failing = true; return true })
	camera.Close()
	eventually(f.T, "camera.down is refused", func() bool {
		return h.locked(func() bool { return len(h.refused) > 0 && !slices.Contains(h.taken, h.refused[len(h.refused)-1]) })
	})
	return func(r relay) {
		f.Helper()
		var waiting string
		h.locked(func() bool { h.failing, waiting = false, h.refused[len(h.refused)-1]; return true })
		eventually(f.T, "the viewing is still on record", func() bool { return len(f.past(r, began).Viewings) > 0 })
		eventually(f.T, "the event that was waiting comes", func() bool { return h.locked(func() bool { return slices.Contains(h.taken, waiting) }) })
	}
}

func TestEventsAndHistoryOutliveTheReplacementOfEveryRelay(t *testing.T) {
	f := newFirm(t)
	h := f.receiver()
	for range 3 {
		f.start(beside(h.Config, f.relays...))
	}
	check := f.leaveBehind(h, f.relays[0])
	for i := range 3 {
		f.whenReady(f.start(beside(h.Config, f.relays[i:]...)))
		waysToStop["drained"](f.relays[i])
	}
	check(f.relays[5])
}

// settledAddress returns one for a relay that is to start there twice. No other test uses its host, so nothing takes its port meanwhile.
func settledAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", net.IPv4(127, 0, 48, byte(settledHosts.Add(1))).String()+":0")
	if err != nil {
		t.Skip("this system has one loopback address")
	}
	defer listener.Close()
	return listener.Addr().String()
}

var settledHosts atomic.Int32

func stateHome(dir string) func() (string, error) { return func() (string, error) { return dir, nil } }

func TestWithNoStateDirEventsAndHistoryOutliveARestart(t *testing.T) {
	for _, next := range []string{"the same", "with a state directory", "with that folder as one"} {
		t.Run(next, func(t *testing.T) {
			f, home := newFirm(t), t.TempDir()
			h := f.receiver()
			c := h.Config
			c.Listen, c.StateHome = settledAddress(t), stateHome(home)
			check := f.leaveBehind(h, f.start(c))
			waysToStop["drained"](f.relays[0])
			folder := testkit.Must(filepath.Glob(filepath.Join(home, "*/*/*")))[0]
			if next != "the same" {
				c.StateDir = map[bool]string{true: t.TempDir(), false: folder}[next == "with a state directory"]
				f.whenReady(f.start(c)).Close()
				if _, err := os.Stat(filepath.Join(folder, "history")); (err == nil) != (c.StateDir == folder) {
					t.Errorf("of the earlier history: %v", err)
				}
			}
			check(f.start(c))
		})
	}
}

// blinkers is a relay's HTTP, which can be made to lose its requests to some relays.
type blinkers struct{ hidden atomic.Pointer[[]relay] }

func (b *blinkers) hide(relays ...relay) { b.hidden.Store(&relays) }

func (b *blinkers) RoundTrip(request *http.Request) (*http.Response, error) {
	if hidden := b.hidden.Load(); hidden != nil && slices.ContainsFunc(*hidden, func(r relay) bool { return r.Addrs().HTTP == request.URL.Host }) {
		return nil, errors.New("no answer")
	}
	return http.DefaultTransport.RoundTrip(request)
}

// blinkered starts three relays, and returns them by address.
func (f *firm) blinkered(c server.Config) ([]relay, map[relay]*blinkers) {
	views := map[relay]*blinkers{}
	for range 3 {
		view := new(blinkers)
		c.Lab.HTTP = view
		views[f.start(beside(c, f.relays...))] = view
	}
	f.awaitCluster()
	return slices.SortedFunc(slices.Values(f.relays), func(a, b relay) int { return cmp.Compare(a.url, b.url) }), views
}

func TestAFirstRelayThatCannotAskTheOthersStopsNoEvent(t *testing.T) {
	for name, from := range map[string]int{"any of them": 1, "the last": 2} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			h := f.receiver()
			relays, views := f.blinkered(h.Config)
			views[relays[0]].hide(relays[from:]...)
			camera := f.publish(relays[2], "drone", footage.Pipeline())
			last := func(want webhook.Type) func() bool {
				return func() bool {
					return h.locked(func() bool { return len(h.events) > 0 && h.latest("drone") == want })
				}
			}
			eventually(t, "it is up", last(webhook.Up))
			camera.Close()
			eventually(t, "it is down", last(webhook.Down))
			for end := time.Now().Add(2 * time.Second); from == 2 && time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
				if said := get[struct{ Unheard []string }](relays[0].url+"/peer/sightings", f.secret.Credential("report", time.Now())); len(said.Unheard) > 0 {
					t.Fatalf("the first does not ask %v through the second", said.Unheard)
				}
			}
		})
	}
}

// latest returns a camera's state as the guide says to find it. The receiver is to be locked.
func (h *receiver) latest(camera string) webhook.Type {
	var latest webhook.Body
	for _, e := range h.events {
		if e.Data.Camera == camera && e.Sequence > latest.Sequence {
			latest = e
		}
	}
	return latest.Type
}

func TestWhoWasRetiredRemovedOrSilentOutlivesARestartOfAll(t *testing.T) {
	for _, fate := range []string{"retired", "removed", "silent"} {
		t.Run(fate, func(t *testing.T) {
			f, began, home := newFirm(t), time.Now(), stateHome(t.TempDir())
			first, second := server.Config{Listen: settledAddress(t), StateHome: home}, server.Config{Listen: settledAddress(t), StateHome: home}
			one := f.start(beside(first))
			two := f.start(beside(second, one))
			gone := f.start(beside(server.Config{Listen: settledAddress(t)}, one, two))
			f.awaitCluster()
			if fate == "retired" {
				waysToStop["drained"](gone)
			}
			gone.Close()
			eventually(t, "both have taken that in", func() bool {
				if fate == "removed" {
					call("DELETE", one.url+"/api/relay?relay="+gone.url, f.token(token.Everything), "")
				}
				saved := testkit.Must(filepath.Glob(filepath.Join(testkit.Must(home()), "*/*/*/members/*.json")))
				return len(saved) == 2 && !slices.ContainsFunc(saved, func(file string) bool {
					return !strings.Contains(string(testkit.Must(os.ReadFile(file))), gone.url+`","standing":"`+strings.Replace(fate, "silent", "member", 1))
				})
			})
			one.Close()
			two.Close()
			one = f.start(beside(first))
			f.whenReady(f.start(beside(second, one)))
			eventually(t, "it has found the other", func() bool { return f.overview(one).KnowsAll })
			if fate == "silent" {
				eventually(t, "it does not speak for the third", func() bool { return f.isUnsure(one) })
			} else {
				eventually(t, "it is sure", func() bool { return f.isSure(one) })
			}
			if answer := f.past(one, began); !strings.Contains(fmt.Sprint(answer.Gaps, answer.Caveats), gone.url) {
				t.Errorf("the history does not say that it lacks the third: %+v", answer)
			}
		})
	}
}

func TestRelaysThatCanWriteNowhereRaiseTheAlertAndDoNotClaimToKnowTheMembers(t *testing.T) {
	f := newFirm(t)
	c := server.Config{BusListen: "127.0.0.1:0", Admin: "127.0.0.1:0", StateHome: stateHome(f.keys)} // a file
	for range 2 {
		c.Listen = settledAddress(t)
		c.BusRoutes = append(c.BusRoutes, f.start(c).Addrs().Bus)
	}
	f.awaitCluster()
	if r := f.relays[0]; !f.isUnsure(r) || r.metric("state_unsaved") != 1 {
		t.Error("it is sure, or raises no alert")
	}
	c.Listen, c.StateHome = settledAddress(t), stateHome(t.TempDir())
	f.start(c)
	eventually(t, "it is sure once a relay with a disk has named the members", func() bool { return f.isSure(f.relays[0]) })
}

func TestAHistoryThatCannotBeSavedRaisesTheAlert(t *testing.T) {
	f, dir := newFirm(t), t.TempDir()
	f.write(filepath.Join(dir, "history"))
	r := f.start(server.Config{StateDir: dir, Admin: "127.0.0.1:0"})
	eventually(t, "the alert", func() bool { return r.metric("state_unsaved") == 1 })
}
