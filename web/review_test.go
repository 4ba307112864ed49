package web_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/lab/testcard"
)

// heldFrame is state.held, with what the inspector sees of it.
type heldFrame struct {
	Time                    int64
	Publisher, Basis, Codec string
	Run, Timestamp          uint32
	Layer, Index, Count     int
	Gap                     float64
	Badge, When, Remark     string
	PNG                     []byte
	label                   testcard.Label
}

const seeHeld = `;
	globalThis.small = (image) => {
		const canvas = Object.assign(document.createElement('canvas'), { width: 320, height: 180 });
		canvas.getContext('2d').drawImage(image, 0, 0, 320, 320 * image.height / image.width);
		return canvas.toDataURL().split(',')[1];
	};
	globalThis.seen = () => ({ ...players()[0].state.held, png: small(part('past')), ...Object.fromEntries(['badge', 'when', 'remark'].map((id) => [id, part(id).textContent])) });
	globalThis.framesLater = (count) => new Promise((resolve) => players()[0].addEventListener('frame', () => --count || resolve()));`

// check holds a frame's words against its pixels.
func (f *heldFrame) check(t *testing.T, publishers []*cards) {
	t.Helper()
	f.label = readCard(t, f.PNG)
	f.PNG = nil
	from := publishers[f.label.Camera]
	captured, _ := from.captured.Load(f.label.Stamp)
	// The time is a bound, within the deadline of the truth. Clocks are read in whole milliseconds.
	lead := captured.(time.Time).UnixMilli() - f.Time
	words := "Captured "
	if f.Basis == "arrival" {
		lead, words = -lead, "Captured before "
	}
	words += time.UnixMilli(f.Time).UTC().Format("15:04:05.000 UTC")
	known := f.Publisher == from.holder && (f.Basis == string(from.basis) || f.Basis == "arrival")
	if lead < -2 || lead > 400 || f.When != words || f.Badge != "HELD" || f.Layer != f.label.Layer || f.Run != 0 && !known {
		t.Fatalf("%s's frame of %v is shown as %+v", from.holder, captured, *f)
	}
}

