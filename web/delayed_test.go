package web_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestAnInspectorChoosesADelayedPictureAndItIsNeverCalledLive(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	first, second := startPair(t)
	first.startAgent(first.url, numberedFilm(t, "640x360"), "--source-delay=1s")
	b := open(t, first.page("/")+"&camera=mast")
	must(t, b.Do(chromedp.EmulateViewport(390, 800, chromedp.EmulateMobile, chromedp.EmulateTouch)))
	b.await(`players()[0] && /--source-delay/.test(part('cause').textContent) && part('offer').checkVisibility()`)
	b.run(`globalThis.events = [];
		for (const type of ['live', 'streaming', 'delayed', 'frame']) players()[0].addEventListener(type, ({ detail, target: { state } }) => events.push({ type, ...state, ...detail }))`)
	b.click(`part('offer')`)
	const delayed = `/^DELAYED [1-3]\.\d s$/.test(part('badge').textContent)`
	b.await(delayed + ` && players()[0].state.standby && /delayed=mast/.test(location.hash)`)
	if name := eval[string](b, `players()[0].still().then(({ name }) => name)`); !regexp.MustCompile(`^mast_before_.*_delayed.png$`).MatchString(name) {
		t.Errorf("a still of it is named %s", name)
	}

	if eval[string](b, `players()[0].state.relay`) == second.url {
		first, second = second, first
	}
	must(t, first.process.Kill())
	b.await(fmt.Sprintf(`players()[0].state.relay === %q`, second.url))
	b.run(`globalThis.before = events.length`)
	b.await(`events.length > before + 60 && ` + delayed) // more than it held
	if !eval[bool](b, `events.some((e) => e.type === 'delayed') && events.every((e) => e.delayed && !e.live && !e.timely && (e.type === 'delayed' || e.type === 'frame' && e.age >= 1000 && e.age < 3000))`) {
		t.Errorf("the events were %s", eval[string](b, `JSON.stringify(events.map(({ type, delayed, live, age }) => [type, delayed, live, age]))`))
	}

	b.press("d")
	b.await(`!players()[0].delay && players()[0].state.shown && !players()[0].state.moving && part('offer').checkVisibility() && !/delayed/.test(location.hash)`)
}

func TestWithoutTheOperatorsLeaveAPictureStaysLive(t *testing.T) {
	t.Setenv("STEADYCAST_MAX_DELAY", "0")
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/")+"&camera=mast&delayed=mast&delay=3000")
	b.await(`movingHeight() && !players()[0].state.delayed && part('delay').hidden && /--max-delay/.test(part('notice').textContent)`)
}

// behind returns a relay as it is seen through a link, which can be reshaped.
func (r relay) behind(spec netem.Spec) (relay, *link.Link) {
	network, way := testkit.Must(link.NewNetwork()), link.NewLink(spec, time.Now(), 1)
	r.t.Cleanup(func() { network.Close() })
	front := testkit.Must(link.NewFront(&link.Gateway{Path: network.NewPath(way)}, "127.0.0.1:0", r.url))
	r.url = testkit.Must(front.URL(r.url))
	return r, way
}

func TestOnceAgreedAPictureIsDelayedOnlyWhileNoLiveOneCanBeHad(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	farAway := netem.Spec{Lane: netem.Lane{Capacity: 10_000_000}, Delay: 200 * time.Millisecond}
	far, way := r.behind(farAway)
	const noteFrames = `globalThis.drawn = [];
		addEventListener('frame', ({ detail, target: { state } }) => drawn.push({ ...detail, live: state.live }), true);`
	b := openAfter(t, noteFrames, far.page("/")+"&camera=mast&max-layer=0")
	b.await(`players()[0] && part('always').checkVisibility()`)
	if eval[bool](b, `drawn.some(({ delayed }) => delayed) || agreement.control.checked`) {
		t.Fatal("it was delayed before the inspector had agreed")
	}
	b.click(`part('always')`)
	const delayed = `players()[0] && /^DELAYED/.test(part('badge').textContent) && agreement.control.checked`
	b.await(delayed)
	b.press("d")
	b.await(`!players()[0].state.moving && !agreement.control.checked && !localStorage.length && part('always').checkVisibility()`)
	b.click(`agreement.control`)

	must(t, b.Do(chromedp.Reload()))
	b.await(delayed + ` && !/delay/.test(location.hash)`)
	way.Reshape(netem.Spec{Lane: farAway.Lane, Delay: 10 * time.Millisecond})
	b.await(`movingHeight() && !players()[0].state.failovers`)
	if !eval[bool](b, `drawn.every(({ age, delayed, live }) => (delayed ? age < 3000 && !live : age < 400))`) {
		t.Errorf("the frames were %s", eval[string](b, `JSON.stringify(drawn.map(({ age, delayed, live }) => [Math.round(age), delayed, live]))`))
	}
}
