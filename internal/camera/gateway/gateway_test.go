package gateway

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

var eventually = testkit.Poll{Every: 20 * time.Millisecond, Patience: time.Minute}.Until

// rig is a relay, and the log of its gateways.
type rig struct {
	*testing.T
	relays []string
	first  session.Address // which gateways ask what is revoked
	token  atomic.Value
	mu     sync.Mutex
	log    strings.Builder
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", StateDir: t.TempDir(), Log: testkit.Logger(t)}))
	t.Cleanup(relay.Close)
	return &rig{T: t, first: relay.Addrs().URL, relays: []string{string(relay.Addrs().URL)}}
}

func (r *rig) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.Write(line)
	return r.Output().Write(line)
}

func (r *rig) logged(text string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return strings.Contains(r.log.String(), text)
}

func (r *rig) awaitLog(text string) {
	r.Helper()
	eventually(r, "the log says: "+text, func() bool { return r.logged(text) })
}

func (r *rig) gateway(set func(*Config)) *Gateway {
	c := Config{
		RTMP: "127.0.0.1:0", SRT: "127.0.0.1:0", Admin: "127.0.0.1:0", Secrets: []token.Secret{secret}, Cores: 8,
		Camera: camera.Config{Codec: client.VP8, Log: slog.New(slog.NewTextHandler(r, nil))},
		Revocations: func(ctx context.Context, take func(*revocation.List)) {
			dialer := whip.NewDialer(nil, nil)
			defer dialer.Close()
			whip.Follower{Dialer: dialer, Relays: []session.Address{r.first}, Token: func() string { return "" }, Parameters: func() url.Values { return url.Values{} },
				Take: func(l *revocation.List, _ revocation.Listing) { take(l) }, Failed: func(session.Address, error) {}}.Run(ctx)
		},
		Publish: func(name, _ string, c *camera.Camera) *camera.Publication {
			bitrates := c.Ladder.Bitrates()
			return &camera.Publication{Persistent: true, Start: func(context.Context) (*client.Publisher, error) {
				token, _ := r.token.Load().(string)
				return client.Publish(client.PublishConfig{
					Relays: r.relays, Token: token, Camera: name, Codec: c.Codec, Layers: 1, Bitrates: bitrates, Basis: client.Arrival,
					Unwatched: client.SendNothing, OnKeyframeRequest: c.RequestKeyframe,
				})
			}}
		},
	}
	c.Camera.Ladder.UnmarshalText([]byte("180p:300kbps"))
	set(&c)
	g := testkit.Must(Start(c))
	r.Cleanup(g.Close)
	return g
}

func (r *rig) revoke(id string) {
	entry := revocation.Entry{Kind: revocation.StreamKey, ID: id}
	testkit.Must(whip.NewDialer(nil, nil).Call(r.Context(), http.MethodPost, string(r.first)+revocation.Path, "", entry, &revocation.Receipt{}))
}

func keyFor(camera string) (text, id string) {
	text, id, _ = NewKey(secret, camera, time.Hour)
	return text, id
}

// ffmpeg runs one, which does not call again. It returns whether that has ended.
func (r *rig) ffmpeg(arguments string, out io.Writer) (ended func() bool) {
	pilot := exec.CommandContext(r.Context(), "ffmpeg", strings.Fields(arguments)...)
	pilot.Stdout = out
	var running sync.WaitGroup
	var over atomic.Bool
	r.Cleanup(running.Wait)
	running.Go(func() {
		pilot.Run()
		over.Store(true)
	})
	return over.Load
}

// film returns ffmpeg's arguments for a live picture of that width, by which viewers tell pilots apart.
func film(width string) string {
	return "-re -f lavfi -i testsrc2=r=30:s=" + width + "x96 -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 30 -flush_packets 1 -muxdelay 0 "
}

func (r *rig) fly(g *Gateway, width, key string) (ended func() bool) {
	return r.ffmpeg(film(width)+"-f flv rtmp://"+g.Addrs.RTMP+"/live/"+key, nil)
}

func (r *rig) flySRT(g *Gateway, width, streamID, passphrase string) error {
	config := srt.DefaultConfig()
	config.StreamId, config.Passphrase, config.PeerLatency = streamID, passphrase, 40*time.Millisecond
	conn, err := srt.Dial("srt", g.Addrs.SRT, config)
	if err == nil {
		r.Cleanup(func() { conn.Close() })
		r.ffmpeg(film(width)+"-f mpegts -", conn)
	}
	return err
}

