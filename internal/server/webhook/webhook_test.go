package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/overview"
)

func at(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0) }

// judged plays a letter a second for each relay: the camera is Up on it, Late, from an Edge, not there (.), or the relay does not answer (?).
// The last letter lasts. The judge asks every so many seconds, by a clock that is so many ahead.
func judged(every, ahead int, relays ...string) (events []Event) {
	var j Judge
	ledger, sightings := NewLedger(1), make([]Sightings, len(relays))
	for second := range 60 {
		now := at(second + ahead)
		round := Round{Began: now}
		for i, letters := range relays {
			var cameras []overview.Camera
			letter := letters[min(second, len(letters)-1)]
			edges := map[string]string{}
			if letter == 'E' {
				edges["drone"] = "vessel"
			}
			if letter != '.' && letter != '?' {
				cameras = append(cameras, overview.Camera{Name: "drone", Relay: session.Address(fmt.Sprint(i)), Late: letter == 'L'})
			}
			if sightings[i] = sightings[i].Next(at(second), cameras, edges); letter == '?' {
				round.Doubt = "one does not answer"
			} else {
				round.Sightings = slices.AppendSeq(round.Sightings, maps.Values(sightings[i]))
			}
		}
		if second%every == 0 {
			events = append(events, j.Consider(now, round, ledger.Last())...)
			ledger.Merge(events...)
		}
	}
	return events
}

func TestOnlyAProvedChangeIsAnEventAndAnyJudgeGivesItTheSameID(t *testing.T) {
	for _, tc := range []struct{ rule, a, b, want string }{
		{"a camera comes and goes", "UUUUUUUU.", ".", "up down"},
		{"and again", "UUUUUUUU................UUUUUUUU.", ".", "up down up down"},
		{"a move is nothing", "UUUUUUUU.", ".......U", "up"},
		{"nor is a failover", "UUUUUUUU?", "..........U", "up"},
		{"nor a redial", "UUUUUUUU.......U", ".", "up"},
		{"nor a relay's short silence", "UUUUUUUU??????U", ".", "up"},
		{"a long one is not down", "UUUUUUUU????????????????U", ".", "up unknown up"},
		{"a camera may have gone to the relay that is silent", "UUUUUUUU.", "?", "up unknown"},
		{"until that answers", "UUUUUUUU.", "??????????????????????????????.", "up unknown down"},
		{"an edge that falls silent may only have lost its link", "EEEEEEEE.", ".", "up unknown"},
		{"late, and on time again", "UUUUUUUULLLLLLLLU", ".", "up late up"},
		{"one late moment is nothing", "UUUUUUUULLU", ".", "up"},
		{"one good moment is nothing", "LLLLLLLLUUUL", ".", "late"},
		{"a late camera that fails over is still late", "LLLLLLLL?", ".........UL", "late"},
	} {
		events := judged(1, 0, tc.a, tc.b)
		var types []string
		ids := map[string]bool{}
		for _, e := range events {
			types, ids[e.ID] = append(types, strings.TrimPrefix(string(e.Type), "camera.")), true
		}
		if got := strings.Join(types, " "); got != tc.want || len(ids) != len(events) {
			t.Errorf("%s: %q with %d ids, want %q", tc.rule, got, len(ids), tc.want)
		}
		if others := judged(2, 100, tc.a, tc.b); !slices.EqualFunc(events, others, func(a, b Event) bool { return a.ID == b.ID }) {
			t.Errorf("%s: one judge has %v, and another %v", tc.rule, events, others)
		}
	}
}

func TestAJudgeThatWasPausedCountsAgain(t *testing.T) {
	var j Judge
	last := map[string]Event{"drone": {ID: "1", Type: Up}}
	for _, second := range []int{0, 1, 2, 3, 60, 61, 62, 63} {
		if events := j.Consider(at(second), Round{Began: at(second)}, last); len(events) > 0 {
			t.Fatalf("at %d s: %v", second, events)
		}
	}
	if events := j.Consider(at(120), Round{Began: at(64), Sightings: []Sighting{{Camera: "drone", State: Late}}}, last); len(events) > 0 {
		t.Errorf("on word that is a minute old: %v", events)
	}
}

func TestAfterACutTheLastWordIsTheTrueOne(t *testing.T) {
	seen := []Sighting{{Camera: "drone", Relay: "a", State: Up, Since: 5}}
	near, far := NewLedger(1), NewLedger(2)
	var nearJudge, farJudge Judge
	first := nearJudge.Consider(at(0), Round{Began: at(0), Sightings: seen}, nil)
	near.Merge(first...)
	far.Merge(first...)
	for second := 1000; second < 1020; second++ { // by a clock that is well ahead
		far.Merge(farJudge.Consider(at(second), Round{Began: at(second), Doubt: "a does not answer"}, far.Last())...)
	}
	near.Merge(far.Changes(Cursor{}).Events...)
	near.Merge(nearJudge.Consider(at(20), Round{Began: at(20), Sightings: seen}, near.Last())...)
	far.Merge(near.Changes(Cursor{}).Events...)
	if last := far.Last()["drone"]; last.Type != Up || last.Data.Previous != Unknown || last.ID == first[0].ID || last != near.Last()["drone"] {
		t.Errorf("the last events are %v and %v", last, near.Last())
	}
}

