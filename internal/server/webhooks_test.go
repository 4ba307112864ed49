package server_test

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/webhook"
	"github.com/steadycast/steadycast/lab/footage"
)

// receiver takes webhooks as the guide says: it checks them with the stock library, and drops those whose id it has had.
type receiver struct {
	server.Config
	mu      sync.Mutex
	failing bool
	refused []string // ids
	taken   []string
	events  []webhook.Body
	texts   [][]byte
}

func (f *firm) receiver() *receiver {
	h := &receiver{Config: server.Config{WebhookSecret: "whsec_" + strings.Repeat("abcd", 8)}}
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body webhook.Body
		text, err := io.ReadAll(r.Body)
		if err != nil {
			return // its relay has died
		}
		if err := cmp.Or(testkit.Must(standardwebhooks.NewWebhook(h.WebhookSecret)).Verify(text, r.Header), json.Unmarshal(text, &body)); err != nil {
			f.Errorf("%s: %v", text, err)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if id := r.Header.Get("webhook-id"); h.failing {
			h.refused = append(h.refused, id)
			w.WriteHeader(http.StatusBadGateway)
		} else if !slices.Contains(h.taken, id) {
			h.taken, h.events, h.texts = append(h.taken, id), append(h.events, body), append(h.texts, text)
		}
	}))
	f.Cleanup(web.Close)
	h.Webhook = web.URL
	return h
}

func (h *receiver) locked(f func() bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return f()
}

// await waits for as many events of a camera as are wanted, and returns the last.
func (h *receiver) await(t *testing.T, camera string, want ...webhook.Type) (last webhook.Body) {
	t.Helper()
	var got []webhook.Type
	eventually(t, camera+" is "+string(want[len(want)-1]), func() bool {
		return h.locked(func() bool {
			got = nil
			for _, e := range h.events {
				if e.Data.Camera == camera {
					got, last = append(got, e.Type), e
				}
			}
			return len(got) >= len(want)
		})
	})
	if !slices.Equal(got, want) {
		t.Fatalf("the events of %s are %v, want %v", camera, got, want)
	}
	return last
}

func TestWebhooksOutliveTheirSenderAndTakeNoFailoverOrSilenceForDown(t *testing.T) {
	f := newFirm(t)
	h := f.receiver()
	c := h.Config
	c.BusListen, c.Listen = "127.0.0.1:0", "127.0.0.1:0"
	first := f.start(c)
	drone, mast := f.publish(first, "drone", footage.Pipeline()), f.publish(first, "mast", footage.Pipeline())
	c.BusRoutes = []string{first.Addrs().Bus}
	f.start(c)
	f.start(c)
	h.await(t, "drone", webhook.Up)
	h.await(t, "mast", webhook.Up)

	h.locked(func() bool { h.failing = true; return true })
	mast.Close()
	eventually(t, "an event is refused", func() bool {
		return h.locked(func() bool { return len(h.refused) > 0 && !slices.Contains(h.taken, h.refused[len(h.refused)-1]) })
	})
	// The relay that sends dies, and so does the camera's if that is another.
	for _, url := range []string{drone.Stats().Relay, slices.MinFunc(f.relays, func(a, b relay) int { return cmp.Compare(a.url, b.url) }).url} {
		dying, _ := around(f.relays, cmp.Or(url, first.url))
		dying.Close()
	}
	h.locked(func() bool { h.failing = false; return true })
	eventually(t, "another relay tells of the mast", func() bool { return h.locked(func() bool { return len(h.events) > 2 }) })
	h.await(t, "mast", webhook.Up, webhook.Down)
	if !h.locked(func() bool { return slices.Contains(h.refused, h.taken[2]) }) {
		t.Errorf("the first relay sent %v, and the next %v", h.refused, h.taken[2])
	}

	time.Sleep(11 * time.Second) // by when a failover that was taken for something else would have been told of
	h.await(t, "drone", webhook.Up)
	drone.Close()
	if last := h.await(t, "drone", webhook.Up, webhook.Unknown); !strings.Contains(last.Data.Reason, "not answer") {
		t.Errorf("the reason is %q", last.Data.Reason)
	}
}

func TestAJudgeWhoseClockIsAheadDatesWebhooksByTheOthers(t *testing.T) {
	f := newFirm(t)
	h := f.receiver()
	first := f.start(server.Config{BusListen: "127.0.0.1:0"})
	f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{first.Addrs().Bus}})
	c := h.Config
	c.BusListen, c.BusRoutes, c.Lab.ClockError = "127.0.0.1:0", []string{first.Addrs().Bus}, 48*time.Hour
	f.publish(first, "drone", footage.Pipeline())
	f.start(c)
	up := h.await(t, "drone", webhook.Up)
	if dated := testkit.Must(time.Parse(time.RFC3339, up.Timestamp)); time.Since(dated).Abs() > time.Hour || up.Sequence != dated.UnixMilli() {
		t.Errorf("it is sent as %+v", up)
	}
}

func TestAWebhookTellsOfACameraThatIsLate(t *testing.T) {
	f := newFirm(t)
	h := f.receiver()
	r, camera := f.start(h.Config), footage.Pipeline().Camera(0)
	publisher := testkit.Must(client.Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Layers: 1}))
	t.Cleanup(publisher.Close)
	repeat(t, footage.FrameInterval, func(now time.Time) {
		frame := camera.Next()[0]
		publisher.Write(client.Frame{Keyframe: frame.Keyframe, Captured: now.Add(-time.Second), Data: frame.Data})
	})
	if e := h.await(t, "drone", webhook.Late); string(e.Data.Relay) != r.url || e.Data.Reason == "" {
		t.Errorf("the event is %+v", e)
	}
	publisher.Close()
	h.await(t, "drone", webhook.Late, webhook.Down)
}
