package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// inOrder is the wall's cameras, as one reads them.
const inOrder = `players().sort((a, b) => a.offsetTop - b.offsetTop || a.offsetLeft - b.offsetLeft).map((p) => p.camera).join()`

func TestTheListOfCamerasCanBeSearchedAndFitsLongNames(t *testing.T) {
	const long = "windfarm-north-turbine-07-blade-3-leading-edge"
	r := startRelay(t)
	r.publish("mast")
	r.publish(long)
	b := open(t, r.page("/")+"&camera=mast&max-layer=0")
	must(t, b.Do(chromedp.EmulateViewport(1280, 720)))
	b.await(`cameras.children.length === 2`)
	if eval[bool](b, `cameras.scrollWidth > cameras.clientWidth`) {
		t.Error("a long name pushes the + buttons out of sight")
	}
	b.press("W") // as with Caps Lock
	b.await(`location.hash.includes('wall=mast')`)
	b.click(`filter`)
	b.press("<b>" + kb.Enter)
	b.await(`unmatched.checkVisibility() && unmatched.textContent.includes('“<b>”') && !cameras.children.length`)
	b.run(`filter.select()`)
	b.press("Turbine " + kb.Enter)
	b.await(fmt.Sprintf(`document.querySelector('.focused').camera === %q && !unmatched.checkVisibility()`, long))
}

func TestTheFormTakesAWholeLinkAfterATokenExpiresInFullScreen(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.url+"/healthz")
	must(t, b.Do(chromedp.Navigate(r.url+"/#max-layer=0&camera=mast&token="+r.token(token.Everything, 8*time.Second))))
	b.await(`movingHeight() && part('hold')`)
	b.press("f ")
	b.await(`document.fullscreenElement`)
	b.await(`notice.querySelector('input') && !document.fullscreenElement && part('past').checkVisibility()`)
	b.click(`notice.querySelector('input')`)
	b.run(`document.execCommand('insertText', false, %q)`, "<"+r.page("/")+"&camera=mast>")
	b.press(kb.Enter)
	must(t, b.Do(chromedp.WaitVisible("steadycast-player:not([held])")))
	b.await(`liveHeight()`)
}

func TestAWallKeepsItsOrderAndItsStoppedCameras(t *testing.T) {
	r := startRelay(t)
	r.publish("a")
	r.publish("b")
	stopping := r.publish("c")
	r.publish("d")
	b := open(t, r.page("/")+"&camera=a&max-layer=0")
	must(t, b.Do(chromedp.EmulateViewport(320, 640, chromedp.EmulateTouch)))
	b.await(`cameras.children.length === 4`)
	for _, name := range "dcb" {
		b.click(fmt.Sprintf(`cameras.querySelector('[aria-label="Keep %c on the wall"]')`, name))
	}
	const c = `wall.querySelector('[camera=c]')`
	b.await(inOrder + ` === 'a,d,c,b' && liveHeight(` + c + `)`)
	stopping.Close()
	b.await(`part('badge', ` + c + `).textContent === 'NOT LIVE' && part('headline', ` + c + `).textContent`)
	if eval[bool](b, `part('badge', `+c+`).getBoundingClientRect().bottom > part('headline', `+c+`).getBoundingClientRect().top`) {
		t.Error("NOT LIVE overlaps the headline of a small picture")
	}
	must(t, b.Do(chromedp.Reload()))
	b.await(inOrder + ` === 'a,d,c,b' && cameras.textContent.includes('cnot sending') && part('headline', ` + c + `).textContent`)
	b.click(c + `.querySelector('button')`)
	b.await(inOrder + ` === 'a,d,b' && cameras.children.length === 3`)
}

func TestSixteenCamerasFitAnEvenGrid(t *testing.T) {
	r := startRelay(t)
	r.publish("a")
	r.publish("b")
	r.publish("c")
	address := r.page("/") + "&camera=a&max-layer=0"
	for i := range 14 { // their tiles are like any other, and cost no decoding
		address += fmt.Sprint("&wall=off-", i)
	}
	b := open(t, address)
	must(t, b.Do(chromedp.EmulateViewport(1920, 950)))
	b.await(`cameras.children.length === 17 && players().length === 15`)
	b.click(`fill`)
	const grid = `((boxes) => boxes.length === 16 && ['left', 'top'].every((side) => new Set(boxes.map((box) => box[side])).size === 4)
		&& boxes.every((box) => Math.abs(box.width - boxes[0].width) < 1 && Math.abs(box.height - boxes[0].height) < 1 && box.height > innerHeight / 5.5 && box.bottom <= innerHeight + 1)
	)(players().map((p) => p.getBoundingClientRect()))`
	b.await(grid)
	must(t, b.Do(chromedp.Reload()))
	b.await(grid + ` && movingHeight() && part('hold')`)
	b.press(" ")
	b.await(`players()[0].state.held && players()[0].clientWidth === wall.clientWidth`)
	b.press(" f")
	b.await(`document.fullscreenElement && ` + grid)
	b.press("g")
	b.await(`players()[0].clientHeight === innerHeight`)
}
