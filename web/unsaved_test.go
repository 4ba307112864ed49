package web_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/input"
	cdpage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// leaveWhenAsked answers yes to each of the browser's own questions.
func (b tab) leaveWhenAsked() {
	must(b.t, b.Do(chromedp.Func(func(ctx context.Context, session *chromedp.Target) error {
		asked := cdp.Events(b.t.Context(), session, cdpage.JavascriptDialogOpening)
		go func() {
			for _, err := range asked {
				if err != nil {
					return
				}
				_, _ = cdp.Call(b.t.Context(), session, cdpage.HandleJavaScriptDialog, cdpage.HandleJavaScriptDialogParams{Accept: true})
			}
		}()
		return nil
	})))
}

// clickOn presses the mouse on the middle of an element, and leaves it there. The count is 2 for the second half of a double click.
func (b tab) clickOn(element string) (again func()) {
	b.t.Helper()
	x, y := b.point(element, 0.5)
	click := func(count int64) {
		for _, half := range []input.DispatchMouseEventType{input.DispatchMouseEventTypeMousePressed, input.DispatchMouseEventTypeMouseReleased} {
			call(b, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: half, X: x, Y: y, Button: input.MouseButtonLeft, ClickCount: count})
		}
	}
	click(1)
	return func() { click(2) }
}

// blockFindings has a store refuse them, until the function that it returns is called.
func blockFindings(t *testing.T, store string) (unblock func()) {
	blocker := filepath.Join(store, archive.SharedFolder, "pictures")
	must(t, os.MkdirAll(filepath.Dir(blocker), 0o700))
	must(t, os.WriteFile(blocker, nil, 0o600))
	return func() { must(t, os.Remove(blocker)) }
}

func storedFindings(store string) (all []string) {
	for _, name := range testkit.Must(filepath.Glob(filepath.Join(store, archive.SharedFolder, "findings/v1/*/*/*.json"))) {
		all = append(all, string(testkit.Must(os.ReadFile(name))))
	}
	return all
}

const (
	asksBeforeLeaving = `!dispatchEvent(new Event('beforeunload', { cancelable: true }))`
	// seeOutbox gives all that the page has in IndexedDB, as text.
	seeOutbox = seeInspection + `;
		globalThis.outbox = async () => {
			const done = (request) => new Promise((resolve) => { request.onsuccess = () => resolve(request.result); });
			const all = [];
			for (const { name } of await indexedDB.databases()) {
				const database = await done(indexedDB.open(name));
				for (const store of database.objectStoreNames) all.push(...await done(database.transaction(store).objectStore(store).getAll()));
			}
			return JSON.stringify(all);
		};
		setInterval(async () => { globalThis.kept = await outbox(); }, 100);`
)

