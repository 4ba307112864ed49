package web_test

import (
	"fmt"
	"syscall"
	"testing"
)

// The page's requests go to the wrong relay at first, as behind a balancer.
func TestAStillIsPassedOnAndOutlastsAPausedRelay(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	first, second := startPair(t)
	first.photograph(first.url)
	b := openAfter(t, keepSaved, first.page("/")+"&camera=mast&max-layer=0")
	b.await(`movingHeight() && players()[0].state.standby && part('hold')`)
	b.run(`framesLater(10)`)
	if eval[string](b, `players()[0].state.relay`) == second.url {
		first, second = second, first
	}
	b.run(`globalThis.answers = []; globalThis.fetch = ((real) => (url, options) => !String(url).includes('/still/') ? real(url, options) :
		real(url.replace(%q, %q), options).then((r) => (answers.push(r.status), r)))(fetch);
		players()[0].sharpStill({ onProgress() { globalThis.begun = true; } }).then((still) => { globalThis.got = still; }); 0`, first.url, second.url)
	b.await(`globalThis.begun`)
	must(t, first.process.Signal(syscall.SIGSTOP))
	b.await(fmt.Sprintf(`globalThis.got?.of === 'source' && got.offset === 0 && answers.includes(206) && players()[0].state.relay === %q`, second.url))
}
