package server_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/jpeg"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/directing"
	"github.com/steadycast/steadycast/internal/server/signin/signintest"
)

func directs(camera string) token.Grant {
	return token.Grant{Watch: []string{camera}, Inspection: token.Inspection{Direct: []string{camera}}}
}

func pilots(camera string) token.Grant {
	return token.Grant{Inspection: token.Inspection{Pilot: []string{camera}}}
}

func greyJPEG(width, height int) []byte {
	var file bytes.Buffer
	jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, width, height)), nil)
	return file.Bytes()
}

func pointerAt(width int, x float64) string {
	return string(testkit.Must(json.Marshal(directing.Draft{Pointer: &directing.Pointer{JPEG: greyJPEG(width, 8), X: &x, Y: &x}})))
}

// phone is a pilot's connection, which shows all that it is sent.
type phone struct {
	status int

	mu     sync.Mutex
	got    []directing.Direction
	ending string
}

func (f *firm) phone(r relay, camera, bearer string) *phone {
	socket, _, err := websocket.Dial(f.Context(), r.url+"/api/pilot/"+camera, &websocket.DialOptions{HTTPHeader: http.Header{"Authorization": {"Bearer " + bearer}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { socket.CloseNow() })
	var greeting struct {
		Status int
		Error  string
	}
	wsjson.Read(f.Context(), socket, &greeting)
	p := &phone{status: greeting.Status, ending: greeting.Error}
	go func() {
		for report := (directing.Report{Visible: true}); ; wsjson.Write(f.Context(), socket, report) {
			var notice struct {
				Direction *directing.Direction
				Error     string
			}
			if wsjson.Read(f.Context(), socket, &notice) != nil {
				return
			}
			p.mu.Lock()
			if p.ending += notice.Error; notice.Direction != nil {
				p.got, report.Held = append(p.got, *notice.Direction), append(report.Held, notice.Direction.ID)
				report.Shown = report.Held
			}
			p.mu.Unlock()
		}
	}()
	return p
}

func (p *phone) state() (texts, ending string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.got {
		texts += fmt.Sprintf("[%s, of %s, from %s]", d.Text, d.Camera, d.From)
	}
	return texts, p.ending
}

func (f *firm) awaitDirected(r relay, camera, bearer, body string, want directing.State) {
	f.Helper()
	eventually(f.T, fmt.Sprintf("%s is %s", body, want), func() bool {
		return strings.Contains(call("POST", r.url+"/api/directions/"+camera, bearer, body).body, `"state":"`+string(want)+`"`)
	})
}

func TestOnlyThoseWithTheRightDirectAPilotOrReadWhatOneIsSent(t *testing.T) {
	f := newFirm(t)
	provider := signintest.Start(t, `{experts: {watch: [drone], direct: true, share: true}, others: {watch: [mast]}, pilots: {pilot: [drone]}}`)
	r := f.start(server.Config{SignIn: provider.Config, Store: t.TempDir(), Share: true})
	s := sharer{firm: f, relay: r}
	ada := provider.SignIn("ada", "experts", "others")
	link := s.link(ada, liveTerms("drone", time.Hour)).Token
	blind := token.Grant{Publish: []string{"drone"}, Inspection: token.WholeInspection}
	for who, bearer := range map[string]string{"a watcher, publisher and operator": f.token(token.Everything), "a guest": link, "a pilot": f.token(pilots("drone")), "one who cannot watch": f.token(blind)} {
		f.wantAnswer(who+" directs", s.ask("POST", "/api/directions/drone", bearer, `{"text": "Land"}`), 403, "direct the pilot of drone")
		f.wantAnswer(who+" looks for pilots", s.ask("GET", "/api/directions/drone", bearer, ""), 403, "direct the pilot of drone")
	}
	f.wantAnswer("another group's camera", s.ask("POST", "/api/directions/mast", ada, `{"text": "Land"}`), 403, "none of your groups")
	f.wantAnswer("a client as a peer", s.ask("POST", "/peer/directions/drone", ada, `{"camera": "drone", "text": "Land"}`), 401, "")
	for who, bearer := range map[string]string{"a watcher, publisher and operator": f.token(token.Everything), "an expert": ada, "another's pilot": f.token(pilots("mast"))} {
		if got := f.phone(r, "drone", bearer); got.status != http.StatusForbidden {
			t.Errorf("%s opens the pilot's page, and gets %d", who, got.status)
		}
	}
	f.wantAnswer("a pilot watches", s.ask("POST", "/whep/drone", provider.SignIn("bo", "pilots"), ""), 403, "")

	withCamera := pilots("drone")
	withCamera.Publish = []string{"drone-phone"}
	bo, publisher, other := f.phone(r, "drone", provider.SignIn("bo", "pilots")), f.phone(r, "drone", f.token(withCamera)), f.phone(r, "mast", f.token(pilots("mast")))
	f.awaitDirected(r, "drone", ada, `{"id": "the-first", "text": "<b>Left"}`, directing.Shown)
	eventually(t, "both pilots have it", func() bool {
		first, _ := bo.state()
		second, _ := publisher.state()
		return first != "" && second != ""
	})
	f.awaitDirected(r, "drone-phone", f.token(directs("drone-phone")), `{"id": "the-second", "text": "Closer"}`, directing.Shown)
	const left = "[<b>Left, of drone, from ada]"
	for p, want := range map[*phone]string{bo: left, publisher: left + "[Closer, of drone-phone, from tester]", other: ""} {
		if got, _ := p.state(); got != want {
			t.Errorf("a phone has %q, and should have %q", got, want)
		}
	}
}

func TestADirectionFindsItsPhoneOnAnotherRelayOnceAndNotAfterARevocation(t *testing.T) {
	f := newFirm(t)
	first := f.start(server.Config{BusListen: "127.0.0.1:0", StateDir: t.TempDir()})
	second := f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{first.Addrs().Bus}, StateDir: t.TempDir()})
	expert, pilot := f.token(directs("drone")), testkit.Must(f.signer.Sign("bo", pilots("drone"), time.Now().Add(time.Hour)))
	f.awaitDirected(second, "drone", expert, `{"text": "Anybody?"}`, directing.NoPilot)
	p := f.phone(second, "drone", pilot)
	for _, r := range []relay{first, first, second} {
		f.awaitDirected(r, "drone", expert, `{"id": "the-same", "text": "Left"}`, directing.Shown)
	}
	eventually(t, "bo is revoked", func() bool {
		return strings.Contains(call("POST", first.url+"/api/revocations", f.token(token.Everything), `{"kind": "name", "id": "bo"}`).body, `"confirmed":true`)
	})
	f.awaitDirected(first, "drone", expert, `{"text": "Secret"}`, directing.NoPilot)
	eventually(t, "the phone is told why", func() bool { _, ending := p.state(); return strings.Contains(ending, "revoked") })
	if got, _ := p.state(); got != "[Left, of drone, from tester]" {
		t.Errorf("the phone has %q", got)
	}
	second.Close()
	f.awaitDirected(first, "drone", expert, `{"text": "Anybody?"}`, directing.Unreached)
}