func TestAnEnteredFindingOutlastsItsPageAndIsSentOnceByItsOwnAuthor(t *testing.T) {
	store := t.TempDir()
	r, _ := startRelayWith(t, token.NewSigner(), "--store="+store, "--share")
	r.publish("mast")
	tokens := map[string]string{}
	for _, name := range []string{"ada", "bo"} {
		tokens[name] = testkit.Must(r.signer.Sign(name, token.Grant{Watch: []string{"mast"}, Recordings: &token.Span{}, Inspection: token.WholeInspection}, time.Now().Add(time.Hour)))
	}
	b := openAfter(t, seeOutbox, r.url+"/#camera=mast&max-layer=0&token="+tokens["ada"])
	b.leaveWhenAsked()
	visit := func(page, name string) {
		b.leave(fmt.Sprintf(`location = %q`, r.url+page+"?camera=mast&max-layer=0&token="+tokens[name]))
	}
	unblock := blockFindings(t, store)
	b.reach(`movingHeight() && $('#findings')`)
	b.press("f")
	b.await(`document.fullscreenElement`)
	b.markFinding("The first crack", func() { b.await(asksBeforeLeaving) })
	b.await(`document.fullscreenElement.querySelector('.steadycast-unsaved')?.innerText.startsWith('Not saved yet: the finding “The first crack” of mast.')`)
	b.look("unsaved-full-screen")

	// This one's page goes as Enter is pressed, while the sharp still is on its way.
	b.run(`globalThis.fetch = ((real) => (url, how) => (String(url).includes('/still/') ? new Promise(() => {}) : real(url, how)))(fetch); 0`)
	b.press("m")
	b.await(`$('#marker') && kept.split('"fields"').length === 3`)
	b.leave(`$('#marker-text').value = 'The second crack'; $('#marker-confirm').click(); location.reload()`)
	b.reach(`$('.steadycast-unsaved')?.innerText.startsWith('Not saved yet: 2 findings. The store') && $('#findings-saving').children.length === 2`)
	b.look("unsaved")
	if kept := eval[string](b, `outbox().then((text) => text + JSON.stringify(localStorage))`); strings.Contains(kept, "eyJ") {
		t.Errorf("a token is kept with the findings: %s", kept)
	}

	visit("/", "bo")
	b.reach(`movingHeight() && $('#findings')`)
	unblock()
	b.markFinding("Bo's own", func() {})
	b.await(`$('#findings-saving').textContent.includes('Saved, at') && !$('.steadycast-unsaved') && !document.body.textContent.includes('crack')`)
	if stored := storedFindings(store); len(stored) != 1 {
		t.Fatalf("before their author is back, the store has %q", stored)
	}

	// The store takes them, and the page never hears of it.
	b.leave(`sessionStorage.deaf = 1; location = '/healthz'`)
	call(b, cdpage.AddScriptToEvaluateOnNewDocument, cdpage.AddScriptToEvaluateOnNewDocumentParams{Source: `
		if (sessionStorage.deaf) JSON.parse = ((real) => (text) => (/"finding":/.test(text) ? { error: 'unheard', status: 503 } : real(text)))(JSON.parse);`})
	visit("/", "ada")
	testkit.Poll{Every: 50 * time.Millisecond, Patience: patience}.Until(t, "the store has them", func() bool { return len(storedFindings(store)) == 3 })
	b.run(`delete sessionStorage.deaf`)
	visit("/recordings", "ada")
	b.reach(`$('#saving')?.textContent.split('Saved, at').length === 3 && globalThis.kept === '[]' && !$('.steadycast-unsaved') && !(` + asksBeforeLeaving + `)`)
	stored := strings.Join(storedFindings(store), "\n")
	if strings.Count(stored, `"author":"ada"`) != 2 || strings.Count(stored, "The first crack") != 1 || strings.Count(stored, "The second crack") != 1 {
		t.Errorf("the store has %s", stored)
	}
}

func TestASignOutAsksFirstAndHoldsAtEveryAddressThoughOneWasDown(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	w := startWorkplace(t, time.Hour)
	first, second, third := w.relays[0].url, w.relays[1].url, w.relays[2].url
	b := openAfter(t, seeInspection, first+"/#camera=mast&max-layer=0")
	b.leaveWhenAsked()
	b.signInAs("ada+surveyors", func() {})
	b.await(`movingHeight() && $('#share') && !recordings.hidden`)
	link := b.share("Client", ``)
	b.await(fmt.Sprintf(`Date.now() > %d`, time.Now().Add(time.Second).UnixMilli())) // sign-ins are dated to the second

	// The provider asks for her password again, so the next address has a sign-in of its own.
	onward := eval[string](b, `recordings.href.replace(/.*recordings#/, '')`)
	w.kill(first)
	b.leave(fmt.Sprintf(`location = %q`, third+"/healthz"))
	b.leave(fmt.Sprintf(`localStorage['steadycast-signed-out'] = 1; location = %q`, third+"/#max-layer=0&"+onward))
	b.reach(`$('[name=login]')`)
	b.leave(`$('[name=login]').value = 'ada+surveyors'; $('[name=password]').value = 'x'; $('form').submit()`)
	b.consent()
	b.reach(`movingHeight() && $('#findings') && $('#share')`)

	unblock := blockFindings(t, w.flight.dir)
	b.markFinding("A crack", func() {})
	b.await(`$('#findings-saving').textContent.includes('still trying')`)
	b.run(`globalThis.questions = []; globalThis.confirm = (text) => !questions.push(text); $('#sign-out').click()`)
	b.await(`questions.length === 1 && questions[0].startsWith('A finding is not saved yet')`)
	if got := status(t, "GET", third+"/api/me", eval[string](b, storedToken), ""); got != http.StatusOK {
		t.Fatalf("she chose to stay, and her token gets %d", got)
	}
	b.run(`globalThis.confirm = () => true; globalThis.away = true;
		globalThis.fetch = ((real) => (...all) => (away ? Promise.reject(new TypeError()) : real(...all)))(fetch); $('#sign-out').click()`)
	b.await(`$('#signing-out')?.textContent.includes('not yet at the other') && !localStorage['steadycast-signin'] && !players().length`)
	b.look("signing-out")
	b.leave(`away = false`)
	b.reach(`$('#sign-in') && !document.body.textContent.includes('crack')`)
	unblock()

	b.leave(fmt.Sprintf(`location = %q`, second+"/#camera=mast&max-layer=0"))
	b.signInAs("bo+inspectors", func() {}) // which waits for the provider to ask
	b.reach(`$('#account')?.textContent === 'bo@example.com'`)

	w.restart(0)
	b.leave(fmt.Sprintf(`location = %q`, first+"/#camera=mast&max-layer=0"))
	b.reach(`$('#sign-in') && !localStorage['steadycast-signin'] && !movingHeight()`)
	_, guest, _ := strings.Cut(link, "token=")
	if got := status(t, "GET", first+"/api/me", guest, ""); got != http.StatusOK {
		t.Errorf("her guest's link gets %d", got)
	}

	b.leave(fmt.Sprintf(`location = %q`, third+"/#camera=mast&max-layer=0"))
	b.signInAs("ada+surveyors", func() {})
	b.reach(`$('#findings-saving')?.textContent.includes('Saved, at')`)
}

