package server_test

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/history"
	"github.com/steadycast/steadycast/lab/footage"
)

// past returns the history since a time. If that has one viewing, it comes with its periods.
func (f *firm) past(r relay, since time.Time) history.Answer {
	target, operator := fmt.Sprintf("%s/api/viewings?name=TEST&from=%d", r.url, since.UnixMilli()), f.token(token.Grant{Operate: true})
	answer := get[history.Answer](target, operator)
	if len(answer.Viewings) == 1 {
		return get[history.Answer](target+"&id="+url.QueryEscape(answer.Viewings[0].ID), operator)
	}
	return answer
}

// videoFrom returns for how long an answer's only viewing was sent video by a relay.
func videoFrom(answer history.Answer, relay string) (sum time.Duration) {
	if len(answer.Viewings) != 1 {
		return 0
	}
	for _, p := range answer.Viewings[0].Periods {
		if p.Sent != nil && string(p.Relay) == relay && p.Picture != history.Stopped {
			sum += time.Duration(p.To-p.From) * time.Millisecond
		}
	}
	return sum
}

func TestAViewingIsOneRowAfterItsRelayHasDiedAndItsViewerHasLeft(t *testing.T) {
	for name, carrier := range map[string]client.Carrier{"by default": client.WatchConfig{}.Carrier, "on a WebSocket": client.WebSocket} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			relays := f.cluster()
			f.publish(relays[0], "drone", footage.Pipeline())
			began, v := time.Now(), f.watch(relays[0], "drone", client.WatchConfig{Carrier: carrier})
			v.awaitVideo()
			var home, other relay
			eventually(t, "another relay has a copy of some video", func() bool {
				frames := v.got()
				home, other = around(relays, frames[len(frames)-1].Relay)
				target := fmt.Sprintf("%s/peer/history?of=%s&to=%d", other.url, home.url, time.Now().UnixMilli())
				return slices.ContainsFunc(get[history.Found](target, f.secret.Credential("report", time.Now())).Parts, func(p history.Part) bool {
					return slices.ContainsFunc(p.Spans, func(s history.Span) bool { return s.Layer >= 0 && s.To > s.From })
				})
			})
			home.Close()
			died := time.Now()
			v.await("video from another relay", func(frame client.Frame) bool { return frame.Relay != home.url })
			eventually(t, "that is on record", func() bool { return videoFrom(f.past(other, began), v.Stats().Relay) > 0 })
			v.Close()
			eventually(t, "the viewer has left", func() bool { return f.overview(other).Total == 0 })

			answer := f.past(other, began)
			if sent := videoFrom(answer, home.url); sent == 0 || sent > died.Sub(began) || len(answer.Viewings[0].Relays) < 2 {
				t.Fatalf("the dead relay sent %v of %v: %+v", sent, died.Sub(began), answer)
			}
			if answer.Complete || !slices.ContainsFunc(answer.Gaps, func(g history.Gap) bool {
				return string(g.Relay) == home.url && g.From <= died.UnixMilli() && g.To == answer.To && strings.Contains(g.Reason, "does not answer")
			}) {
				t.Errorf("complete = %v, and it lacks %v", answer.Complete, answer.Gaps)
			}
			for i, p := range answer.Viewings[0].Periods[1:] {
				before := answer.Viewings[0].Periods[i].Sent
				lacked := slices.ContainsFunc(answer.Gaps, func(g history.Gap) bool { return string(g.Relay) == home.url && g.From < p.To && g.To > p.From })
				if p.Picture == history.Unknown && lacked && before != nil && string(before.Relay) == home.url && !strings.Contains(p.Reason, home.url+" may have died") {
					t.Errorf("the time after its relay's death has the reason %q", p.Reason)
				}
			}
			rows := testkit.Must(csv.NewReader(strings.NewReader(call("GET", other.url+"/api/viewings.csv", f.token(token.Everything), "").body)).ReadAll())
			if rows[1][0] != "tester" || rows[1][1] != "drone" || !strings.HasPrefix(rows[2][len(rows[2])-1], "Incomplete: ") {
				t.Errorf("the CSV is %q", rows)
			}

			eventually(t, "the dead relay is removed", func() bool {
				return call("DELETE", other.url+"/api/relay?relay="+home.url, f.token(token.Everything), "").StatusCode == http.StatusOK
			})
			removed := time.Now().Add(time.Millisecond)
			eventually(t, "the time since then is complete", func() bool { return f.past(other, time.Now().Add(-2*time.Second)).Complete })
			if answer := f.past(other, began); answer.Complete || videoFrom(answer, home.url) == 0 {
				t.Errorf("of the time before, it now has %+v", answer)
			}
			for _, g := range f.past(other, began).Gaps {
				if string(g.Relay) == home.url && g.To > removed.UnixMilli() {
					t.Errorf("a gap runs on for %d ms after its relay's removal", g.To-removed.UnixMilli())
				}
			}
			if answer := get[history.Answer](other.url+"/api/viewings?to=1000", f.token(token.Everything)); !strings.Contains(fmt.Sprint(answer.Caveats), home.url) {
				t.Errorf("for a time of which it has no copy, the caveats are %q", answer.Caveats)
			}
		})
	}
}