func TestABadDirectionIsRefusedWithItsFaultAndTooManyAtOnce(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	whole := greyJPEG(64, 64)
	cut := testkit.Must(json.Marshal(directing.Draft{Pointer: &directing.Pointer{JPEG: whole[:len(whole)-10]}}))
	for body, want := range map[string]string{
		``: "send JSON", `{"txt": "a"}`: "txt", `{"text": " "}`: "needs a text", `{"text": "a\u2028b"}`: "U+2028", `{"text": "a", "id": "x"}`: "its id",
		`{"text": "a", "from": "the boss"}`: "from", `{"pointer": {"jpeg": "PHN2Zz4="}}`: "must be a JPEG",
		`{"text": "` + strings.Repeat("é", 201) + `"}`: "201 characters", `{"text": "` + strings.Repeat("a", 200<<10) + `"}`: "128 KB",
		strings.Replace(pointerAt(8, 0), `,"y":0`, "", 1): "needs x and y", `{"text": "a"} x`: "follows the JSON",
		pointerAt(1921, 0): "1921×8", pointerAt(8, 1.5): "from 0 to 1", string(cut): "cut short",
	} {
		f.wantAnswer(fmt.Sprintf("%.40s", body), call("POST", r.url+"/api/directions/drone", f.token(directs("drone")), body), 400, want)
	}
	eager := f.token(directs("drone"))
	for sent := 0; call("POST", r.url+"/api/directions/drone", eager, `{"text": "a"}`).StatusCode != http.StatusTooManyRequests; sent++ {
		if sent == 1000 {
			t.Fatal("there is no limit")
		}
	}
	f.awaitDirected(r, "drone", f.token(directs("drone")), `{"text": "a"}`, directing.NoPilot)
	pilot := f.token(pilots("drone"))
	for n := range 9 {
		if got := f.phone(r, "drone", pilot); (got.status == http.StatusTooManyRequests) != (n == 8) {
			t.Errorf("connection %d gets %d", n, got.status)
		}
	}
}