// watch returns what waits for a second of moving pictures of a width.
func (r *rig) watch(camera string) (await func(width int32)) {
	var width, run atomic.Int32
	viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: r.relays, Camera: camera, OnFrame: func(f client.Frame) {
		if run.Add(1); f.Keyframe {
			width.Store(int32(binary.LittleEndian.Uint16(f.Data[6:])))
		}
		if f.Basis != client.Arrival {
			r.Errorf("a pilot's picture is dated from %s", f.Basis)
		}
	}}))
	r.Cleanup(viewer.Close)
	return func(want int32) {
		r.Helper()
		eventually(r, camera+" shows the right pilot", func() bool { return width.Load() == want })
		run.Store(0)
		eventually(r, camera+" moves", func() bool { return width.Load() == want && run.Load() >= 30 })
	}
}

func get(g *Gateway, path string) (status int, body string) {
	answer := testkit.Must(http.Get("http://" + g.Addrs.Admin + path))
	defer answer.Body.Close()
	return answer.StatusCode, string(testkit.Must(io.ReadAll(answer.Body)))
}

func TestPilotsShareOnePortAndEachIsShownAsTheirKeysCamera(t *testing.T) {
	r, file, donor := newRig(t), filepath.Join(t.TempDir(), "tls.pem"), httptest.NewTLSServer(nil)
	donor.Close()
	os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey))})...), 0o600)
	g := r.gateway(func(c *Config) { c.TLSCert, c.TLSKey = file, file })
	plain, _ := keyFor("plain")
	secure, _ := keyFor("secure")
	named, _ := keyFor("named")
	sealed, sealedID := keyFor("sealed")
	r.fly(g, "96", plain)
	r.ffmpeg(film("104")+"-f flv -tls_verify 0 rtmps://"+g.Addrs.RTMP+"/live/"+secure, nil)
	testkit.Must(0, r.flySRT(g, "112", named, ""))
	testkit.Must(0, r.flySRT(g, "120", sealedID, sealed))

	wrong := plain[:len(plain)-macLetters] + "zzzzzzzzzzzz"
	eventually(t, "a wrong key is hung up on", r.fly(g, "200", wrong))
	for _, try := range [][2]string{{wrong, ""}, {sealedID, ""}, {sealedID, named}} {
		if r.flySRT(g, "200", try[0], try[1]) == nil {
			t.Errorf("SRT was let in with %q", try)
		}
	}
	for n, camera := range []string{"plain", "secure", "named", "sealed"} {
		r.watch(camera)(int32(96 + 8*n))
	}
	r.awaitLog(`"a pilot was refused" from=127.0.0.1:`)
	for _, key := range []string{plain, secure, named, sealed, wrong} {
		if r.logged(key[len(key)-macLetters:]) {
			t.Error("a key is in the log")
		}
	}
	if _, metrics := get(g, "/metrics"); !strings.Contains(metrics, "gateway_pilots 4\n") || !strings.Contains(metrics, `refusals_total{reason="key"} 4`) {
		t.Error(metrics)
	}
}

func TestAPilotWhoCallsAgainReplacesTheOldConnectionAtAnyGateway(t *testing.T) {
	r := newRig(t)
	one, other := r.gateway(func(*Config) {}), r.gateway(func(*Config) {})
	key, _ := keyFor("drone")
	shown, first := r.watch("drone"), r.fly(one, "96", key)
	shown(96)
	second := r.fly(one, "104", key)
	eventually(t, "the first is hung up on", first)
	for range 4 {
		shown(104)
	}
	third := r.fly(other, "112", key)
	shown(112)
	eventually(t, "the other gateway hangs up on the second", second)
	if shown(112); third() {
		t.Error("the newest was hung up on")
	}
}

func TestAFullGatewayRefusesOnlyNewcomersAndARevokedKeyEndsItsStream(t *testing.T) {
	r := newRig(t)
	g := r.gateway(func(c *Config) { c.Cores = 0.1 })
	key, id := keyFor("drone")
	newcomer, _ := keyFor("newcomer")
	r.fly(g, "96", key)
	r.awaitLog("a pilot has connected")
	eventually(t, "a newcomer is hung up on", r.fly(g, "96", newcomer))
	r.awaitLog(errFull.Error())
	ready, _ := get(g, "/readyz")
	if healthy, _ := get(g, "/healthz"); ready != http.StatusServiceUnavailable || healthy != http.StatusOK {
		t.Errorf("/readyz says %d, and /healthz %d", ready, healthy)
	}
	again := r.fly(g, "104", key)
	r.watch("drone")(104)

	r.revoke(id)
	eventually(t, "a revoked key is hung up on", again)
	eventually(t, "and stays out", r.fly(g, "96", key))
	eventually(t, "there is room", func() bool { status, _ := get(g, "/readyz"); return status == http.StatusOK })
	r.fly(g, "112", newcomer)
	r.watch("newcomer")(112)
}