func TestALedgerIsBoundedAndCopiedInBatches(t *testing.T) {
	l, follower := NewLedger(1), NewLedger(2)
	for i := range MostEvents + 10 {
		l.Merge(Event{ID: fmt.Sprint(i), Type: Down, At: at(0).UnixMilli() + int64(i), Data: Data{Camera: fmt.Sprint(i % 100)}})
	}
	if n := l.Prune(at(60)); n != 10 || l.Pending()[0].ID != "10" {
		t.Errorf("it gave up %d, and begins with %v", n, l.Pending()[0])
	}
	for b := (Batch{More: true}); b.More; {
		b = l.Changes(b.Next)
		follower.Merge(b.Events...)
	}
	if !maps.Equal(follower.events, l.events) {
		t.Errorf("a copy has %d events", len(follower.events))
	}
	if n := l.prune(at(60).Add(GiveUpAfter)); n != MostEvents || len(l.Pending()) > 0 {
		t.Errorf("after a day it gave up %d", n)
	}
	if l.prune(at(61).Add(GiveUpAfter + keepAbsent)); len(l.events)+len(l.changed)+len(l.last) > 0 {
		t.Errorf("after a week it has %d events", len(l.events))
	}
}

func TestAFileOfVersion1OpensWhole(t *testing.T) {
	l, again, directory := NewLedger(1), NewLedger(2), t.TempDir()
	if err := cmp.Or(NewFile("testdata", l).Load(), NewFile(directory, l).Save(), NewFile(directory, again).Load()); err != nil {
		t.Fatal(err)
	}
	if want := map[string]Event{
		"evt_1": {"evt_1", Up, at(0).UnixMilli(), Data{Camera: "drone", Relay: "https://a", Publisher: "main"}, at(0).UnixMilli() + 100, 0, again.run, 0, 0, 0},
		"evt_2": {"evt_2", Down, at(60).UnixMilli(), Data{Camera: "drone", Reason: "no relay has a picture from it", Previous: Up}, 0, 0, again.run, 0, 0, 0},
	}; !maps.Equal(again.events, want) {
		t.Errorf("it has %v", again.events)
	}
}

func TestEventsAreSignedRetriedAndInOrderAndOneCameraHoldsUpNoOther(t *testing.T) {
	secret := "whsec_" + strings.Repeat("abcd", 8)
	var mu sync.Mutex
	heard := map[string][]string{}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body Body
		text := testkit.Must(io.ReadAll(r.Body))
		if err := testkit.Must(standardwebhooks.NewWebhook(secret)).Verify(text, r.Header); err != nil || json.Unmarshal(text, &body) != nil || r.URL.Path != "/" {
			t.Errorf("%s got %s: %v", r.URL, text, err)
		}
		mu.Lock()
		defer mu.Unlock()
		camera := body.Data.Camera
		if heard[camera] = append(heard[camera], r.Header.Get("webhook-id")); camera == "refused" {
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		} else if len(heard[camera]) == 1 {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	defer receiver.Close()
	l := NewLedger(1)
	for i, camera := range []string{"refused", "drone", "drone", "refused"} {
		l.Merge(Event{ID: fmt.Sprint(i), At: int64(i), Data: Data{Camera: camera}})
	}
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	running.Go(func() {
		testkit.Must(NewSender(receiver.URL, secret)).Run(ctx, l, func(Waiting) bool { return true }, func(error) {})
	})
	testkit.Poll{Every: 20 * time.Millisecond, Patience: time.Minute}.Until(t, "one camera's are delivered", func() bool { return len(l.Pending()) == 1 })
	stop()
	running.Wait()
	receiver.Close()
	if heard["refused"] = slices.Compact(heard["refused"]); !reflect.DeepEqual(heard, map[string][]string{"drone": {"1", "1", "2"}, "refused": {"0"}}) {
		t.Errorf("the receiver heard %v", heard)
	}
}

func TestBadSettingsAreRefusedAndNotRepeated(t *testing.T) {
	good := "whsec_" + strings.Repeat("abcd", 8)
	for _, tc := range [][3]string{
		{"portal.example.com/s3cret", good, "--webhook is"}, {"ftp://s3cret", good, "--webhook is"}, {"", good, "--webhook is"},
		{"https://portal.example.com", "", "--webhook-secret"}, {"https://portal.example.com", "whsec_s3cretAA", "--webhook-secret"},
	} {
		if _, err := NewSender(tc[0], tc[1]); err == nil || !strings.HasPrefix(err.Error(), tc[2]) || strings.Contains(err.Error(), "s3cret") {
			t.Errorf("%q and %q: %v", tc[0], tc[1], err)
		}
	}
}
