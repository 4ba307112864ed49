package web_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAPageThatKnowsTheRelaysByOtherNamesIsHandedOver(t *testing.T) {
	first, second := startPair(t)
	first.publish("mast")
	aliasOf := func(r relay) string { return strings.Replace(r.url, "127.0.0.1", "localhost", 1) }
	const onlyAliases = `{ const { fetch } = window; window.fetch = (url, ...rest) => (String(url).includes('//127.0.0.1') ? Promise.reject(new TypeError()) : fetch(url, ...rest)); }`
	b := openAfter(t, onlyAliases, aliasOf(first)+"/healthz")
	b.run(`import('/static/player.js')`)
	b.run(`const player = Object.assign(document.createElement('steadycast-player'), { token: %q, maxLayer: 0, style: 'width: 400px' });
		player.setAttribute('relays', %q);
		player.camera = 'mast';
		void document.body.append(player)`, first.token(token.Everything, time.Hour), aliasOf(first)+" "+aliasOf(second))
	b.await(`liveHeight() && players()[0].state.standby`)
	leaving, heir := first, second
	if eval[string](b, `players()[0].state.relay`) == aliasOf(second) {
		leaving, heir = second, first
	}
	began := time.Now()
	must(t, leaving.process.Signal(syscall.SIGTERM))
	b.await(fmt.Sprintf(`liveHeight() && players()[0].state.relay === %q`, aliasOf(heir)))
	if took := time.Since(began); took > 20*time.Second {
		t.Errorf("it moved after %v, when the drain ran to its limit", took)
	}
}
