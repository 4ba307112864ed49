package web_test

import (
	"fmt"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestThePagesTellOfRelaysThatAreDeadRetiredOrOutOfReach(t *testing.T) {
	t.Setenv("STEADYCAST_SECRET", string(token.NewSecret()))
	retired, bus := startRelayWith(t, token.NewSigner(), "--bus-listen=127.0.0.1:0")
	dead, _ := startRelayWith(t, retired.signer, "--bus-listen=127.0.0.1:0", "--bus-routes="+bus)
	home, _ := startRelayWith(t, retired.signer, "--bus-listen=127.0.0.1:0", "--bus-routes="+bus, "--peers="+retired.url)
	operator := open(t, home.page("/cluster"))
	states := func(want string) {
		t.Helper()
		operator.await(fmt.Sprintf(`[...document.querySelectorAll('[data-title=State]')].map((td) => td.textContent.slice(2)).sort().join() === %q`, want))
	}
	states("Ready,Ready,Ready")
	must(t, retired.process.Signal(syscall.SIGTERM))
	states("Ready,Ready,Retired Remove")
	must(t, dead.process.Kill())
	states("Hears no peer,No answer Remove,Retired Remove")

	inspector := open(t, home.page("/"))
	inspector.await(`!incomplete.hidden && notice.textContent.includes('not known')`)
	operator.run(`window.confirm = () => true; [...relays.querySelectorAll('button')].find((b) => b.parentNode.textContent.includes('No answer')).click()`)
	states("Hears no peer,Retired Remove")
	inspector.await(`incomplete.hidden && notice.textContent.startsWith('No camera')`)

	must(t, home.process.Kill())
	states("Retired Remove,Stale")
	operator.await(`notice.textContent.includes('What is shown is from')`)
}

func TestTheOperatorsPageTurnsThroughAFleet(t *testing.T) {
	t.Setenv("STEADYCAST_SECRET", string(token.NewSecret()))
	first, bus := startRelayWith(t, token.NewSigner(), "--bus-listen=127.0.0.1:0")
	for range 2 {
		startRelayWith(t, first.signer, "--bus-listen=127.0.0.1:0", "--bus-routes="+bus)
	}
	operator := open(t, first.page("/cluster")+"&relays=2")
	const shows = `relays.querySelectorAll('[data-title=State]').length === %d && figures.textContent.includes('3 of 3') && later.disabled === %t`
	operator.await(fmt.Sprintf(shows, 2, false))
	operator.run(`later.click()`)
	operator.await(fmt.Sprintf(shows, 1, true))
	operator.run(`earlier.click()`)
	operator.await(fmt.Sprintf(shows, 2, false))
}

func TestTheInspectorsPageSaysWhatIsWrongWithAToken(t *testing.T) {
	r := startRelay(t)
	r.publish("a")
	good := r.token(token.Grant{Watch: []string{"*"}}, time.Hour)
	const asks, plays = `notice.querySelector('form') && notice.textContent.includes(%q)`, `players().some((p) => p.state.moving)`
	for i, tc := range []struct{ given, shows string }{
		{r.token(token.Grant{Publish: []string{"*"}}, time.Hour), fmt.Sprintf(asks, "made with --watch")},
		{r.token(token.Grant{Operate: true}, time.Hour), fmt.Sprintf(asks, "made with --watch")},
		{good[:40] + "…", fmt.Sprintf(asks, "not a token")},
		{"“" + good + "”", plays},
		{good[:40] + "\u200b" + good[40:], plays},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) { open(t, r.url+"/#token="+url.QueryEscape(tc.given)).await(tc.shows) })
	}
}