func TestAGatewayThatReachesNoRelayIsNotReady(t *testing.T) {
	r, dead := newRig(t), httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer dead.Close()
	r.relays = []string{dead.URL}
	g := r.gateway(func(*Config) {})
	key, _ := keyFor("drone")
	ended := r.fly(g, "96", key)
	eventually(t, "it says so", func() bool {
		status, why := get(g, "/readyz")
		return status == http.StatusServiceUnavailable && strings.Contains(why, "relay")
	})
	if ended() {
		t.Error("it hung up on the pilot")
	}
}

func TestAPilotStaysWhileTheGatewaysTokenIsRefused(t *testing.T) {
	r, signer, keys := newRig(t), token.NewSigner(), filepath.Join(t.TempDir(), "keys.pub")
	os.WriteFile(keys, signer.PublicPEM(), 0o600)
	relay := testkit.Must(server.Start(server.Config{Keys: []string{keys}, UDP: ":0", Log: testkit.Logger(t)}))
	t.Cleanup(relay.Close)
	r.relays = []string{string(relay.Addrs().URL)}
	key, _ := keyFor("drone")
	ended := r.fly(r.gateway(func(*Config) {}), "96", key)
	r.awaitLog("until its token is taken")
	r.token.Store(testkit.Must(signer.Sign("gateway", token.Everything, time.Now().Add(time.Hour))))
	if r.awaitLog("msg=connected camera=drone"); ended() {
		t.Error("it hung up on the pilot")
	}
}

func TestAPilotWithNoPublisherIsCutOffAndCanBeRevoked(t *testing.T) {
	r := newRig(t)
	g := r.gateway(func(c *Config) {
		c.Publish = func(string, string, *camera.Camera) *camera.Publication {
			return &camera.Publication{Persistent: true, Start: func(context.Context) (*client.Publisher, error) { return nil, client.ErrRefused }}
		}
	})
	key, id := keyFor("drone")
	ended := r.fly(g, "96", key)
	eventually(t, "it is not ready", func() bool { _, why := get(g, "/readyz"); return strings.Contains(why, "relay") })
	r.revoke(id)
	eventually(t, "the pilot is hung up on", ended)
	r.awaitLog(errRevoked.Error())
}

func TestAGatewayPublishesNoPilotBeforeItKnowsWhatIsRevoked(t *testing.T) {
	r, reachable := newRig(t), make(chan struct{})
	heal := sync.OnceFunc(func() { close(reachable) })
	defer heal()
	g := r.gateway(func(c *Config) {
		follow, publish := c.Revocations, c.Publish
		c.Publish = func(name, keyID string, source *camera.Camera) *camera.Publication {
			live := publish(name, keyID, source)
			if name == "revoked" {
				live.Start = func(context.Context) (*client.Publisher, error) {
					t.Error("a revoked pilot was published")
					return nil, client.ErrRefused
				}
			}
			return live
		}
		c.Revocations = func(ctx context.Context, take func(*revocation.List)) { <-reachable; follow(ctx, take) }
	})
	key, id := keyFor("revoked")
	other, _ := keyFor("drone")
	r.revoke(id)
	ended := r.fly(g, "96", key)
	r.awaitLog("a pilot has connected")
	r.fly(g, "104", other)
	eventually(t, "it is not ready", func() bool { _, why := get(g, "/readyz"); return strings.Contains(why, "relay") })
	heal()
	eventually(t, "the revoked pilot is hung up on", ended)
	r.watch("drone")(104)
}

func TestBadStreamsHarmNoOther(t *testing.T) {
	r := newRig(t)
	g := r.gateway(func(*Config) {})
	push := func(camera, arguments string) (ended func() bool) {
		key, _ := keyFor(camera)
		return r.ffmpeg(arguments+" -f flv rtmp://"+g.Addrs.RTMP+"/live/"+key, nil)
	}
	good, shown := push("good", film("96")), r.watch("good")
	shown(96)
	for _, words := range []string{"", "\x03", "GET / HTTP/1.1\r\n\r\n", "\x16\x03\x01", "\x03" + strings.Repeat("\xff", 9000)} {
		conn := testkit.Must(net.Dial("tcp", g.Addrs.RTMP))
		defer conn.Close()
		io.WriteString(conn, words)
	}
	r.watch("garbled")
	push("garbled", film("104")+"-bsf:v noise=amount=300")
	push("huge", "-re -f lavfi -i color=s=4400x2400:r=1:d=3 -c:v libx264 -preset ultrafast -tune zerolatency")
	push("rushed", strings.Replace(film("112"), "-re", "-readrate 40 -t 100", 1))
	for _, said := range []string{"there is no --tls-cert", "larger than 4096x2304", `"a pilot has gone" camera=rushed`} {
		r.awaitLog(said)
		shown(96)
	}
	if good() || r.logged(`works" camera=good`) {
		t.Error("the good stream was cut off, or its decoder was")
	}
}
