package web_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestAnInspectorChoosesADelayedPictureAndItIsNeverCalledLive(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	t.Setenv("STEADYCAST_MAX_DELAY", "3s")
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
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/")+"&camera=mast&delayed=mast&delay=3000")
	b.await(`movingHeight() && !players()[0].state.delayed && part('delay').hidden && /--max-delay/.test(part('notice').textContent)`)
}
