package link

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestOnlyAnotherGatewayOfTheZoneWithASecretInCommonIsGivenVideo(t *testing.T) {
	old, changing, changed := []token.Secret{secret}, []token.Secret{otherSecret, secret}, []token.Secret{otherSecret}
	for _, tc := range []struct {
		rule             string
		ours, theirs     []token.Secret
		set              func(*helper)
		working, failing int
	}{
		{"the same secret", old, old, func(*helper) {}, 1, 0},
		{"ours is being changed", changing, old, func(*helper) {}, 1, 0},
		{"theirs is being changed", old, changing, func(*helper) {}, 1, 0},
		{"theirs has been changed", changing, changed, func(*helper) {}, 1, 0},
		{"another secret", old, changed, func(*helper) {}, 0, 1},
		{"another zone", old, old, func(h *helper) { h.zone = "eu/b" }, 0, 1},
		{"itself", old, old, func(h *helper) { h.id = "home" }, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			z := newZone(t, 0, tc.ours...)
			z.add(0, tc.set, tc.theirs...)
			time.Sleep(3 * time.Second)
			f := z.fly("drone", 30, false)
			time.Sleep(time.Second)
			if working, failing := z.peers.Count(); working != tc.working || failing != tc.failing || f.crew.Away() != (working == 1) {
				t.Errorf("%s: %d work, %d fail, and the camera is away: %v", tc.rule, working, failing, f.crew.Away())
			}
		})
	}
}

func TestAHelperAnswersNobodyWhoLacksTheSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		h := z.add(0, func(*helper) {}, secret)
		for _, tc := range []struct {
			shows    []token.Secret
			answered bool
		}{{nil, false}, {[]token.Secret{otherSecret}, false}, {[]token.Secret{secret}, true}} {
			certificate := append(testkit.Must(NewTrust(tc.shows)).certificates, tls.Certificate{})[0]
			web := &http.Transport{DisableKeepAlives: true, DialContext: z.dial, TLSClientConfig: &tls.Config{
				InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil },
			}}
			answer, err := (&http.Client{Transport: web}).Get("https://" + h.address + statePath)
			if err == nil {
				answer.Body.Close()
			}
			if answered := err == nil; answered != tc.answered {
				t.Errorf("with %d secrets: %v", len(tc.shows), err)
			}
		}
	})
}

func TestABadJobIsRefusedAndHoldsNothing(t *testing.T) {
	const good, orders = `{"camera":"a","layers":"detail"}`, `{"wanted":1,"rate":30}`
	for rule, messages := range map[string][]string{
		"no JSON":             {"hello"},
		"too many layers":     {`{"camera":"a","layers":"72p:50kbps,72p:60kbps,72p:70kbps,72p:80kbps"}`, orders},
		"no name":             {`{"layers":"detail"}`, orders},
		"a huge encoder":      {`{"camera":"a","layers":"detail","width":99999,"height":2}`, orders},
		"a layer it lacks":    {good, `{"wanted":8,"rate":30}`},
		"an unknown codec":    {good, `{"wanted":1,"rate":30,"codec":9}`},
		"no frame rate":       {good, `{"wanted":1}`},
		"huge pictures":       {good, `{"wanted":1,"rate":30,"width":9000,"height":9000}`},
		"an ffmpeg option":    {good, `{"wanted":1,"rate":30,"unit":{"codec":"-i"}}`},
		"too large a message": {good, orders + "\n" + strings.Repeat("x", largestMessage)},
	} {
		synctest.Test(t, func(t *testing.T) {
			z := newZone(t, 0, secret)
			h := z.add(0, func(h *helper) {
				h.transcoder = scripted(func(context.Context, *transcode.Job) { t.Errorf("%s: it is run", rule) })
			}, secret)
			web := &http.Client{Transport: &http.Transport{DialTLSContext: z.peers.Trust.secured(z.dial)}}
			conn, _, err := websocket.Dial(t.Context(), "wss://"+h.address+jobPath, &websocket.DialOptions{HTTPClient: web})
			defer testkit.Must(conn, err).CloseNow()
			began := time.Now()
			for _, message := range messages {
				conn.Write(t.Context(), websocket.MessageBinary, []byte(message))
			}
			for err == nil {
				_, _, err = conn.Read(t.Context())
			}
			if synctest.Wait(); time.Since(began) > time.Second || h.jobs.Load() > 0 {
				t.Errorf("%s: after %v, with %d jobs: %v", rule, time.Since(began), h.jobs.Load(), err)
			}
		})
	}
}

