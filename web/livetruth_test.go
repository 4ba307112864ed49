package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestASaveThatFollowsAJumpIsOfTheFrameThatWasJumpedTo(t *testing.T) {
	r := startRelay(t)
	publishCards([]relay{r}, 0, "lens", client.Capture, nil)
	b := openAfter(t, keepSaved, r.page("/")+"&max-layer=0")
	b.await(`movingHeight() && part('hold')`)
	b.awaitFrames(30)
	// The frames to compare are taken by the same keys, with time to decode each.
	for _, keys := range []string{"j", "."} {
		b.run(`saved.length = 0; for (const key of [%q, 's', '.']) players()[0].press(key, { shiftKey: key === 's' })`, keys)
		b.await(`saved.length && part('track').ariaBusy === 'false'`)
		still, want := eval[savedStill](b, `opened(saved[0])`), eval[heldFrame](b, `players()[0].step(-1).then(seen)`)
		if got := readCard(t, still.PNG); got != readCard(t, want.PNG) {
			t.Errorf("after %q, %+v was saved, want %+v", keys, got, readCard(t, want.PNG))
		}
	}
	b.press("q")
	b.await(`players()[0].maxLayer === 0`)
}

func TestAPausedPictureSaysSoOnlyWhileThatIsWhyItHasStopped(t *testing.T) {
	r := startRelay(t)
	yard := r.publish("yard")
	r.publish("mast")
	r.publish("dock")
	near, way := r.behind(netem.Spec{Lane: netem.Lane{Capacity: 20_000_000}, Delay: 10 * time.Millisecond})
	b := open(t, near.page("/")+"&camera=mast&wall=yard&wall=dock")
	b.await(`players().length === 3 && players().every(movingHeight)`)
	way.Reshape(netem.Spec{Lane: netem.Lane{Capacity: 500_000}, Delay: 10 * time.Millisecond})
	says := func(camera, headline string) string {
		return fmt.Sprintf(`part('headline', players().find((p) => p.camera === %q)).textContent === %q`, camera, headline)
	}
	b.await(says("yard", "Paused") + " && " + says("dock", "Paused"))
	yard.Close()
	b.await(says("yard", "Picture stopped") + " && " + says("dock", "Paused"))
}

func TestASecondTapOnTheSameSpotRepeatsTheFirstAndNamesDifferOnAPhone(t *testing.T) {
	r := startRelay(t)
	for _, name := range []string{"drone-turbine-2", "drone-turbine-10"} {
		r.publish(name)
	}
	b := openAfter(t, seeRecording, r.page("/")+"&camera=drone-turbine-2&wall=drone-turbine-10&max-layer=1.5")
	must(t, b.Do(chromedp.EmulateViewport(390, 800, chromedp.EmulateMobile, chromedp.EmulateTouch)))
	const focused = `$('.focused')`
	b.await(`players().length === 2 && players().every(movingHeight) && part('closer', ` + focused + `) && part('quality', ` + focused + `).textContent === 'Up to Medium'`)
	b.await(`[...document.querySelectorAll('#cameras button[title^=drone]')].map((one) => one.title).join() === 'drone-turbine-2,drone-turbine-10'`)
	b.run(`globalThis.endIsShown = (player) => {
		const [name, last] = [part('name', player), new Range()];
		last.setStart(name.firstChild, player.camera.length - 2);
		last.setEnd(name.firstChild, player.camera.length);
		const [box, end] = [name, last].map((one) => one.getBoundingClientRect());
		return end.left >= box.left && end.right <= box.right;
	}`)
	for _, size := range [][2]int64{{800, 390}, {390, 800}} {
		must(t, b.Do(chromedp.EmulateViewport(size[0], size[1], chromedp.EmulateMobile, chromedp.EmulateTouch)))
		b.await(fmt.Sprintf(`innerWidth === %d && players().every(endIsShown)`, size[0]))
		b.shoot(fmt.Sprint("names-", size[0]))
	}
	b.press("g")
	b.await(`players().every(endIsShown) && part('quality', ` + focused + `).checkVisibility()`)
	b.shoot("names-grid")
	b.press("g")

	tapTwice := func(id, after string) {
		x, y := b.point(fmt.Sprintf(`part(%q, %s)`, id, focused), 0.5)
		at := time.Now() // the taps are dated, so that a busy machine cannot part them
		for i := range 2 {
			when := input.TimeSinceEpoch(float64(at.UnixMilli()+400*int64(i)) / 1000)
			call(b, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: x, Y: y}}, Timestamp: when})
			call(b, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}, Timestamp: when})
			b.await(after)
			time.Sleep(400 * time.Millisecond)
		}
	}
	tapTwice("closer", `part('frame', `+focused+`).hasAttribute('data-zoomed')`)
	b.await(`part('whole', ` + focused + `).textContent === '2×'`)
	b.run(`globalThis.presses = 0; part('rewind', %s).addEventListener('click', () => presses++)`, focused)
	tapTwice("rewind", focused+`.state.held`)
	b.await(`presses === 2 && !document.fullscreenElement`)
}

func TestAWholeLinkInTheTokenBoxOpensItsCamera(t *testing.T) {
	r := startRelay(t)
	r.publish("dock")
	r.publish("mast")
	b := openAfter(t, seeRecording, r.url)
	b.await(`$('#notice form')`)
	b.leave(fmt.Sprintf(`$('#notice input').value = %q; $('#notice form').requestSubmit()`, r.page("/")+"&camera=mast"))
	b.await(`movingHeight() && players()[0].camera === 'mast' && !location.href.includes('token')`)
}

