package web_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// gateStills counts the requests for stills, and keeps each waiting between shut() and release().
const gateStills = `;
	globalThis.asked = 0;
	globalThis.shut = () => { globalThis.gate = new Promise((resolve) => { globalThis.release = resolve; }); asked = 0; };
	globalThis.fetch = ((real) => async (url, options) => {
		if (String(url).includes('/still/')) await new Promise((resolve) => { asked++; gate.then(resolve); options.signal.onabort = resolve; });
		return real(url, options);
	})(fetch);`

func TestAStillThatIsOnItsWayIsNeitherLostNorClaimedOfAnotherFrame(t *testing.T) {
	r := startRelay(t)
	r.photograph(r.url) // whose stills are 64 wide
	r.publish("yard")
	b := openAfter(t, keepSaved+gateStills, r.page("/")+"&camera=mast&max-layer=0")
	b.await(`movingHeight() && part('hold') && document.querySelector('[data-key=yard]')`)
	b.run(`framesLater(10).then(() => players()[0].hold()).then(shut)`)

	b.press("e")
	b.await(`asked`)
	b.run(`players()[0].step(-1).then(release)`)
	b.await(`!part('sharpening').hasAttribute('data-busy')`)
	if said := eval[string](b, `part('outcome').textContent`); strings.Contains(said, "Shown") {
		t.Errorf("after a step during the fetch, the page says %q", said)
	}
	b.press("e")
	b.await(`part('outcome').textContent.includes('Shown at 64×36')`)
	if said := eval[string](b, `players()[0].step(-1).then(() => part('outcome').textContent)`); said != "" {
		t.Errorf("after a step from a sharp frame, the page says %q", said)
	}

	b.run(`shut()`)
	for _, key := range []string{"e", "s", "s"} {
		b.press(key)
	}
	b.await(`asked`)
	b.run(`document.querySelector('[data-key=yard]').click()`)
	b.await(`players()[0].camera === 'yard' && movingHeight() && (asked > 1 || saved.length)`)
	b.run(`release()`)
	b.await(`saved.length`)
	b.run(`framesLater(10)`)
	if file, files := eval[savedStill](b, `opened(saved[0])`), eval[int](b, `saved.length`); file.Width != 64 || !strings.HasPrefix(file.Name, "mast_") || files != 1 {
		t.Errorf("%d files were saved, and the first is %s, %d wide", files, file.Name, file.Width)
	}
}

func TestAChangeOfDelayKeepsThePastOfAPictureThatHasStopped(t *testing.T) {
	t.Setenv("STEADYCAST_MAX_DELAY", "3s")
	r := startRelay(t)
	r.publish("mast")
	b := openAfter(t, seeHeld, r.page("/")+"&camera=mast")
	b.await(`movingHeight() && part('hold') && !part('delay').hidden`)
	b.run(`framesLater(20)`)
	must(t, r.process.Kill())
	b.await(`players()[0].state.age > 1500 && players()[0].state.silent`)
	if !eval[bool](b, `part('offer').hidden`) {
		t.Error("a delay is offered, though no relay answers")
	}
	b.press("d")
	b.await(`players()[0].delay`)
	if kept := eval[int](b, `players()[0].step(-5).then(({ count }) => count, () => 0)`); kept < 20 {
		t.Errorf("%d frames are kept", kept)
	}
}

func TestALinkThatIsOpenedIsNotWrittenOverBeforeThePageReloads(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	r.publish("yard")
	b := openAfter(t, "", r.page("/")+"&camera=mast")
	b.await(`players()[0]?.camera === 'mast' && document.querySelector('[data-key=yard]')`)
	b.run(`(location.hash = '#camera=yard', document.getElementById('even').click())`)
	b.await(`players()[0]?.camera === 'yard'`)
}

func TestAPlayerFallsBackOnItsEarlierToken(t *testing.T) {
	for name, prelude := range map[string]string{"by WebRTC": "", "by WebSocket": "delete globalThis.RTCPeerConnection"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("STEADYCAST_MAX_DELAY", "3s")
			r := startRelay(t)
			r.publish("mast")
			b := openAfter(t, prelude, r.page("/")+"&camera=mast")
			b.await(`movingHeight() && !part('delay').hidden`)
			b.run(`players()[0].token += 'x'`)
			b.press("d") // which joins again
			b.await(`players()[0].state.delayed && players()[0].state.moving`)
		})
	}
}

func TestATapOnAPlusShowsItsTickAtOnce(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := openAfter(t, "", r.page("/"))
	must(t, b.Do(chromedp.EmulateViewport(900, 800, chromedp.EmulateMobile, chromedp.EmulateTouch)))
	const plus = `document.querySelector('[data-key="Keep mast on the wall"]')`
	b.await(plus)
	b.run(`addEventListener('click', () => { globalThis.atTheTap = ` + plus + `.textContent; })`)
	at := eval[[2]float64](b, `((box) => [box.x + box.width / 2, box.y + box.height / 2])(`+plus+`.getBoundingClientRect())`)
	b.touch(at[1], [2]float64{at[0], at[0]})
	b.await(`globalThis.atTheTap`)
	if got := eval[string](b, `atTheTap`); got != "✓" {
		t.Errorf("it shows %q", got)
	}
}