// scripted is a transcoder that does so, and then waits.
type scripted func(context.Context, *transcode.Job)

func (s scripted) Run(ctx context.Context, job *transcode.Job) error {
	s(ctx, job)
	<-ctx.Done()
	return nil
}

func TestNoFrameIsSentOfAPictureThatIsNotKnownToBeWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		z.add(0, func(h *helper) {
			h.transcoder = scripted(func(ctx context.Context, job *transcode.Job) {
				for u, err := job.Units.Await(ctx, 0); err == nil; u, err = job.Units.Await(ctx, u.Nth+1) {
					p := transcode.Picture{Unit: u, Dated: u.Nth%2 == 0}
					p.ID.Ticks, p.Damaged = int64(u.Nth)*3000, p.Dated
					job.Reports.Picture(p)
					for _, nth := range []int{u.Nth, u.Nth + 1, -1} {
						job.Reports.Frame(transcode.Frame{Nth: nth, Keyframe: true, Data: []byte("wrong")})
					}
				}
			})
		}, secret)
		time.Sleep(3 * time.Second)
		f := z.fly("drone", 30, false) // whose viewer fails the test at such a frame
		time.Sleep(2 * time.Second)
		if made := f.crew.TakeStats().Frames; made[0] > 0 || !f.crew.Away() {
			t.Errorf("frames: %v; away: %v", made, f.crew.Away())
		}
	})
}

func TestAHelperGivesBackTheCoresOfAGatewayThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		h := z.add(0, func(*helper) {}, secret)
		time.Sleep(3 * time.Second)
		z.fly("drone", 30, false)
		time.Sleep(time.Second)
		h.cutOff.Store(true)
		before := h.left()
		time.Sleep(silence + time.Second)
		if before > h.plan-1 || h.left() < h.plan-0.001 {
			t.Errorf("it had %v cores left, and has %v", before, h.left())
		}
	})
}

func TestVersion1IsReadAndWrittenAsItWas(t *testing.T) {
	lines := strings.Fields(string(testkit.Must(os.ReadFile("testdata/v1.jsonl"))))
	for i, message := range []any{new(State), new(opening), new(work), new(report), new(report), new(report)} {
		if err := json.Unmarshal([]byte(lines[i]), message); err != nil {
			t.Fatal(err)
		}
		if again := string(testkit.Must(json.Marshal(message))); again != lines[i] {
			t.Errorf("%s has become %s", lines[i], again)
		}
	}
	const name = "5a7e9b15223f981c.transcoding.invalid"
	if got := testkit.Must(certificateOf(secret)).Leaf.DNSNames[0]; got != name {
		t.Errorf("the secret's certificate is for %s", got)
	}
	var sent, read encode.Ladder
	if err := errors.Join(sent.UnmarshalText([]byte("180p12:50kbps,720p15:1.234567Mbps,2160p:20Mbps")), read.UnmarshalText([]byte(sent.String()))); err != nil || !slices.Equal(sent, read) {
		t.Errorf("the layers %v have become %v: %v", sent, read, err)
	}
}

func TestAPeerOfAnotherVersionIsNamedAsSuch(t *testing.T) {
	p := &peer{life: t.Context(), address: "helper:7935", peers: &Peers{web: &http.Client{Transport: notFound{}}}}
	if _, err := p.ask(); err != errVersion {
		t.Error(err)
	}
}

type notFound struct{}

func (notFound) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(strings.NewReader("404 page not found"))}, nil
}

func TestAPeerIsAHostAndAPort(t *testing.T) {
	for name, good := range map[string]bool{
		"gateway-2:7935": true, net.JoinHostPort("::1", "7935"): true,
		"gateway-2": false, ":7935": false, "gateway-2:0": false, "gateway-2:70000": false, "https://gateway-2:7935": false, "": false,
	} {
		if err := CheckNames([]string{name}); (err == nil) != good {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestTheOtherClockIsFollowedThroughDelayAndDrift(t *testing.T) {
	var c otherClock
	origin := time.Unix(1000, 0)
	for sent := time.Duration(0); sent < 10*time.Hour; sent += time.Second {
		ours := origin.Add(sent + sent/5000) // 200 parts in a million
		delay := map[bool]time.Duration{true: 300 * time.Millisecond}[sent%(5*time.Second) != 0]
		if c.hear(ours.Add(delay), sent); c.origin.Add(sent).Sub(ours).Abs() > 5*time.Millisecond {
			t.Fatalf("after %v it is out by %v", sent, c.origin.Add(sent).Sub(ours))
		}
	}
}
