package web_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// share fills in the dialog, which a script may change, and returns the link.
func (b tab) share(label, script string) string {
	b.t.Helper()
	b.await(`$('#share')`)
	b.run(`$('#sharing').close(); $('#share').click(); $('#share-label').value = %q; %s; $('#share-make').click()`, label, script)
	b.await(`!$('.made').hidden && $('#share-links').textContent.includes($('#share-label').value)`)
	return eval[string](b, `$('#share-address').value`)
}

func TestAnInspectorSharesAFlightWhoseGuestIsWarnedAndCanBeRevokedAndTheHistoryHasTheDownload(t *testing.T) {
	w := startWorkplace(t, time.Hour)
	host := openAfter(t, seeRecording, w.url+"/#camera=mast&max-layer=0")
	host.signInAs("ada+inspectors+operators", func() {})
	host.await(`movingHeight() && $('#share')`)
	host.look("may-share")
	host.run(`$('#share').click(); $('#share-label').value = 'Bo'; $('#share-camera').value = 'vault'; $('#share-make').click()`)
	host.await(`$('#share-status').textContent.includes('none of your groups may share vault')`)

	const label = `<img src=x onerror=alert(1)> & Bo`
	link := host.share(label, `$('#share-to').valueAsNumber = $('#share-from').valueAsNumber + 240_000`)
	host.look("share")
	guest := openAfter(t, seeRecording, strings.Replace(link, "#", "#max-layer=0&", 1))
	guest.await(`movingHeight() && $('#ending')?.textContent.includes('This link ends in') && !$('#share') && !location.href.includes('link_')`)
	guest.look("guest")
	guest.press("f")
	guest.await(`document.fullscreenElement && $('#ending').matches(':popover-open')`)
	guest.press("f")

	w.kill(w.relays[0].url)
	guest.await(`liveFor(30, 1000, movingHeight)`)
	host.run(`$('#share-links button').click()`)
	host.await(`$('#share-status').textContent.includes('is revoked') && !$('#share-links button') && !$('#sharing img')`)
	guest.await(`notice.textContent.includes('The link has been revoked') && !movingHeight() && $('#ending').hidden`)
	guest.look("guest-revoked")

	link = host.share("Early", `$('#share-from').valueAsNumber += 4000`)
	guest.leave(fmt.Sprintf(`location = %q`, link+"&max-layer=0"))
	guest.reach(`movingHeight() && wall.checkVisibility()`)

	// A clip that is marked in a recording is what the dialog offers.
	marks := url.Values{"camera": {"mast"}, "from": {w.flight.at(60).UTC().Format(time.RFC3339)}, "to": {w.flight.at(240).UTC().Format(time.RFC3339)}}
	must(t, host.Do(chromedp.Navigate(w.url+"/recordings#"+marks.Encode())))
	host.await(`settled()`)
	link = host.share(label+" again", "")
	host.look("share-past")
	must(t, guest.Do(chromedp.Navigate(link)))
	guest.await(`$('.shown') && $('#ending')?.textContent.includes('ada@example.com has shared mast')`)
	guest.look("guest-past")
	must(t, guest.Do(chromedp.Navigate(w.url+"/#camera=mast")))
	guest.await(`notice.textContent.includes('no live picture') && $('#ending a:not([hidden])') && !movingHeight()`)
	guest.look("guest-not-live")

	must(t, host.Do(chromedp.Navigate(w.url+"/cluster")))
	host.await(`$('#relays table')`)
	host.run(`$('#past-name').value = 'bo again'; $('#past-form button').click()`)
	host.await(fmt.Sprintf(`$('#past-downloads td')?.textContent === %q && !$('#past img')`, label+" again (link from ada@example.com)"))
	host.run(`$('#past-downloads').scrollIntoView()`)
	host.look("downloads")
}
