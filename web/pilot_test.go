package web_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// seeInspection keeps a page's WebSockets, lets a test hide the page, and compares pictures.
const seeInspection = seeRecording + `;
	globalThis.sockets = [];
	globalThis.WebSocket = class extends WebSocket { constructor(...all) { super(...all); sockets.push(this); } };
	globalThis.openTo = () => sockets.filter(({ readyState }) => readyState === 1).map(({ url }) => url.replace('ws', 'http').split('/api')[0]);
	globalThis.hide = (value) => document.dispatchEvent(new Event('visibilitychange'), Object.defineProperty(document, 'hidden', { value, configurable: true }));
	globalThis.thumbnail = (picture) => {
		const pen = Object.assign(new OffscreenCanvas(64, 36).getContext('2d'), { imageSmoothingQuality: 'high' });
		pen.drawImage(picture, 0, 0, 64, 36);
		return [...pen.getImageData(0, 0, 64, 36).data];
	};
	globalThis.clickAt = (element, x, y) => {
		const { left, top, width, height } = element.getBoundingClientRect();
		element.dispatchEvent(new MouseEvent('click', { bubbles: true, clientX: left + x * width, clientY: top + y * height }));
	};`

func distance(a, b []int) (sum int) {
	for i := range a {
		sum += (a[i] - b[i]) * (a[i] - b[i])
	}
	return sum
}

func (w *workplace) tokenOf(name string, grant token.Grant) string {
	text, err := w.relays[0].signer.Sign(name, grant, time.Now().Add(time.Hour))
	must(w.t, err)
	return text
}

// tell sends the pilot a message, and waits for what the expert is told of it.
func (b tab) tell(text, status string) {
	b.t.Helper()
	began := time.Now()
	b.run(`$('#pilot').open = true; $('#pilot-text').value = %q; $('#pilot form').requestSubmit()`, text)
	b.await(fmt.Sprintf(`$('#pilot-sent li').textContent.includes(%q)`, status))
	b.t.Logf("%q: %q after %v", text, status, time.Since(began).Round(time.Millisecond))
}

// awaitFrames waits for more than can have been on their way.
func (b tab) awaitFrames(count int) {
	b.t.Helper()
	b.run(`globalThis.drawn = 0; globalThis.counting ??= addEventListener('frame', () => drawn++, true) ?? true`)
	b.await(fmt.Sprintf(`drawn >= %d && movingHeight()`, count))
}