func TestEachHeldFrameIsTheOneThatItsTimeNames(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	h264 := h264Cards(t, 1)
	for carrier, script := range map[string]string{"audio": "", "websocket": noWebRTC} {
		t.Run(carrier, func(t *testing.T) {
			first, second := startPair(t)
			relays := []relay{first, second}
			publishers := []*cards{publishCards(relays, 0, "lens", client.Capture, nil)}
			b := openAfter(t, script+seeHeld, first.page("/")+"&max-layer=0")
			b.await(fmt.Sprintf(`liveHeight() === 180 && players()[0].state.carrier === %q && part('hold')`, carrier))
			b.press("q")
			b.await(`movingHeight() > 180 && players()[0].state.standby`)

			// A relay dies while a frame is held.
			before := eval[heldFrame](b, `players()[0].step(-3).then(seen)`)
			before.check(t, publishers)
			if eval[string](b, `players()[0].state.relay`) == second.url {
				first, second = second, first
			}
			must(t, first.process.Kill())
			b.await(fmt.Sprintf(`players()[0].state.relay === %q && players()[0].state.beneath.live`, second.url))
			after := eval[heldFrame](b, `players()[0].step(-Infinity).then(() => players()[0].step(`+fmt.Sprint(before.Index)+`)).then(seen)`)
			if after.check(t, publishers); after.label != before.label || after.Time != before.Time {
				t.Fatalf("%+v was held, and after a failover it is %+v", before, after)
			}
			b.press(" ")
			b.await(`liveHeight()`)
			b.run(`framesLater(10)`)

			// The camera stops, and another takes over, in another codec.
			publishers[0].Close()
			b.await(`players()[0].state.age > 1000`)
			publishers = append(publishers, publishCards([]relay{second}, 1, "radio", client.Arrival, h264))
			b.await(`part('badge').textContent === 'STREAMING'`)
			b.run(`framesLater(25)`)
			next := eval[heldFrame](b, `players()[0].hold().then(seen)`)
			next.check(t, publishers)
			kinds := map[string]bool{}
			for next.Index > 0 {
				f := eval[heldFrame](b, `players()[0].step(-1).then(seen)`)
				f.check(t, publishers)
				kinds[fmt.Sprint(f.Codec, f.Layer > 0)] = true
				same := f.label.Camera == next.label.Camera
				switch missing := !same || next.label.Stamp > f.label.Stamp+1; {
				case f.Index != next.Index-1 || same && f.label.Stamp >= next.label.Stamp:
					t.Fatalf("a step back from %+v gave %+v", next, f)
				case !same && next.Gap < 500, missing && (next.Timestamp-f.Timestamp)/90 > 62 && !strings.Contains(f.Remark, "Gap of"):
					t.Errorf("no gap is shown between %+v and %+v", f, next)
				case same:
					from, _ := publishers[f.label.Camera].captured.Load(f.label.Stamp)
					to, _ := publishers[f.label.Camera].captured.Load(next.label.Stamp)
					if apart := to.(time.Time).Sub(from.(time.Time)); math.Abs(apart.Seconds()*90e3-float64(next.Timestamp-f.Timestamp)) > 2 {
						t.Errorf("frames %v apart have the timestamps %d and %d", apart, f.Timestamp, next.Timestamp)
					}
				}
				next = f
			}
			if len(kinds) != 3 || !eval[bool](b, `['.gap', '.run'].every((mark) => part('marks').querySelector(mark)?.offsetWidth)`) {
				t.Errorf("%d frames were of the kinds %v, or the bar lacks its marks", next.Count, kinds)
			}

			// A still is of the frame that is shown when it is asked for.
			held := eval[heldFrame](b, `players()[0].skip(500).then(seen)`)
			held.check(t, publishers)
			still := eval[struct {
				Name string
				PNG  []byte
			}](b, `Promise.all([players()[0].still(), players()[0].step(1)]).then(async ([file]) => ({ name: file.name, png: small(await createImageBitmap(file)) }))`)
			if readCard(t, still.PNG) != held.label || !strings.HasSuffix(still.Name, time.UnixMilli(held.Time).UTC().Format("2006-01-02T150405.000Z.png")) {
				t.Errorf("the still of %+v is %s, and shows %+v", held, still.Name, readCard(t, still.PNG))
			}
		})
	}
}

// point returns the place that lies so far across an element, half way down it, and checks that nothing covers it.
func (b tab) point(element string, across float64) (x, y float64) {
	b.t.Helper()
	at := eval[[]float64](b, fmt.Sprintf(`((e) => {
		e.scrollIntoView({ block: 'nearest' });
		const box = e.getBoundingClientRect(), at = [box.left + %v * box.width, box.top + box.height / 2];
		return e.contains(e.getRootNode().elementFromPoint(...at)) ? at : [];
	})(%s)`, across, element))
	if len(at) == 0 {
		b.t.Fatalf("%s is out of reach", element)
	}
	return at[0], at[1]
}

func (b tab) click(element string) {
	b.t.Helper()
	must(b.t, b.Do(chromedp.MouseClickXY(b.point(element, 0.5))))
}

// touch puts fingers down at each first x, moves them to the second, and lifts them.
func (b tab) touch(y float64, fingers ...[2]float64) {
	for step := range 6 {
		event := input.DispatchTouchEventParams{Type: "touchMove"}
		if step == 0 {
			event.Type = "touchStart"
		}
		for id, x := range fingers {
			event.TouchPoints = append(event.TouchPoints, &input.TouchPoint{ID: new(float64(id)), X: x[0] + (x[1]-x[0])*float64(step)/5, Y: y})
		}
		call(b, input.DispatchTouchEvent, event)
	}
	time.Sleep(100 * time.Millisecond) // or it is a fling, which the next tap only stops
	call(b, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}})
}

// magnified returns an expression for how many times the player's width an element is.
func magnified(element string) string {
	return fmt.Sprintf(`+(%s.getBoundingClientRect().width / players()[0].getBoundingClientRect().width).toFixed(1)`, element)
}

