package server_test

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/footage"
)

// These tests run on real sockets and the real clock. They wait for what must
// happen and set no limit on how fast; the drill holds relays to the times.
const patience = 60 * time.Second

var eventually = testkit.Poll{Every: 20 * time.Millisecond, Patience: patience}.Until

// firm is a signing key and a cluster secret, and the relays that it runs.
type firm struct {
	*testing.T
	signer *token.Signer
	keys   string // the file
	secret token.Secret
	log    transcript
	relays []relay
	// plainHTTP starts its relays with --plain-http, without which no stock client is redirected.
	plainHTTP bool
}

func newFirm(t *testing.T) *firm {
	t.Parallel()
	return alone(t)
}

// alone is newFirm for a test that no other may run beside, such as a flood.
func alone(t *testing.T) *firm {
	f := &firm{T: t, signer: token.NewSigner(), secret: token.NewSecret(), keys: filepath.Join(t.TempDir(), "keys.pub")}
	f.write(f.keys, f.signer.PublicPEM())
	t.Cleanup(func() {
		log := f.log.String()
		for _, secret := range []string{"eyJ", string(f.secret)} { // every JWT starts so
			if strings.Contains(log, secret) {
				t.Errorf("the log holds %q", secret)
			}
		}
		if t.Failed() {
			t.Log(log)
		}
	})
	return f
}

func (f *firm) write(path string, contents ...[]byte) {
	if err := os.WriteFile(path, bytes.Join(contents, nil), 0o600); err != nil {
		f.Fatal(err)
	}
}

func (f *firm) token(grant token.Grant) string {
	return testkit.Must(f.signer.Sign("tester", grant, time.Now().Add(time.Hour)))
}

func watching(camera string) token.Grant { return token.Grant{Watch: []string{camera}} }

type transcript struct {
	sync.Mutex
	text []byte
}

func (t *transcript) Write(p []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.text = append(t.text, p...)
	return len(p), nil
}

func (t *transcript) String() string {
	t.Lock()
	defer t.Unlock()
	return string(t.text)
}

type relay struct {
	*server.Server
	url string
}

// start starts a relay with the firm's key and secret.
func (f *firm) start(c server.Config) relay {
	c.Keys, c.Secret, c.PlainHTTP = append(c.Keys, f.keys), f.secret, f.plainHTTP
	c.Log = slog.New(slog.NewTextHandler(&f.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	if os.Getenv("STEADYCAST_TEST_LOOPS") != "" && c.Loops == 0 { // every test then runs on several
		c.Loops, c.Lab.Fill = 3, 1
	}
	s := testkit.Must(server.Start(c))
	f.Cleanup(s.Close)
	f.relays = append(f.relays, relay{s, string(s.Addrs().URL)})
	return f.relays[len(f.relays)-1]
}

// lone starts a relay on its own, and waits until it takes offers.
func (f *firm) lone() relay {
	r := f.start(server.Config{Admin: "127.0.0.1:0"})
	eventually(f.T, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
	return r
}

type response struct {
	*http.Response
	body string
}

// call makes a request, and follows no redirect. A body is sent as SDP, unless
// the headers, which come in pairs, say otherwise.
func call(method, url, bearer, body string, headers ...string) response {
	request := testkit.Must(http.NewRequest(method, url, strings.NewReader(body)))
	if bearer != "" {
		request.Header.Set("Authorization", "Bearer "+bearer)
	}
	if body != "" {
		request.Header.Set("Content-Type", whip.SDP)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Close = true
	answer := testkit.Must(http.DefaultTransport.RoundTrip(request))
	defer answer.Body.Close()
	return response{answer, string(testkit.Must(io.ReadAll(answer.Body)))}
}

func get[T any](url, bearer string) (answer T) {
	json.Unmarshal([]byte(call("GET", url, bearer, "").body), &answer)
	return answer
}

// offer returns one of the offers in testdata.
func offer(name string) string {
	return strings.ReplaceAll(string(testkit.Must(os.ReadFile("testdata/"+name+".sdp"))), "\n", "\r\n")
}

// repeat calls f every interval until the test ends.
func repeat(t *testing.T, interval time.Duration, f func(now time.Time)) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for tick := time.Tick(interval); t.Context().Err() == nil; {
			<-tick
			f(time.Now())
		}
	})
}

// publish plays a clip as a camera, and waits until the cluster lists it.
func (f *firm) publish(r relay, name string, clip *footage.Clip) *client.Publisher {
	return f.publishBy(client.Network{}, r, name, clip)
}

func (f *firm) publishBy(network client.Network, r relay, name string, clip *footage.Clip) *client.Publisher {
	camera := clip.Camera(0)
	publisher := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: name, Token: f.token(token.Grant{Publish: []string{name}}), Codec: clip.Codec, Layers: 3, Network: network,
		OnKeyframeRequest: func(layer int) { camera.RequestKeyframe(media.Layer(layer)) },
	}))
	f.Cleanup(publisher.Close)
	repeat(f.T, footage.FrameInterval, func(now time.Time) {
		for layer, frame := range camera.Next() {
			publisher.Write(client.Frame{Layer: layer, Keyframe: frame.Keyframe, Captured: now, Data: frame.Data})
		}
	})
	f.awaitListed(r, name)
	return publisher
}

func (f *firm) awaitListed(r relay, name string) {
	eventually(f.T, name+" is listed", func() bool {
		names, _ := client.Cameras(f.Context(), r.url, f.token(watching(name)))
		return len(names) == 1
	})
}

// viewer keeps all that it is given.
type viewer struct {
	*client.Viewer
	t      *testing.T
	mu     sync.Mutex
	frames []client.Frame
}

func (f *firm) watch(r relay, camera string, c client.WatchConfig) *viewer {
	v := &viewer{t: f.T}
	c.Relays, c.Camera = []string{r.url}, camera
	if c.Token == "" {
		c.Token = f.token(watching("*"))
	}
	c.OnFrame = func(frame client.Frame) {
		v.mu.Lock()
		defer v.mu.Unlock()
		frame.Data = bytes.Clone(frame.Data)
		v.frames = append(v.frames, frame)
	}
	v.Viewer = testkit.Must(client.Watch(c))
	f.Cleanup(v.Close)
	return v
}

func (v *viewer) got() []client.Frame {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.frames
}

// await waits for a second's worth of new frames that all pass a test.
func (v *viewer) await(what string, pass func(client.Frame) bool) {
	v.t.Helper()
	seen, run := len(v.got()), 0
	eventually(v.t, what, func() bool {
		for _, frame := range v.got()[seen:] {
			if seen, run = seen+1, run+1; !pass(frame) {
				run = 0
			}
		}
		return run >= 30
	})
}

func (v *viewer) awaitVideo() {
	v.t.Helper()
	v.await("video", func(client.Frame) bool { return true })
}

// awaitSameSession checks that video still comes, and on the session that it began on.
func (v *viewer) awaitSameSession() {
	v.t.Helper()
	v.awaitVideo()
	if frames := v.got(); frames[0].Session != frames[len(frames)-1].Session {
		v.t.Error("the viewer lost its session")
	}
}
