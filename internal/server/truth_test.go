package server_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/history"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/server/webhook"
	"github.com/steadycast/steadycast/lab/footage"
)

// truth is what really happened to some cameras, by what their viewers were given, and what relays claimed meanwhile.
type truth struct {
	*firm
	cameras []string

	mu      sync.Mutex
	flights []*flight
	claims  []claim
}

// flight is a time for which a camera was on, and one viewer watched it.
type flight struct {
	camera       string
	began, ended time.Time      // the latter is zero until then
	frames       []client.Frame // with Reached set to when each came
	end          func()
}

// claim is something that a relay said, which is judged once what followed is known too.
type claim struct {
	kind, words string
	isFalse     func() bool
}

// toggle switches a camera on or off.
func (tr *truth) toggle(camera string, at *machine) {
	if fl := tr.flying(camera); fl != nil {
		tr.Logf("%s: %s is switched off", clock(time.Now()), camera)
		fl.end()
		fl.ended = time.Now()
		return
	}
	tr.Logf("%s: %s is switched on", clock(time.Now()), camera)
	fl := &flight{camera: camera, began: time.Now()}
	publisher := tr.publish(relay{url: at.url}, camera, footage.Pipeline())
	viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: at.Peers, Camera: camera, Token: tr.token(watching(camera)), OnFrame: func(frame client.Frame) {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		fl.frames = append(fl.frames, client.Frame{Relay: frame.Relay, Reached: time.Now()})
	}}))
	tr.Cleanup(viewer.Close)
	fl.end, tr.flights = func() { viewer.Close(); publisher.Close() }, append(tr.flights, fl)
}

func clock(at time.Time) string { return at.Format("15:04:05.000") }

func (tr *truth) flying(camera string) *flight {
	for _, fl := range tr.flights {
		if fl.camera == camera && fl.ended.IsZero() {
			return fl
		}
	}
	return nil
}

// wasOn reports whether a camera was on at any moment between two.
func (tr *truth) wasOn(camera string, from, to time.Time) bool {
	return slices.ContainsFunc(tr.flights, func(fl *flight) bool {
		return fl.camera == camera && fl.began.Before(to) && (fl.ended.IsZero() || fl.ended.After(from))
	})
}

// watched reports whether a camera's viewer had a picture from one time to another, with no longer break.
// With none of a second, it was also on one relay throughout.
func (tr *truth) watched(camera string, from, to time.Time, longestBreak time.Duration) bool {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return slices.ContainsFunc(tr.flights, func(fl *flight) bool {
		if fl.camera != camera || len(fl.frames) == 0 || fl.frames[0].Reached.After(from) || fl.frames[len(fl.frames)-1].Reached.Before(to) {
			return false
		}
		for i, next := range fl.frames[1:] {
			last := fl.frames[i]
			broken := next.Reached.Sub(last.Reached) > longestBreak || longestBreak < time.Second && next.Relay != last.Relay
			if broken && next.Reached.After(from) && last.Reached.Before(to) {
				return false
			}
		}
		return true
	})
}

// The breaks of a picture that is steady, and of one that fails over.
const steady, failover = 500 * time.Millisecond, 3 * time.Second

// What a relay says is from samples, and a camera that has died is listed for some time more.
const sampled, lingers = 3 * time.Second, 12 * time.Second

func (tr *truth) note(kind string, isFalse func() bool, format string, args ...any) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.claims = append(tr.claims, claim{kind, fmt.Sprintf(format, args...), isFalse})
}

// question puts each kind of question to a relay, and notes what its answers claim.
func (tr *truth) question(m *machine, since time.Time) {
	bearer := testkit.Must(tr.signer.Sign("operator", token.Everything, time.Now().Add(time.Hour)))
	tr.askForCameras(m, bearer)
	tr.askForViewers(m, bearer)
	tr.askForViewings(m, bearer, since)
	for _, camera := range tr.cameras {
		if asked := time.Now(); m.ask("POST", "/whep/"+camera+"?insist=1", bearer, offer("player"), nil) == http.StatusNotFound {
			answered := time.Now()
			tr.note("404", func() bool { return tr.watched(camera, asked.Add(-time.Second), answered, failover) }, "%s: %s denied %s", clock(asked), m.url, camera)
		}
	}
}