const (
	livePicture = `part('picture').firstChild`
	framesBack  = `(players()[0].state.held?.count - 1 - players()[0].state.held?.index)`
)

func TestLookingAgainByKeysAndMouse(t *testing.T) {
	r := startRelay(t)
	r.publish("a")
	r.publish("b")
	b := open(t, r.page("/")+"&max-layer=0")
	must(t, b.Do(chromedp.EmulateViewport(1280, 720)))
	b.await(`liveHeight() && part('hold') && cameras.children.length === 2`)
	b.click(`cameras.querySelector('button')`)
	b.await(`players()[0].camera === 'a' && liveFor(20, 5000)`)
	b.run(`globalThis.events = []; for (const type of ['live', 'stopped', 'frame', 'resumed']) players()[0].addEventListener(type, () => events.push(type))`)
	b.press("++")
	b.await(magnified(livePicture) + ` === 2 && liveHeight()`)
	b.press(" " + kb.ArrowLeft + kb.ArrowLeft + ",.")
	b.await(framesBack + ` === 2 && ` + magnified(`part('past')`) + ` === 2`)
	b.await(`players()[0].state.beneath.live`)
	if !eval[bool](b, `!players()[0].state.live && events.at(-1) === 'stopped' && !/LIVE/.test(part('frame').innerText)
		&& [...part('signs').children, part('picture')].every((e) => !e.checkVisibility({ opacityProperty: true }))`) {
		t.Error("a held frame passes for live, or has the live picture's signs")
	}
	b.press(kb.ArrowDown)
	b.await(`players()[0].zoom().then(({ y }) => y > 0.5)`)

	x, y := b.point(`part('frame')`, 0.5)
	call(b, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: "mouseWheel", X: x, Y: y, DeltaX: 1, DeltaY: -150})
	for i, event := range []input.DispatchMouseEventParams{{Type: "mousePressed"}, {Type: "mouseMoved"}, {Type: "mouseReleased"}} {
		event.X, event.Y, event.Button, event.Buttons = x+float64(min(i, 1))*200, y, "left", 1
		call(b, input.DispatchMouseEvent, event)
	}
	b.await(`players()[0].zoom().then(({ scale, x }) => scale > 2.5 && x < 0.45)`)
	must(t, b.Do(chromedp.MouseClickXY(b.point(`part('scrub')`, 0.003))))
	b.await(`players()[0].state.held.index === 0`)
	b.click(`part('later')`)
	b.click(`part('whole')`)
	b.await(`players()[0].state.held.index === 1 && ` + magnified(`part('past')`) + ` === 1`)

	// A player that starts again keeps what is held.
	b.run(`document.dispatchEvent(new Event('freeze')); document.dispatchEvent(new Event('resume'))`)
	b.press(".")
	b.await(`part('badge').textContent === 'HELD' && players()[0].state.held.index === 2 && players()[0].state.beneath.live`)
	b.press(" ")
	b.await(`liveHeight() && events.includes('resumed') && events.includes('live') && !part('past').checkVisibility()`)
}

func TestLookingAgainByTouch(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/")+"&max-layer=0")
	must(t, b.Do(chromedp.EmulateViewport(360, 740, chromedp.EmulateTouch, chromedp.EmulateMobile)))
	b.await(`liveHeight() && part('hold') && liveFor(20, 5000)`)
	tap := func(id string) {
		t.Helper()
		x, y := b.point(`part('`+id+`')`, 0.5)
		b.touch(y, [2]float64{x, x})
	}
	x, y := b.point(`part('frame')`, 0.5)
	b.touch(y, [2]float64{x - 30, x - 90}, [2]float64{x + 30, x + 90})
	b.await(magnified(livePicture) + ` === 3 && visualViewport.scale === 1`)
	tap("hold")
	b.await(framesBack + ` === 0`)
	tap("earlier")
	b.await(framesBack + ` === 1`)
	const unreachable = `['rewind', 'earlier', 'later', 'resume', 'sharpen', 'further', 'whole', 'closer', 'save'].filter((id) => {
		const { x, y, width, height } = part(id).getBoundingClientRect();
		return players()[0].shadowRoot.elementFromPoint(x + width / 2, y + height / 2)?.closest('button') !== part(id);
	}).join()`
	if ids := eval[string](b, unreachable); ids != "" {
		t.Errorf("these buttons cannot be tapped: %s", ids)
	}
	x, y = b.point(`part('frame')`, 0.5)
	b.touch(y, [2]float64{x, x - 100})
	b.await(`players()[0].zoom().then(({ x }) => x > 0.55)`)
	x, y = b.point(`part('scrub')`, 0.9)
	b.touch(y, [2]float64{x, 1})
	b.await(`players()[0].state.held.index === 0 && document.documentElement.scrollWidth === 360`)
	tap("resume")
	b.await(`liveHeight() && part('rewind').offsetWidth && part('closer').offsetWidth`)
}