func TestRecordingsAreFollowedToALivingRelayJustAfterThePagesOwnHasDied(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	w := startWorkplace(t, time.Hour)
	b := openAfter(t, seeRecording, w.relays[0].url+"/#camera=mast&max-layer=0&token="+w.tokenOf("ada", token.Everything))
	b.await(`movingHeight() && $('#recorded') && performance.getEntriesByName(location.origin + '/api/relays').length`)
	w.kill(w.relays[0].url)
	b.leave(`recordings.dispatchEvent(new MouseEvent('click', { cancelable: true }))`)
	b.reach(`location.pathname === '/recordings' && settled()`)
}

func TestPeopleAndGuestsAreToldAndOfferedOnlyWhatIsTrueOfThem(t *testing.T) {
	w := startWorkplace(t, time.Hour)
	const slowClock = `; if (location.port === %q) Date.now = ((real) => () => real() - 7_200_000)(Date.now);`
	b := openAfter(t, seeRecording+fmt.Sprintf(slowClock, w.url[strings.LastIndex(w.url, ":")+1:]), w.url+"/recordings#camera=drone")
	b.signInAs("ada+inspectors+engineers+pilots", func() {})
	b.reach(`notice.textContent.includes('No recording of drone') && !/token|link/.test(notice.innerText)`)

	b.leave(`location = '/pilot#camera=mast-turbine-north-12'`)
	must(t, b.Do(chromedp.EmulateViewport(390, 800)))
	b.reach(`$('#share') && $('#title').textContent.endsWith('12') && $('#title').scrollWidth <= $('#title').clientWidth`)
	b.look("pilot-title")

	link := b.share("Myself", `$('#share-camera').value = 'mast'`)
	b.leave(fmt.Sprintf(`location = %q`, link))
	b.reach(`$('#ending')?.textContent.includes('has shared') && $('#leave-link') && !$('#recordings').checkVisibility()`)
	b.look("own-link")
	b.leave(`$('#leave-link').click()`)
	b.reach(`$('#account')?.textContent === 'ada@example.com'`)
}

func TestASignInWhoseTokensAreDatedBackIsRenewedInTime(t *testing.T) {
	w := startWorkplace(t, time.Hour)
	// To the page, the provider's tokens are dated 50 minutes before the relays' clock.
	b := openAfter(t, seeRecording+`; Headers.prototype.get = ((real) => function (name) {
		return name === 'Date' ? new Date(Date.now() + 3_000_000).toUTCString() : real.call(this, name);
	})(Headers.prototype.get);`, w.url+"/#camera=mast&max-layer=0")
	b.signInAs("ada+inspectors", func() {})
	const inTime = `((s) => s.endsAt <= Date.now() + 601_000 && s.renewAt > Date.now() && s.renewAt < s.endsAt - 240_000)(JSON.parse(localStorage['steadycast-signin']))`
	b.await(inTime)
	b.run(`localStorage['steadycast-signin'] = JSON.stringify({ ...JSON.parse(localStorage['steadycast-signin']), renewAt: 0 })`)
	b.await(inTime)
}

func TestStillsThatOutlastTheirPlayerShowTheirProgress(t *testing.T) {
	r := startRelay(t)
	r.photograph(r.url)
	r.publish("yard")
	b := openAfter(t, seeRecording+gateStills, r.page("/")+"&camera=mast&max-layer=0")
	b.await(`movingHeight() && part('hold') && $('[data-key=yard]')`)
	b.run(`shut()`)
	b.press("s")
	b.await(`asked`)
	b.run(`globalThis.told = ''; new MutationObserver(() => { told += $('.steadycast-unsaved')?.textContent ?? ''; }).observe(document.body, { childList: true, subtree: true });
		$('[data-key=yard]').click(); release()`)
	b.await(`saved.length && /Not saved yet: a sharp still of mast, \d+%/.test(told) && !$('.steadycast-unsaved')`)
}

// A still that names no session is sent as fast as TCP can, which stops the video on a thin link.
func TestAStillOfACameraThatWasLeftKeepsToWhatTheNewPictureLeaves(t *testing.T) {
	r := startRelay(t)
	r.photograph(r.url)
	r.publish("yard")
	b := openAfter(t, seeRecording+`;
		globalThis.fetch = ((real) => (url, how) => {
			if (!/\/still\/mast\?run=/.test(url)) return real(url, how);
			globalThis.lastAsked = String(url);
			return Promise.resolve(Response.json({ error: 'not yet' }, { status: 503 }));
		})(fetch);`, r.page("/")+"&camera=mast&max-layer=0")
	b.await(`movingHeight() && part('hold') && $('[data-key=yard]')`)
	b.press("s")
	b.await(`globalThis.lastAsked`)
	b.run(`$('[data-key=yard]').click()`)
	b.await(`players().some((one) => one.camera === 'yard' && !one.hasAttribute('thumbnail')) && movingHeight()`)
	b.run(`lastAsked = ''`)
	b.await(`lastAsked`)
	if asked := eval[string](b, `lastAsked`); !strings.Contains(asked, "&session=") {
		t.Errorf("the still is fetched beside no session: %s", asked)
	}
}