func (tr *truth) askForCameras(m *machine, bearer string) {
	var list struct {
		Cameras  []struct{ Name string }
		Complete bool
		AgeMs    int64 `json:"age_ms"`
	}
	asked := time.Now()
	if m.ask("GET", "/api/cameras", bearer, "", &list) != http.StatusOK || !list.Complete {
		return
	}
	oldest, answered := asked.Add(-time.Duration(list.AgeMs)*time.Millisecond), time.Now()
	for _, camera := range tr.cameras {
		tr.note("list", func() bool {
			if slices.Contains(list.Cameras, struct{ Name string }{camera}) {
				return !tr.wasOn(camera, oldest.Add(-lingers), answered)
			}
			return tr.watched(camera, oldest, answered, failover)
		}, "%s: %s was wrong about %s in the complete list %v", clock(asked), m.url, camera, list.Cameras)
	}
}

func (tr *truth) askForViewers(m *machine, bearer string) {
	var list overview.ViewerList
	asked := time.Now()
	if m.ask("GET", "/api/viewers?name=tester", bearer, "", &list) != http.StatusOK {
		return
	}
	answered := time.Now()
	for _, camera := range tr.cameras {
		tr.note("viewers", func() bool {
			if slices.ContainsFunc(list.Viewers, func(v overview.Viewer) bool { return v.Camera == camera }) {
				return !tr.wasOn(camera, asked.Add(-lingers), answered)
			}
			return list.Complete && tr.watched(camera, asked.Add(-sampled), answered, steady)
		}, "%s: %s was wrong about the viewer of %s in %+v", clock(asked), m.url, camera, list)
	}
}

// askForViewings holds an answer to each stretch of its time, unless it says that it lacks that.
func (tr *truth) askForViewings(m *machine, bearer string, since time.Time) {
	var answer history.Answer
	asked := time.Now()
	if m.ask("GET", fmt.Sprintf("/api/viewings?name=tester&limit=1000&from=%d", since.UnixMilli()), bearer, "", &answer) != http.StatusOK {
		return
	}
	for _, v := range answer.Viewings {
		from, to := time.UnixMilli(v.From), time.UnixMilli(v.To)
		tr.note("viewing", func() bool {
			return !slices.ContainsFunc(tr.flights, func(fl *flight) bool {
				return fl.camera == v.Camera && fl.began.Add(-sampled).Before(from) && (fl.ended.IsZero() || fl.ended.Add(sampled).After(to))
			})
		}, "%s: %s had %s watched from %s to %s", clock(asked), m.url, v.Camera, clock(from), clock(to))
	}
	for at := answer.From; at < answer.To-sampled.Milliseconds(); at += 1000 {
		from, to := time.UnixMilli(at).Add(-sampled), time.UnixMilli(at).Add(sampled)
		if slices.ContainsFunc(answer.Doubted(), func(i history.Interval) bool { return i.From < to.UnixMilli() && i.To > from.UnixMilli() }) {
			continue
		}
		for _, camera := range tr.cameras {
			has := slices.ContainsFunc(answer.Viewings, func(v history.Viewing) bool { return v.Camera == camera && v.From <= at && at <= v.To })
			tr.note("history", func() bool { return !has && tr.watched(camera, from, to, steady) },
				"%s: %s had nobody watching %s at %s", clock(asked), m.url, camera, clock(time.UnixMilli(at)))
		}
	}
}

// noteEvent holds a webhook to the seconds before its timestamp. One that says that it does not know is never false.
func (tr *truth) noteEvent(e webhook.Body) {
	at := testkit.Must(time.Parse(time.RFC3339, e.Timestamp)).Local()
	tr.note("event", func() bool {
		if e.Type == webhook.Down {
			return tr.watched(e.Data.Camera, at.Add(-2*sampled), at, failover)
		}
		return e.Type != webhook.Unknown && !tr.wasOn(e.Data.Camera, at.Add(-lingers), at)
	}, "%s: %s was said of %s", clock(at), e.Type, e.Data.Camera)
}

// judge is for when all the questions have been answered.
func (tr *truth) judge() {
	counts, wrong := map[string]int{}, map[string]int{}
	for _, c := range tr.claims {
		if counts[c.kind]++; c.isFalse() {
			if wrong[c.kind]++; wrong[c.kind] <= 10 {
				tr.Error(c.words)
			}
		}
	}
	if tr.Logf("claims: %v; false: %v", counts, wrong); len(counts) < 6 {
		tr.Error("some kind of claim was never made")
	}
}
