package server_test

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

// photographer is a camera whose stills end in their frame's timestamp. No two are alike.
type photographer struct {
	*client.Publisher
	made atomic.Int32
	last atomic.Pointer[[]byte]
	busy sync.Mutex
}

func (f *firm) photograph(r relay, size int) *photographer {
	return f.photographBy(client.Network{}, r, size)
}

func (f *firm) photographBy(network client.Network, r relay, size int) *photographer {
	p := new(photographer)
	p.busy.Lock()
	defer p.busy.Unlock()
	p.Publisher = testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Network: network,
		Still: func(_ context.Context, request client.StillRequest) (client.Still, error) {
			p.busy.Lock()
			defer p.busy.Unlock()
			var file bytes.Buffer
			jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 64, 36)), nil)
			io.CopyN(&file, rand.NewChaCha8([32]byte{byte(p.made.Add(1))}), int64(size))
			fmt.Fprint(&file, " ", p.Timestamp(request.Captured))
			p.last.Store(new(file.Bytes()))
			return client.Still{Captured: request.Captured, JPEG: file.Bytes()}, nil
		},
	}))
	f.Cleanup(p.Close)
	return p
}

// frameOf returns a frame that a viewer has had, and the path of its still.
func (f *firm) frameOf(r relay) (client.Frame, string) {
	f.awaitListed(r, "drone")
	v := f.watch(r, "drone", client.WatchConfig{})
	defer v.Close()
	v.awaitVideo()
	frame := v.got()[20]
	return frame, fmt.Sprintf("/api/still/drone?run=%d&timestamp=%d", frame.Run, frame.Timestamp)
}

// watchingBack is for a token that is made after the frame that it asks for.
func watchingBack(camera string) token.Grant {
	return token.Grant{Watch: []string{camera}, Recordings: &token.Span{}}
}

func TestAnyRelayGivesAStillAndItsRest(t *testing.T) {
	f := newFirm(t)
	relays, pass := f.cluster(), f.token(watching("drone"))
	p := f.photograph(relays[0], 5000)
	frame, path := f.frameOf(relays[0])
	for i, r := range relays {
		whole := call("GET", r.url+path, pass, "")
		d, err := still.Parse(whole.Header.Get(still.Header))
		if err != nil || !d.Exact || d.Width != 64 || d.Source != still.Original || !strings.HasSuffix(whole.body, fmt.Sprint(" ", frame.Timestamp)) {
			t.Fatalf("%s with %+v", whole.Status, d)
		}
		if d.FilmedBy.Before(d.Time) || d.Estimated == (d.Basis == media.FromCapture) {
			t.Errorf("it is not said by when it was filmed: %+v", d)
		}
		next := relays[(i+1)%len(relays)].url + path
		if rest := call("GET", next, pass, "", "Range", "bytes=700-", "If-Range", whole.Header.Get("ETag")); rest.StatusCode != http.StatusPartialContent || rest.body != whole.body[700:] {
			t.Errorf("the rest is %s, of %d bytes", rest.Status, len(rest.body))
		}
		if other := call("GET", next, pass, "", "Range", "bytes=700-", "If-Range", strings.Repeat("0", 64)); other.StatusCode != http.StatusOK || other.body != string(*p.last.Load()) {
			t.Errorf("the rest of a still that is not kept is %s, and not a whole new one", other.Status)
		}
	}
	_, other := around(relays, p.Stats().Relay)
	for _, tc := range []struct {
		method, path, token string
		want                int
	}{
		{"GET", path, "", http.StatusUnauthorized},
		{"GET", path, f.token(watching("mast")), http.StatusForbidden},
		{"GET", "/peer/still/drone?query={}", pass, http.StatusUnauthorized},
		{"PUT", "/api/still/drone", pass, http.StatusForbidden},
		{"PUT", "/api/still/drone", f.token(token.Everything), http.StatusBadRequest},
		{"GET", "/api/still/mast", f.token(token.Everything), http.StatusNotFound},
		{"GET", "/api/still/drone?timestamp=5", pass, http.StatusBadRequest},
		{"GET", "/api/still/drone?time=5", pass, http.StatusBadRequest},
		{"GET", "/api/still/drone?run=1;timestamp=5", pass, http.StatusBadRequest},
		{"GET", path + "&quality=9", pass, http.StatusBadRequest},
		{"GET", path + "&session=none", pass, http.StatusServiceUnavailable},
		{"GET", fmt.Sprintf("/api/still/drone?run=%d&timestamp=%d", frame.Run, frame.Timestamp+9), pass, http.StatusGone},
		{"GET", fmt.Sprintf("/api/still/drone?run=%d&timestamp=%d", frame.Run^2, frame.Timestamp), pass, http.StatusGone},
	} {
		if got := call(tc.method, other.url+tc.path, tc.token, ""); got.StatusCode != tc.want {
			t.Errorf("%s %s: %s %.200q, want %d", tc.method, tc.path, got.Status, got.body, tc.want)
		}
	}
}