func TestAPointerGoesOnlyWhenItIsSentAndWithItsMessage(t *testing.T) {
	r, _ := startRelayWith(t, token.NewSigner(), "--store="+t.TempDir(), "--share")
	r.publish("mast")
	b := openAfter(t, seeInspection+`;
		globalThis.directions = new Map();
		globalThis.fetch = ((real) => (url, how) => {
			if (String(url).includes('/api/directions/') && how.body) directions.set(JSON.parse(how.body).id, JSON.parse(how.body));
			return real(url, how);
		})(fetch);`, r.url+"/#camera=mast&max-layer=0&token="+r.token(token.Grant{Watch: []string{"mast"}, Recordings: &token.Span{}, Inspection: token.WholeInspection}, time.Hour))
	b.reach(`movingHeight() && $('#findings') && $('#pilot')`)
	b.run(`$('#pilot').open = true`)
	secondClick := b.clickOn(`$('#pilot-point')`)
	b.await(`$('#marker')`)
	secondClick()
	b.await(`$('#marker')?.open && $('#marker .ringed').style.getPropertyValue('--x') === '50%'`)
	b.run(`clickAt($('#marker canvas'), 0.25, 0.75)`)
	b.press("move closer" + kb.Enter)
	b.await(`!$('dialog[open]') && [...directions.values()].map(({ text, pointer }) => text + pointer.x.toFixed(2)).join() === 'move closer0.25'`)

	b.run(`$('#pilot-point').focus(); $('#pilot-point').click()`)
	b.await(`$('#marker')`)
	b.run(`$('#marker .ringed').focus()`)
	b.press(kb.Enter)
	b.await(`directions.size === 2`)
	b.awaitFrames(5)
	b.await(`!$('#marker') && !$('#findings-saving').children.length`)

	b.run(`$('#findings-mark').click(); $('#findings-mark').click()`)
	b.awaitFrames(10)
	b.await(`document.querySelectorAll('#marker').length === 1`)
}

func TestASignOutThatItsRelayCannotConfirmIsTakenToEachOtherAndTheSilentAreNamed(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	w := startWorkplace(t, time.Hour)
	b := openAfter(t, seeRecording, w.relays[0].url+"/#camera=mast&max-layer=0")
	b.signInAs("ada+inspectors", func() {})
	b.await(`$('#share') && performance.getEntriesByName(location.origin + '/api/relays').length && movingHeight()`)
	b.awaitFrames(5)
	bearer := eval[string](b, storedToken)
	w.kill(w.relays[2].url)
	// The page's own relay answers as one does that is cut off from its peers, and tells them nothing.
	b.leave(`globalThis.fetch = ((real) => async (url, how) => (String(url).startsWith(location.origin + '/api/signout') ? Response.json({ confirmed: false }) : real(url, how)))(fetch);
		$('#sign-out').click()`)
	b.reach(fmt.Sprintf(`$('#sign-in') && $('#signing-out')?.textContent.includes('not yet confirmed by %s.')`, strings.TrimPrefix(w.relays[2].url, "http://")))
	b.look("sign-out-unconfirmed")
	if got := status(t, "GET", w.relays[1].url+"/api/me", bearer, ""); got != http.StatusUnauthorized {
		t.Errorf("at another relay, the sign-in gets %d", got)
	}
}

func TestASignOutNamesARelayThatThePageMayNotDial(t *testing.T) {
	w := startWorkplace(t, time.Hour)
	b := openAfter(t, seeRecording, w.relays[0].url+"/cluster")
	b.signInAs("ada+operators", func() {})
	b.await(`$('#account')?.textContent`)
	w.kill(w.relays[2].url)
	b.leave(`$('#sign-out').click()`)
	b.reach(fmt.Sprintf(`$('#sign-in') && $('#signing-out')?.textContent.includes(%q)`, strings.TrimPrefix(w.relays[2].url, "http://")))
}

