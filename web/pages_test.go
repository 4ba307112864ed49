package web_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

// relay is a running `steadycast relay`, and the signer of its tokens.
type relay struct {
	t       *testing.T
	url     string
	signer  *token.Signer
	process *os.Process
	admin   string // its address, if it was given --admin
}

func startRelay(t *testing.T) relay {
	r, _ := startRelayWith(t, token.NewSigner())
	return r
}

// startPair starts a cluster of two.
func startPair(t *testing.T) (first, second relay) {
	t.Setenv("STEADYCAST_SECRET", string(token.NewSecret()))
	first, bus := startRelayWith(t, token.NewSigner(), "--bus-listen=127.0.0.1:0")
	second, _ = startRelayWith(t, first.signer, "--bus-listen=127.0.0.1:0", "--bus-routes="+bus)
	return first, second
}

func startRelayWith(t *testing.T, signer *token.Signer, flags ...string) (r relay, bus string) {
	keys := filepath.Join(t.TempDir(), "keys.pub")
	must(t, os.WriteFile(keys, signer.PublicPEM(), 0o600))
	process := exec.CommandContext(t.Context(), filepath.Join(binaries, "steadycast"),
		"relay", "--listen=127.0.0.1:0", "--udp=127.0.0.1:0", "--announce", "--log-level=warn", "--keys", keys)
	process.Args, process.Stderr = append(process.Args, flags...), t.Output()
	out, err := process.StdoutPipe()
	must(t, err)
	must(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // it is killed when the test's context ends
	var announced struct{ URL, Bus, Admin string }
	must(t, json.NewDecoder(out).Decode(&announced))
	return relay{t, announced.URL, signer, process.Process, announced.Admin}, announced.Bus
}

func (r relay) token(grant token.Grant, life time.Duration) string {
	text, err := r.signer.Sign("ada", grant, time.Now().Add(life))
	must(r.t, err)
	return text
}

// page returns the address of one of the relay's pages, with a token for everything.
func (r relay) page(path string) string {
	return r.url + path + "#token=" + r.token(token.Everything, time.Hour)
}

func (r relay) publish(name string) *client.Publisher {
	publisher, err := footage.Pipeline().Camera(0).Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: name, Token: r.token(token.Everything, time.Hour),
	})
	must(r.t, err)
	r.t.Cleanup(func() { publisher.Close() })
	return publisher
}

func TestTheWallServesTheFocusedCameraFirstAndWorksByKeyboard(t *testing.T) {
	r := startRelay(t)
	r.publish("a")
	r.publish("b")
	b := open(t, r.page("/"))
	wall := func(want string) {
		t.Helper()
		b.await(fmt.Sprintf("players().map((p) => `${p.camera}:${liveHeight(p)}`).join(' ') === %q", want))
	}
	b.await(`cameras.children.length === 2`)
	b.run(`cameras.querySelector('button').click()`)
	wall("a:720")
	b.press("w")
	b.press(kb.ArrowRight)
	wall("a:180 b:720")
	b.press("q")
	wall("a:180 b:360")
	b.await(`part('reduced', players()[1]).textContent.includes('You have limited')`)
	b.press("f")
	filling := `document.fullscreenElement?.querySelector('.focused[camera=%s]')?.clientHeight === innerHeight`
	b.await(fmt.Sprintf(filling, "b"))
	b.press(kb.ArrowRight)
	wall("a:360") // the limit is on the link, whichever camera is watched
	b.await(fmt.Sprintf(filling, "a"))
	b.press("f")
	b.await(`!document.fullscreenElement`)
}

func TestAWallOnAThinLinkPausesItsSmallPicturesForTheFocusedOne(t *testing.T) {
	b := open(t, startDemo(t).url+"/wall#camera=pipeline-north&wall=pipeline-east&wall=pipeline-south")
	squeeze := func(kbps int) {
		b.run(`fetch('network', { method: 'PUT', body: JSON.stringify({ place: 'office', capacity: %d000 }) })`, kbps)
	}
	const focused = `document.querySelector('.focused')`
	all := `players().length === 3 && players().every((p) => liveHeight(p) === (p === ` + focused + ` ? 720 : 180))`
	b.await(all)
	squeeze(500)
	b.await(`players().filter((p) => part('headline', p).textContent === 'Paused' && !p.state.moving).length === 2 && liveHeight(` + focused + `) === 180`)
	squeeze(8000)
	b.await(all)
}

func TestAStillCarriesItsCameraAndCaptureTime(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/"))
	b.await(`liveHeight() === 720`)
	before := time.Now()
	still := eval[struct {
		Name  string
		Width int
	}](b, `players()[0].still().then(async (file) => ({ name: file.name, width: (await createImageBitmap(file)).width }))`)
	captured, err := time.Parse("mast_2006-01-02T150405.000Z.png", still.Name)
	must(t, err)
	if still.Width != 1280 || captured.Before(before.Add(-time.Second)) || captured.After(time.Now()) {
		t.Errorf("a still taken at %v is %+v", before.UTC(), still)
	}
}