func TestAStillOutlivesItsCamerasRelay(t *testing.T) {
	for how, stop := range waysToStop {
		t.Run(how, func(t *testing.T) {
			f := newFirm(t)
			relays := f.cluster()
			p := f.photograph(relays[0], 300_000)
			_, path := f.frameOf(relays[0])
			eventually(t, "the camera has a standby", func() bool { return p.Stats().Standby != "" })
			home, other := around(relays, p.Stats().Relay)
			answer := testkit.Must(http.Get(other.url + path + "&token=" + f.token(watchingBack("drone"))))
			defer answer.Body.Close()
			first := testkit.Must(io.ReadAll(io.LimitReader(answer.Body, 1000)))
			stop(home)
			rest, err := io.ReadAll(answer.Body)
			if err != nil || !bytes.Equal(append(first, rest...), *p.last.Load()) || p.made.Load() != 1 {
				t.Errorf("%s: %d bytes came of the %d stills that were made: %v", answer.Status, len(first)+len(rest), p.made.Load(), err)
			}
		})
	}
}

func TestNoTokenTakesAllOfACamerasStills(t *testing.T) {
	f := newFirm(t)
	relays := f.cluster()
	p := f.photograph(relays[0], 1000)
	_, path := f.frameOf(relays[0])
	p.busy.Lock()
	statuses := make(chan int)
	for _, refused := range []int{4, 4, 6} { // of each token's six
		pass := f.token(watchingBack("drone"))
		for i := range 6 {
			go func() { statuses <- call("GET", relays[i%len(relays)].url+path, pass, "").StatusCode }()
		}
		for range refused {
			if status := <-statuses; status != http.StatusTooManyRequests {
				t.Errorf("one too many is answered with %d", status)
			}
		}
	}
	p.busy.Unlock()
	for range still.AtOnce {
		if status := <-statuses; status != http.StatusOK {
			t.Errorf("one within the limits is answered with %d", status)
		}
	}
	if made := p.made.Load(); made != still.AtOnce {
		t.Errorf("the camera made %d", made)
	}
	eventually(t, "their places are free", func() bool {
		return call("GET", relays[0].url+path, f.token(watchingBack("drone")), "").StatusCode == http.StatusOK
	})
}

func TestAnotherFrameIsNeverPassedOffAsAStill(t *testing.T) {
	f := newFirm(t)
	r, pass := f.lone(), f.token(watching("drone"))
	f.publish(r, "drone", footage.Pipeline())
	frame, path := f.frameOf(r)
	got := call("GET", r.url+path, pass, "")
	d, err := still.Parse(got.Header.Get(still.Header))
	if err != nil || d.Exact || d.Source != still.Keyframe || d.Height != 720 || d.OffsetMs != int64(int32(uint32(d.Timestamp)-frame.Timestamp)/90) ||
		!strings.Contains(got.Header.Get("Content-Disposition"), fmt.Sprintf("_%d.webp", d.Timestamp)) {
		t.Errorf("for frame %d: %s with %v", frame.Timestamp, got.Status, got.Header)
	}
	if exact := call("GET", r.url+path+"&exact=1", pass, ""); exact.StatusCode != http.StatusConflict {
		t.Errorf("with exact=1: %s", exact.Status)
	}
}

func TestAStillEndsWithItsToken(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	p := f.photograph(r, 1000)
	_, path := f.frameOf(r)
	brief := testkit.Must(f.signer.Sign("tester", watchingBack("drone"), time.Now().Add(2*time.Second)))
	p.busy.Lock()
	time.AfterFunc(3*time.Second, p.busy.Unlock)
	answer := testkit.Must(http.Get(r.url + path + "&token=" + brief))
	defer answer.Body.Close()
	if got, err := io.ReadAll(answer.Body); answer.StatusCode == http.StatusOK && (err == nil || len(got) > 0) {
		t.Errorf("%d bytes came after the token had expired: %v", len(got), err)
	}
}
