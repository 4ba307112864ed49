package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestSigningInAgainKeepsTheWall(t *testing.T) {
	const wall = "#camera=b&wall=a&max-layer=1"
	r := startRelay(t)
	r.publish("a")
	r.publish("b")
	b := openAfter(t, seeRecording, r.page("/")+"&camera=a")
	b.await(`cameras.children.length === 2`)
	b.press("w")
	b.press(kb.ArrowRight)
	b.await(`players().length === 2 && liveHeight(players()[1]) === 720`)
	b.press("q")
	b.await(fmt.Sprintf(`location.hash === %q`, wall))
	b.run(`globalThis.fetch = ((real) => async (url, how) => (how?.headers?.Authorization ? Response.json({ error: 'the token has expired' }, { status: 401 }) : real(url, how)))(fetch)`)
	b.await(`$('#notice input')`)
	b.leave(fmt.Sprintf(`$('#notice input').value = %q; $('#notice button').click()`, r.token(token.Everything, time.Hour)))
	b.await(`cameras.children.length === 2`)
	if got := eval[string](b, `location.hash`); got != wall {
		t.Errorf("%s has become %s", wall, got)
	}
}