func TestAStoppedCameraIsMarkedAndComesBack(t *testing.T) {
	r := startRelay(t)
	first := r.publish("mast")
	b := open(t, r.page("/"))
	b.await(`liveHeight()`)
	first.Close()
	b.await(`part('badge').textContent === 'NOT LIVE' && part('cause').textContent.includes('camera')`)
	r.publish("mast") // with a clock that has nothing to do with the first one's
	b.await(`liveHeight()`)
}

func TestAVerySmallTileSaysWhyItIsDark(t *testing.T) {
	r := startRelay(t)
	b := open(t, r.url+"/healthz")
	b.run(`import('/static/player.js')`)
	b.run(`document.body.append(Object.assign(document.createElement('steadycast-player'), { camera: 'mast', token: %q, style: 'width: 140px' }))`, r.token(token.Everything, -time.Hour))
	b.await(`part('cause').textContent.includes('expired')`)
	if !eval[bool](b, `(({ height, bottom }) => height > 0 && bottom <= players()[0].getBoundingClientRect().bottom)(part('cause').getBoundingClientRect())`) {
		t.Error("its cause cannot be seen")
	}
}

func TestThePagesAskForATokenAndSayWhatIsWrongWithIt(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.url+"/#token="+r.token(token.Everything, -time.Hour))
	b.await(`notice.textContent.includes('expired') && notice.querySelector('input') && !players().length`)
	must(t, b.Do(chromedp.Navigate(r.page("/")), chromedp.WaitReady("steadycast-player"))) // a new link, in the same tab

	b = open(t, r.url+"/cluster#token="+r.token(token.Grant{Watch: []string{"*"}}, time.Hour))
	b.await(`notice.querySelector('input') && !document.querySelector('table')`)
}

func TestAPlayerOutlivesItsTokenOnlyIfGivenANewOne(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.url+"/healthz")
	b.run(`import('/static/player.js')`)
	brief := r.token(token.Everything, 8*time.Second)
	b.run(`for (const _ of 'ab') document.body.append(Object.assign(document.createElement('steadycast-player'), { camera: 'mast', token: %q, maxLayer: 0, style: 'width: 400px' }))`, brief)
	b.await(`players().every((p) => liveHeight(p))`)
	session := eval[int](b, `players()[0].state.session`)
	b.run(`players()[0].token = %q`, r.token(token.Everything, time.Hour))
	b.await(`!liveHeight(players()[1]) && part('cause', players()[1]).textContent.includes('expired')`)
	b.await(fmt.Sprintf(`liveHeight() && players()[0].state.session === %d`, session))
}

func TestAPageCanRedialAllNight(t *testing.T) {
	b := open(t, startRelay(t).url+"/healthz")
	b.run(`import('/static/player/peer.js').then(async ({ Peer }) => {
		for (let dials = 0; dials < 700; dials++) {
			const peer = new Peer();
			peer.connection.addTransceiver('audio', { direction: 'recvonly' });
			peer.connection.createDataChannel('control');
			await new Promise((onEnd) => peer.offer({ url: '/whep/mast', onEnd }));
			peer.close();
		}
	})`)
}

func TestTheOperatorSeesWhyAViewerIsOnItsLayer(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	viewer := open(t, r.page("/"))
	viewer.await(`liveHeight()`)
	viewer.press("q")
	b := open(t, r.page("/cluster"))
	b.await(`relays.textContent.includes('Ready') && cameras.textContent.includes('mast') && viewers.querySelector('button')?.textContent === 'ada'`)
	b.run(`viewers.querySelector('button').click()`)
	b.await(`why.textContent.startsWith('Medium: the viewer asked for no more') && plots.textContent.includes('measured')`)
}

func TestThePagesFitAPhone(t *testing.T) {
	d := startDemo(t)
	for _, url := range []string{d.url, d.url + "/wall#wall=pipeline-east&wall=pipeline-south", d.url + "/cluster"} {
		b := open(t, url)
		must(t, b.Do(chromedp.EmulateViewport(360, 740, chromedp.EmulateTouch)))
		b.await(`players().length ? players().every((p) => liveHeight(p)) : document.querySelector('table')`)
		if width := eval[int](b, `document.documentElement.scrollWidth`); width > 360 {
			t.Errorf("%s is %d pixels wide on a screen of 360", url, width)
		}
		b.Close()
	}
}

func TestAPageThatIsOpenedBeforeAnyCameraOutlivesItsRelay(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	first, second := startPair(t)
	const note = `window.answers = ''; const working = fetch;
		window.fetch = (...request) => working(...request).then((r) => (r.clone().text().then((text) => (answers += text), () => {}), r))`
	b := openAfter(t, note, first.page("/"))
	b.await(fmt.Sprintf(`answers.split(%q).length > 2`, second.url))
	must(t, first.process.Kill())
	second.publish("turbine")
	b.await(`cameras.textContent.includes('turbine')`)
}
