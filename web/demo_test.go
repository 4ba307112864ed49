package web_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// record is what test/probe.js saw of a player. Times are in milliseconds.
type record struct {
	Heights                 []int
	Frames, Marks           int
	Unmarked                int // pictures that had stood for 250 ms, and were still in colour
	LongestGap, SlowestMark float64
}

func TestTheDecodedPictureFollowsTheLinkDownAndUp(t *testing.T) {
	b := open(t, startDemo(t).url)
	drag := func(mbps float64) {
		b.run(`capacity.value = Math.log10(%g * 1e6); capacity.dispatchEvent(new Event('input'))`, mbps)
		b.await(fmt.Sprintf(`rate.value === '%g Mbps'`, mbps))
	}
	b.await(`rate.value`)
	b.await(`liveHeight()`)
	b.run(`watchDecoder()`)
	drag(5)
	b.await(`liveHeight() === 720`)
	b.run(`startRecord()`)
	b.await(`record.frames > 60`)
	drag(1)
	b.await(`liveHeight() === 180 && part('reduced').textContent.includes('connection')`)
	drag(5)
	b.await(`record.heights.at(-1) === 720 && !part('reduced').textContent`)

	heights := slices.DeleteFunc(eval[record](b, `record`).Heights, func(h int) bool { return h == 360 })
	if want := []int{720, 180, 720}; !slices.Equal(heights, want) {
		t.Errorf("the middle layer aside, the picture's heights were %v, want %v", heights, want)
	}
	if decoded := eval[struct{ Frames, Errors int }](b, `inWorker(() => decoded)`); decoded.Frames < 60 || decoded.Errors > 0 {
		t.Errorf("the decoder's count is %+v, want many frames and no error", decoded)
	}
}

func TestThePictureOutlivesItsRelay(t *testing.T) {
	const own, standby = ".serving", ".relay:has(.you.standby)"
	for _, tc := range []struct{ name, fault, relays string }{
		{"a kill", "Kill", own},
		{"a pause", "Pause", own},
		{"a pause of its standby too", "Pause", own + "," + standby},
		{"a drain", "Upgrade", own},
	} {
		t.Run(tc.name, func(t *testing.T) {
			b := open(t, startDemo(t).url)
			b.await(`liveHeight() === 720 && player.state.standby`)
			b.run(`startRecord()`)
			b.await(`record.frames > 90`) // by when the layer is proven
			before := eval[string](b, `player.state.relay`)
			b.run(`document.querySelectorAll(':is(%s) [data-key^=%s]').forEach((button) => button.click())`, tc.relays, tc.fault)
			b.await(fmt.Sprintf(`player.state.relay !== %q && player.state.standby && liveHeight() === 720 && record.frames > 180`, before))

			r := eval[record](b, `record`)
			t.Logf("%+v", r)
			switch {
			case tc.fault == "Upgrade":
				if r.Marks > 0 {
					t.Errorf("a drain stopped the picture for %.0f ms", r.LongestGap)
				}
			case r.LongestGap > 3000:
				t.Errorf("no picture for %.0f ms, and the promise is 3000", r.LongestGap)
			case r.Marks == 0 || r.SlowestMark > 400:
				t.Errorf("the stopped picture was marked %d times, after up to %.0f ms; want it marked within 400", r.Marks, r.SlowestMark)
			case r.Unmarked > 0:
				t.Errorf("%d stopped pictures were not marked within 250 ms", r.Unmarked)
			}
		})
	}
}

func TestAPictureDoesNotRestartOnALayerThatItHadOnlyJustReached(t *testing.T) {
	b := open(t, startDemo(t).url)
	b.await(`liveHeight() === 720 && player.state.standby`)
	b.run(`player.setAttribute('max-layer', 0)`)
	b.await(`liveHeight() === 180`)
	before := eval[string](b, `player.state.relay`)
	b.run(`overclaim().then(() => player.setAttribute('max-layer', 2))`)
	b.await(`liveHeight() === 720 && (document.querySelector('.serving [data-key^=Kill]').click(), startRecord(), true)`)
	b.await(fmt.Sprintf(`player.state.relay !== %q && record.marks && liveHeight() === 720`, before))

	heights := eval[record](b, `record`).Heights
	if refusals := eval[int](b, `inWorker(() => refusals)`); refusals == 0 || !slices.Contains(heights, 180) {
		t.Errorf("the player refused %d keyframes, and showed heights %v; want the top layer refused, and the base before it", refusals, heights)
	}
}

func TestChromiumPublishesSimulcastAndIsWatched(t *testing.T) {
	// A canvas fills too little of its rate for Chromium's estimate to grow. It would stay
	// at whatever its first probes gave, which on a busy machine can be the base layer.
	keepProbing := chromedp.Flag("force-fieldtrials", "WebRTC-VideoRateControl/alr_probing:true/")
	for _, codec := range []string{"video/VP8", "video/H264"} {
		t.Run(codec, func(t *testing.T) {
			relay := startRelay(t)
			source := open(t, relay.url+"/healthz", keepProbing)
			source.run(`publish('/whip/canvas', %q, %q)`, relay.token(token.Everything, time.Hour), codec)
			b := open(t, relay.page("/"))
			b.await(`movingHeight() === 720`)
			b.press("q")
			b.await(`movingHeight() === 360`)
			b.press("q")
			b.await(`movingHeight() === 180`)
			if got := eval[string](b, "`video/${players()[0].state.codec}`"); got != codec {
				t.Errorf("decoded %s, want %s", got, codec)
			}

			// Two cores cannot always encode three layers in time, but they can one. A new start forgets the badge's lapses.
			source.run(`{
				const [sender] = publisher.getSenders(), parameters = sender.getParameters();
				for (const encoding of parameters.encodings) encoding.active = encoding.rid === 'q';
				sender.setParameters(parameters);
			}`)
			b.run(`players()[0].toggleAttribute('paused')`)
			b.run(`players()[0].toggleAttribute('paused')`)
			if !eval[bool](b, fmt.Sprintf(`liveFor(30, %d, streamsInTime)`, patience.Milliseconds())) {
				t.Errorf("it was never LIVE for 30 frames in a row: %s", eval[string](b, `JSON.stringify(players()[0].state)`))
			}
		})
	}
}

// A browser drops its Authorization when it is redirected to another origin.
func TestAPlainPageIsServedByWhicheverRelayItAsks(t *testing.T) {
	first, second := startPair(t)
	first.publish("mast")
	b, bearer := open(t, first.url+"/healthz"), first.token(token.Everything, time.Hour)
	for _, r := range []relay{first, second} {
		b.await(fmt.Sprintf(`fetch('%s/api/cluster?token=%s').then((answer) => answer.json()).then(({ relays }) => relays.filter((r) => r.ready).length === 2)`, r.url, bearer))
		b.await(fmt.Sprintf(`fetch('%s/api/cameras?token=%s').then((answer) => answer.json()).then(({ cameras }) => cameras.length)`, r.url, bearer))
	}
	for _, r := range []relay{first, second} {
		b.run(`watch('%s/whep/mast', %q)`, r.url, bearer)
	}
	b.await(`[...document.querySelectorAll('video')].every((video) => video.videoHeight === 720)`)
}