func TestAPilotIsShownTheFrameThatWasPointedAtAndThePhonesCameraAndMessagesOutliveRelays(t *testing.T) {
	w := startWorkplace(t, time.Hour, "--plain-http")
	expert := openAfter(t, seeInspection, w.url+"/#camera=mast&max-layer=0&token="+w.tokenOf("<i>Ada", token.Grant{Watch: []string{"mast*"}, Inspection: token.Inspection{Direct: []string{"mast*"}}}))
	expert.await(`movingHeight() && $('#pilot')`)
	expert.tell("Anybody?", "no pilot’s page is open")

	pilot := w.tokenOf("<b>Bo", token.Grant{Publish: []string{"mast-phone"}, Inspection: token.Inspection{Pilot: []string{"mast"}}})
	phone := openAfter(t, seeInspection, w.relays[1].url+"/pilot#token="+pilot, chromedp.Flag("use-fake-device-for-media-stream", "fps=10"), chromedp.Flag("use-fake-ui-for-media-stream", true))
	phone.await(`$('#line').className === 'good' && new Set(openTo()).size === 2 && !location.href.includes('eyJ')`)
	expert.await(`$('#pilot-presence').textContent.includes('On the screen of: <b>Bo')`)

	const markup = `<img src=x onerror=alert(1)> & left`
	expert.run(`players()[0].skip(-500)`)
	held := eval[[]int](expert, `thumbnail(part('past'))`)
	expert.press("p")
	expert.await(`$('#marker')`)
	expert.run(`$('#marker-text').value = %q`, markup)
	expert.look("point")
	expert.run(`clickAt($('#marker canvas'), 0.25, 0.75)`)
	expert.press(kb.Enter)
	expert.await(`$('#pilot-sent li').textContent.includes('Shown to <b>Bo') && !$('#pilot :is(img, b)')`)
	phone.await(fmt.Sprintf(`$('#directions bdi').textContent === %q && $('#directions small').textContent.includes('<i>Ada') && $('#directions').querySelectorAll('img, i').length === 2`, markup))
	phone.await(`((ring, picture) => Math.hypot((ring.x + ring.width / 2 - picture.x) / picture.width - 0.25, (ring.y + ring.height / 2 - picture.y) / picture.height - 0.75) < 0.01)(
		$('.ringed i').getBoundingClientRect(), $('.ringed img').getBoundingClientRect())`)
	shown := eval[[]int](phone, `thumbnail($('.ringed img'))`)
	for _, step := range []int{-1, 2} {
		expert.run(`players()[0].step(%d)`, step)
		if own, next := distance(shown, held), distance(shown, eval[[]int](expert, `thumbnail(part('past'))`)); own >= next {
			t.Errorf("the pilot's picture differs by %d from the frame that was pointed at, and by %d from its neighbour", own, next)
		}
	}
	expert.press(kb.Escape)

	phone.run(`hide(true)`)
	expert.tell("Are you there?", "not on its screen yet")
	phone.run(`hide(false)`)
	expert.await(`$('#pilot-sent li').textContent.includes('Shown')`)
	expert.look("directing")

	phone.run(`$('#publish').click()`)
	phone.await(`$('#sending').textContent === 'Sending as mast-phone. It is not recorded.'`)
	phone.look("pilot")
	call(phone, emulation.SetDeviceMetricsOverride, emulation.SetDeviceMetricsOverrideParams{Width: 844, Height: 390, DeviceScaleFactor: 1})
	expert.await(`$('[data-key=mast-phone]')`)
	expert.run(`$('[data-key=mast-phone]').click()`)
	expert.await(`players()[0].camera === 'mast-phone' && movingHeight()`)

	// The phone's page, its camera and its first line are all of this relay.
	must(t, w.relays[1].process.Signal(syscall.SIGSTOP))
	expert.tell("One is paused", "Shown")
	expert.awaitFrames(15)
	w.kill(w.relays[1].url)
	w.kill(w.relays[0].url)
	killed := time.Now()
	expert.tell("Two are dead", "Shown")
	expert.awaitFrames(15)
	t.Logf("the phone's picture has moved again for 15 frames, %v after the kill", time.Since(killed).Round(time.Millisecond))
	if got, want := eval[string](phone, `[...document.querySelectorAll('#directions bdi')].map((text) => text.textContent).join('|')`), "Two are dead|One is paused|Are you there?|"+markup; got != want {
		t.Errorf("the phone has %q, and should have %q", got, want)
	}
}

func TestAPilotSignsInAndChoosesOnlyAmongTheirOwnCameras(t *testing.T) {
	w := startWorkplace(t, 8*time.Second, "--plain-http")
	phone := openAfter(t, seeInspection, w.url+"/pilot#camera=vault")
	phone.signInAs("bo+pilots", func() {})
	phone.reach(`notice.textContent.includes('may not open the pilot’s page of vault') && !$('#pick').hidden`)
	phone.look("pilot-choose")
	phone.leave(`$('#camera').value = 'mast'; $('#pick').requestSubmit()`)
	phone.reach(`$('#line')?.className === 'good' && $('#own').hidden`)
	phone.run(`globalThis.gaps = 0; setInterval(() => { gaps += !openTo().length; }, 5)`)
	phone.await(`new Set(sockets.map(({ url }) => url)).size > 1 && sockets.length >= 6 && openTo().length === 2`)
	if gaps := eval[int](phone, `gaps`); gaps > 0 {
		t.Errorf("renewals left the phone with no connection at %d looks", gaps)
	}
}