func TestTheHistoryOutlivesARestart(t *testing.T) {
	stopped := func(answer history.Answer) bool {
		return len(answer.Viewings) == 1 && slices.ContainsFunc(answer.Viewings[0].Periods, func(p history.Period) bool {
			return p.Picture == history.Stopped && p.Reason == control.NoCamera.String()
		})
	}
	record := func(f *firm, r relay) time.Time {
		began, publisher := time.Now(), f.publish(r, "drone", footage.Pipeline())
		v := f.watch(r, "drone", client.WatchConfig{})
		v.awaitVideo()
		publisher.Close()
		eventually(f.T, "the stop is on record", func() bool { return stopped(f.past(r, began)) })
		v.Close()
		return began
	}
	t.Run("of a lone relay, on its disk", func(t *testing.T) {
		f, c := newFirm(t), server.Config{StateDir: t.TempDir()}
		r := f.start(c)
		began := record(f, r)
		r.Close()
		r = f.start(c)
		eventually(t, "it is on record again", func() bool { return stopped(f.past(r, began)) })
	})
	t.Run("of each relay in turn, with no disk", func(t *testing.T) {
		f, c := newFirm(t), server.Config{BusListen: "127.0.0.1:0"}
		first := f.start(c)
		began := record(f, first)
		holds := func(r relay) func() bool {
			return func() bool {
				found := get[history.Found](fmt.Sprintf("%s/peer/history?of=%s&to=%d", r.url, first.url, time.Now().UnixMilli()), f.secret.Credential("report", time.Now()))
				return len(found.Parts) > 0
			}
		}
		c.BusRoutes = []string{first.Addrs().Bus}
		second := f.start(c)
		eventually(t, "the second has a copy", holds(second))
		first.Close()
		c.Listen, c.BusRoutes = first.Addrs().HTTP, []string{second.Addrs().Bus}
		first = f.start(c)
		eventually(t, "the first has it back", holds(first))
		second.Close()
		if answer := f.past(first, began); !stopped(answer) {
			t.Errorf("it has %+v", answer)
		}
	})
}

func TestALongWaitForAKeyframeIsNotPutDownToStarting(t *testing.T) {
	f := newFirm(t)
	r, camera, began := f.lone(), footage.Pipeline().Camera(0), time.Now()
	var deaf atomic.Bool
	publisher := testkit.Must(client.Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Layers: 1}))
	t.Cleanup(publisher.Close)
	key, delta := camera.Next()[0], camera.Next()[0]
	repeat(t, footage.FrameInterval, func(now time.Time) {
		frame := delta
		if !deaf.Load() && now.UnixMilli()%500 < 50 {
			frame = key
		}
		publisher.Write(client.Frame{Keyframe: frame.Keyframe, Captured: now, Data: frame.Data})
	})
	f.awaitListed(r, "drone")
	deaf.Store(true)
	time.Sleep(time.Second) // by when the last keyframe is too old to be sent
	f.watch(r, "drone", client.WatchConfig{})
	var viewings []history.Viewing
	eventually(t, "a long stop is on record", func() bool {
		viewings = f.past(r, began).Viewings
		return len(viewings) == 1 && viewings[0].Ms[history.Stopped] >= 8000
	})
	if reason := viewings[0].Reason; reason != control.Undelivered.String() {
		t.Errorf("its main reason is %q", reason)
	}
}

func TestTheHistoryIsForOperatorsAndRefusesBadTimes(t *testing.T) {
	f := newFirm(t)
	r, operator := f.lone(), f.token(token.Grant{Operate: true})
	for _, path := range []string{"/api/viewings", "/api/viewings.csv"} {
		for _, tc := range []struct {
			query, bearer string
			want          int
		}{
			{"", "", http.StatusUnauthorized},
			{"", f.token(watching("*")), http.StatusForbidden},
			{"from=2020-01-08T10:40:00+01:00", operator, http.StatusOK},
			{"from=10:40", operator, http.StatusBadRequest},
			{"from=2000&to=1000", operator, http.StatusBadRequest},
			{"from=9999-01-01T00:00:00Z", operator, http.StatusBadRequest},
		} {
			if got := call("GET", r.url+path+"?"+tc.query, tc.bearer, ""); got.StatusCode != tc.want {
				t.Errorf("%s?%s: %d %s, want %d", path, tc.query, got.StatusCode, got.body, tc.want)
			}
		}
	}
	for _, path := range []string{"/peer/history", "/peer/history/held", "/peer/history/changes", "/peer/sightings"} {
		if got := call("GET", r.url+path, operator, ""); got.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s: %d", path, got.StatusCode)
		}
	}
}
