package server_test

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/jpeg"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// sessionSeen notes the session that an offer is answered with.
type sessionSeen struct{ key atomic.Value }

func (s *sessionSeen) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		if _, key, ok := strings.Cut(answer.Header.Get("Location"), "/session/"); ok {
			s.key.Store(key)
		}
	}
	return answer, err
}

// watchDelayed returns a delayed viewer that has video, and what names its session in a still's path.
func (f *firm) watchDelayed(r relay, bearer string) (*viewer, string) {
	seen := new(sessionSeen)
	v := f.watch(r, "drone", client.WatchConfig{Token: bearer, Delay: 30 * time.Second, Carrier: client.UDP, Network: client.Network{HTTP: seen}})
	eventually(f.T, "a frame comes", func() bool { return len(v.got()) > 0 })
	return v, fmt.Sprint("&session=", seen.key.Load())
}

func TestAllowingADelayedPictureOpensNoStillFromBeforeAToken(t *testing.T) {
	f := newFirm(t)
	r := f.whenReady(f.start(server.Config{MaxDelay: 30 * time.Second}))
	f.photograph(r, 500)
	frame, path := f.frameOf(r)
	eventually(t, "the frame is old", func() bool { return time.Since(frame.Captured) > 2*time.Second })
	newer := f.token(watching("drone"))
	_, session := f.watchDelayed(r, newer)
	for _, path := range []string{path, path + session} {
		if got := call("GET", r.url+path, newer, ""); got.StatusCode != http.StatusForbidden {
			t.Errorf("%s: %s", path, got.Status)
		}
	}
}

func TestADelayedSessionHasStillsOfItsOwnFramesFromBeforeItsToken(t *testing.T) {
	const late = 15 * time.Second
	f := newFirm(t)
	r := f.whenReady(f.start(server.Config{MaxDelay: 30 * time.Second}))
	camera := footage.Pipeline().Camera(0)
	p := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Codec: footage.Pipeline().Codec, Layers: 1,
		OnKeyframeRequest: func(int) { camera.RequestKeyframe(0) },
		Still: func(_ context.Context, request client.StillRequest) (client.Still, error) {
			var file bytes.Buffer
			err := jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 64, 36)), nil)
			return client.Still{Captured: request.Captured, JPEG: file.Bytes()}, err
		},
	}))
	defer p.Close()
	go func() {
		for now := range time.Tick(footage.FrameInterval) {
			if base := camera.Next()[0]; p.Write(client.Frame{Keyframe: base.Keyframe, Captured: now.Add(-late), Data: base.Data}) != nil {
				return
			}
		}
	}()
	bearer := f.token(watching("drone"))
	v, session := f.watchDelayed(r, bearer)
	path := fmt.Sprintf("/api/still/drone?run=%d&timestamp=%d", v.got()[0].Run, v.got()[0].Timestamp)
	for path, want := range map[string]int{path: http.StatusForbidden, path + session: http.StatusOK} {
		if got := call("GET", r.url+path, bearer, ""); got.StatusCode != want {
			t.Errorf("%s: %s %.200q, want %d", path, got.Status, got.body, want)
		}
	}
}
