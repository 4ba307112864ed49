package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
)

func postTo(g *Gateway, key, body string) (status int, said string) {
	request := testkit.Must(http.NewRequest(http.MethodPost, "http://"+g.Addrs.Telemetry+postPath, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+key)
	answer := testkit.Must(http.DefaultClient.Do(request))
	defer answer.Body.Close()
	return answer.StatusCode, string(testkit.Must(io.ReadAll(answer.Body)))
}

func TestAPositionOutlastsARedialOnlyByTheKeyThatPostedIt(t *testing.T) {
	r := newRig(t)
	g := r.gateway(func(c *Config) { c.Telemetry = "127.0.0.1:0" })
	stolen, stolenID := keyFor("drone")
	own, _ := keyFor("drone")
	var shown atomic.Pointer[client.Frame]
	viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: r.relays, Camera: "drone", OnFrame: func(f client.Frame) { shown.Store(&f) }}))
	defer viewer.Close()
	picture := r.watch("drone")
	call := func(width int32, key, want string) {
		r.fly(g, fmt.Sprint(width), key)
		picture(width)
		since := time.Now() // an earlier picture may be the last call's
		eventually(t, fmt.Sprintf("its pictures have %q", want), func() bool {
			f := shown.Load()
			return f != nil && f.Reached.After(since) && f.Telemetry.JSON == want
		})
	}
	call(96, stolen, "")
	if status, said := postTo(g, stolen, `{"latitude": 11.1}`); status != http.StatusNoContent {
		t.Fatal(status, said)
	}
	posted := time.Now()
	// A stale position is not sent, and a redial may be slow. So the first call is given it for each second to come.
	const position = `{"latitude":66.6}`
	for ahead := time.Second; ahead < 10*time.Minute; ahead += time.Second {
		if !g.keepPost(post{Camera: "drone", Key: stolenID, At: handover.At(time.Now().Add(ahead)), Object: position}) {
			t.Fatal("the first call has gone")
		}
	}
	call(104, stolen, position)
	g.mu.Lock()
	posts := g.pilots["drone"].camera.Posts
	g.mu.Unlock()
	if got := posts.Connection().At(0, posted).JSON; got != `{"latitude":11.1}` {
		t.Errorf("for a picture of the time of the post, the new call has %q", got)
	}
	call(96, own, "")
}

func TestAPositionThatIsPostedByAPilotsKeyGoesWithItsPicturesAlone(t *testing.T) {
	r := newRig(t)
	g := r.gateway(func(c *Config) { c.Telemetry = "127.0.0.1:0" })
	key, id := keyFor("drone")
	otherKey, _ := keyFor("other")
	spare, _ := keyFor("drone")
	absent, _ := keyFor("absent")
	var shown, shownBeside atomic.Value
	for camera, into := range map[string]*atomic.Value{"drone": &shown, "other": &shownBeside} {
		viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: r.relays, Camera: camera, OnFrame: func(f client.Frame) { into.Store(f.Telemetry) }}))
		defer viewer.Close()
	}
	r.fly(g, "96", key)
	r.fly(g, "96", otherKey)
	eventually(t, "both are shown", func() bool { return shown.Load() != nil && shownBeside.Load() != nil })
	for _, tc := range []struct {
		key, body string
		status    int
		says      string
	}{
		{"", `{"n": 1}`, http.StatusUnauthorized, "Bearer KEY"},
		{id, `{"n": 2}`, http.StatusUnauthorized, "wrong"},
		{absent, `{"n": 3}`, http.StatusConflict, "no pilot"},
		{spare, `{"n": 4}`, http.StatusConflict, "no pilot"},
		{key, `[5]`, http.StatusBadRequest, "no telemetry"},
		{key, `{"n": "` + strings.Repeat("6", 20_000) + `"}`, http.StatusBadRequest, "no telemetry"},
		{key, `{"latitude": 51.5}`, http.StatusNoContent, ""},
	} {
		if status, said := postTo(g, tc.key, tc.body); status != tc.status || !strings.Contains(said, tc.says) {
			t.Errorf("%.20s gets %d %s", tc.body, status, said)
		}
	}
	eventually(t, "it is shown", func() bool { return shown.Load().(client.Telemetry).JSON == `{"latitude":51.5}` })
	if got, beside := shown.Load().(client.Telemetry), shownBeside.Load().(client.Telemetry); !got.ByArrival || beside.JSON != "" {
		t.Errorf("the pilot has %+v, and the other %+v", got, beside)
	}
	g.mu.Lock()
	g.redials["other"].posts.SetBurst(0)
	g.mu.Unlock()
	if status, _ := postTo(g, otherKey, `{}`); status != http.StatusTooManyRequests {
		t.Errorf("one too many gets %d", status)
	}
	r.revoke(id)
	eventually(t, "a revoked key is refused", func() bool { _, said := postTo(g, key, `{}`); return strings.Contains(said, "revoked") })
}