func TestANoteThatIsTypedBeforeItsFrameIsReadyIsKept(t *testing.T) {
	store := t.TempDir()
	r, _ := startRelayWith(t, token.NewSigner(), "--store="+store, "--share")
	r.publish("mast")
	b := openAfter(t, seeInspection, r.url+"/#camera=mast&max-layer=0&token="+r.token(token.Grant{Watch: []string{"mast"}, Recordings: &token.Span{}, Inspection: token.WholeInspection}, time.Hour))
	b.reach(`movingHeight() && $('#findings') && !$('#findings-mark').hidden`)
	b.run(`((player, choose) => {
		const [real, decoded] = [player[choose], new Promise((resolve) => { globalThis.decode = resolve; })];
		player[choose] = () => Promise.all([real.call(player), decoded]).then(([choice]) => choice);
	})(players()[0], Symbol.for('steadycast.choose'))`)
	b.press("ma cracx" + kb.Backspace + "k" + kb.Enter)
	b.run(`decode()`)
	b.await(`$('#findings-saving').textContent.includes('Saved, at') && !$('#marker') && !players()[0].state.held`)
	if stored := storedFindings(store); len(stored) != 1 || !strings.Contains(stored[0], `"a crack"`) {
		t.Errorf("the store has %q", stored)
	}
	must(t, b.Do(chromedp.KeyEvent("m", asAKeyboard)))
	b.await(`$('#marker-text')?.value === ''`)
}

// asAKeyboard has Chromium drop the character of a key whose keydown the page has taken. Otherwise that goes into a dialog which has opened meanwhile.
func asAKeyboard(event *input.DispatchKeyEventParams) {
	if event.Type == kb.KeyDown {
		event.Type = input.DispatchKeyEventTypeRawKeyDown
	}
}

func TestAPageWithAnUnsavedFindingStaysToSendItWhenRecordingsAreAtAnotherAddress(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	w := startWorkplace(t, time.Hour)
	bearer := w.tokenOf("ada", token.Grant{Watch: []string{"mast"}, Recordings: &token.Span{}, Inspection: token.WholeInspection})
	b := openAfter(t, seeInspection, w.relays[0].url+"/#camera=mast&max-layer=0&token="+bearer)
	b.leaveWhenAsked()
	b.reach(`movingHeight() && $('#findings') && !$('#findings-mark').hidden && $('#recorded') && performance.getEntriesByName(location.origin + '/api/relays').length`)
	unblock := blockFindings(t, w.flight.dir)
	b.markFinding("A crack", func() {})
	b.await(`$('#findings-saving').textContent.includes('still trying')`)
	w.kill(w.relays[0].url)
	b.run(`globalThis.open = (page) => (globalThis.newTab = page); recordings.dispatchEvent(new MouseEvent('click', { cancelable: true }))`)
	b.await(`globalThis.newTab?.pathname === '/recordings' && newTab.origin !== location.origin`)
	unblock()
	b.await(`$('#findings-saving').textContent.includes('Saved, at')`)
}

func TestASignOutThatNoRelayHasHeardEndsTheBrowsersSignInsAtOtherAddresses(t *testing.T) {
	w := startWorkplace(t, time.Hour)
	// The sign-out reaches no relay.
	b := openAfter(t, seeRecording+`;
		globalThis.fetch = ((real) => async (url, how) => (String(url).includes('/api/signout') ? Response.json({ confirmed: true }) : real(url, how)))(fetch);`, w.relays[0].url+"/cluster")
	visit := func(i int, place string) { b.leave(fmt.Sprintf(`location = %q`, w.relays[i].url+place)) }
	b.signInAs("ada+operators", func() {})
	b.await(`$('#account')?.textContent`)
	visit(1, "/signin#afresh=true&next=cluster")
	b.reach(`$('[name=login]')`)
	b.leave(`$('[name=login]').value = 'ada+operators'; $('[name=password]').value = 'x'; $('form').submit()`)
	b.consent()
	b.reach(`$('#account')?.textContent`)
	b.leave(`$('#sign-out').click()`)
	b.reach(`$('#sign-in')`)

	visit(0, "/cluster")
	b.reach(`$('#sign-in') && !localStorage['steadycast-signin']`)
	visit(2, "/cluster")
	b.signInAs("bo+operators", func() {}) // which waits for the provider to ask
	b.reach(`$('#account')?.textContent === 'bo@example.com'`)

	b.leave(fmt.Sprintf(`location = %q`, w.url+"/signin#next=cluster")) // one password is enough
	b.consent()
	b.reach(`$('#account')?.textContent === 'bo@example.com'`)
}
