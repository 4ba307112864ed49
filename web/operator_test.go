package web_test

import (
	"net"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// notePlots lets a test compare the plots with what they were.
const notePlots = `
	globalThis.plotted = () => plots.querySelector('canvas').toDataURL();`

func TestTheOperatorsPanelSaysThatItsViewerHasGone(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	viewer := open(t, r.page("/"))
	viewer.await(`liveHeight()`)
	b := openAfter(t, notePlots, r.page("/cluster"))
	b.run(`document.getElementById('name').value = 'ada '; viewers.replaceChildren()`)
	b.await(`viewers.querySelector('button')`)
	b.run(`viewers.querySelector('button').click()`)
	b.await(`plots.textContent.includes('measured')`)
	b.run(`globalThis.before = plotted()`)
	b.await(`plotted() !== before`) // one sample makes no line
	viewer.run(`players()[0].remove()`)
	viewer.Close()
	b.await(`why.textContent.startsWith('This session has ended')`)
	b.run(`globalThis.before = plotted()`)
	b.await(`plotted() !== before`) // its video moves into the past
	b.run(`unchoose.click()`)
	b.await(`viewer.hidden`)
}

func TestTheOperatorsPageKeepsItsRelayWhileAViewersIsSilent(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	first, second := startPair(t)
	b := open(t, first.page("/cluster"))
	b.run(`import(new URL('page.js', document.querySelector('script[src$="cluster.js"]').src)).then((module) => { globalThis.page = module; })`)
	b.await(`page.knownRelays().length === 2 && figures.textContent.includes('2 of 2')`)
	must(t, second.process.Kill())
	b.run(`page.api('/api/viewer?session=1&relay=%s').catch(({ status }) => { globalThis.refusal = status; })`, second.url)
	if status, next := eval[int](b, `refusal`), eval[string](b, `page.knownRelays()[0]`); status != 503 || next != first.url {
		t.Errorf("after a %d for a viewer of %s, the page turns to %s", status, second.url, next)
	}
}

func TestARetiredRelayCanBeRemovedOnThePage(t *testing.T) {
	t.Setenv("STEADYCAST_SECRET", string(token.NewSecret()))
	port, err := net.Listen("tcp", "127.0.0.1:0") // one on a port of the kernel's choosing would remove itself
	must(t, err)
	must(t, port.Close())
	address := port.Addr().String()
	first, bus := startRelayWith(t, token.NewSigner(), "--bus-listen=127.0.0.1:0")
	second, _ := startRelayWith(t, first.signer, "--bus-listen=127.0.0.1:0", "--bus-routes="+bus, "--listen="+address, "--url=http://"+address)
	b := openAfter(t, `globalThis.confirm = () => true; globalThis.alert = () => {};`, first.page("/cluster"))
	b.await(`figures.textContent.includes('2 of 2')`)
	must(t, second.process.Signal(syscall.SIGTERM))
	b.await(`relays.textContent.includes('Retired') && relays.querySelector('button')`)
	b.await(`(relays.querySelector('button')?.click(), relays.querySelectorAll('tr').length === 2)`)
}