func TestPlainWHEPHoldsOneFrameAndSaysSo(t *testing.T) {
	r := startRelay(t)
	publisher := publishCards([]relay{r}, 0, "lens", client.Capture, nil)
	b := openAfter(t, noWebCodecs+seeHeld, r.page("/"))
	b.await(`players()[0]?.state.moving && players()[0].state.height && part('hold')`)
	b.press(" ,++")
	b.await(`players()[0].state.held?.count === 1 && /Only this frame.*to step back/.test(part('remark').textContent) && ` + magnified(`part('past')`) + ` === 2`)
	held := eval[heldFrame](b, `seen()`)
	time.Sleep(300 * time.Millisecond)
	label := readCard(t, held.PNG)
	still := eval[heldFrame](b, `players()[0].still().then(createImageBitmap).then((image) => ({ png: small(image) }))`)
	captured, _ := publisher.captured.Load(label.Stamp)
	if readCard(t, still.PNG) != label || !strings.HasPrefix(held.When, "Captured before") || captured.(time.Time).UnixMilli() > held.Time {
		t.Errorf("%+v, of %v, is held as %q, and its still shows %+v", label, captured, held.When, readCard(t, still.PNG))
	}
	b.press(kb.Escape)
	b.await(`part('badge').textContent === 'AGE UNKNOWN'`)
}

func TestAPlayerThatCannotLoadItsControlsPlaysOnAndSaysSo(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	first, second := startPair(t)
	b := open(t, first.url+"/healthz")
	embed(b, second)
	b.run(`players()[0].relays = %q`, second.url)
	b.await(`players()[0].shadowRoot && part('picture').firstChild`)
	must(t, first.process.Kill())
	second.publish("mast")
	b.await(`liveHeight() && part('reduced').textContent.includes('Reload this page to hold')`)
}

func TestAPortalCanLookAgain(t *testing.T) {
	r := startRelay(t)
	b := open(t, r.url+"/healthz")
	embed(b, r)
	b.await(`players()[0].state?.relay || players()[0].state?.refusal`)
	want := func(expression, want string) {
		t.Helper()
		if got := eval[string](b, `(async (p) => `+expression+`)(players()[0]).then((v) => JSON.stringify(v), String)`); got != want {
			t.Errorf("%s gives %s, want %s", expression, got, want)
		}
	}
	want(`p.hold()`, "Error: There is no picture to hold.")
	want(`performance.getEntriesByType('resource').some(({ name }) => name.includes('/review/'))`, "false")
	r.publish("mast")
	b.await(`liveFor(10, 5000)`)
	want(`p.step('1')`, `TypeError: "1" is not a number.`)
	want(`p.zoom({ scale: 4, x: 0 })`, `{"scale":4,"x":0.125,"y":0.5}`)
	want(`Promise.all([p.hold(), p.resume()]).then(() => p.hasAttribute('held'))`, "false")
	want(`Promise.all([p.step(-2), p.step(-3)]).then(([, { count, index }]) => [count - index, p.hasAttribute('held')])`, "[6,true]")
	want(`(p.camera = 'another', [p.state.held, part('badge').textContent, (await p.zoom()).scale])`, `[null,"",1]`)
}
