package tap

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestALivePlaylistsNewestSegmentIsFound(t *testing.T) {
	const head = "#EXTM3U\r\n#EXT-X-TARGETDURATION:2\r\n"
	at := testkit.Must(url.Parse("https://camera.example/live/v.m3u8?key=1"))
	for list, want := range map[string]segment{
		"#EXTINF:2,\r\n1.ts\r\n#EXTINF:2,\r\n2.ts?key=2\r\n":                                      {"camera.example:443", "/live/2.ts?key=2", 0},
		"#EXTINF:2,\nhttp://cdn.example/1.ts":                                                     {"cdn.example:80", "/1.ts", 0},
		"#EXTINF:2,\n#EXT-X-BYTERANGE:90@0\nall.ts\n#EXTINF:2,\n#EXT-X-BYTERANGE:70@90\nall.ts\n": {"camera.example:443", "/live/all.ts", 90},
		"#EXTINF:2,\n1.ts\n#EXT-X-ENDLIST\n":                                                      {},
		"":                                                                                        {},
	} {
		if got, length, ok := newestSegment(head+list, at); got != want || ok != (want != segment{}) || ok && length != 2*time.Second {
			t.Errorf("%q has %v, of up to %v", list, got, length)
		}
	}
}

func TestASegmentHasWaitedOnlyForAsLongAsItWasSeenToBeListed(t *testing.T) {
	const length = 2 * time.Second
	at := func(ms int64) time.Time { return time.UnixMilli(1e12 + ms) }
	l, first, second := new(listing), segment{path: "/1"}, segment{path: "/2"}
	want := func(rule string, now int64, wanted segment, ms time.Duration) {
		if waited, _ := l.waited(at(now), wanted); waited != ms*time.Millisecond {
			t.Errorf("%s, and not %v", rule, waited)
		}
	}
	if list := httptest.NewRequest("GET", "/list", nil); !l.watch(at(0), list) || l.watch(at(0), list) {
		t.Error("a list is not watched just once")
	}
	l.saw(at(100), first, length)
	l.saw(at(900), first, length)
	want("one that was not seen has had none", 1000, second, 0)
	want("a wait counts from the first sight", 1000, first, 900)
	if l.saw(at(9000), first, length) {
		t.Error("a list is watched though it does not grow")
	}
	want("a name may be used again while nobody watches", 20_000, first, 0)
}

func TestAListIsAskedForLittleMoreThanFFmpegDoes(t *testing.T) {
	const length, flight = 2 * time.Second, 10 * time.Minute
	var l listing
	list, polling, polls := httptest.NewRequest("GET", "/list", nil), false, 0
	for at := time.Duration(0); at < flight; at += shortestPoll {
		if now := time.Unix(1e9, 0).Add(at); polling {
			polling, polls = l.saw(now, segment{path: "/all", offset: int64(at / length)}, length), polls+1
		} else if at%length == 0 {
			polling = l.watch(now, list)
		}
	}
	if ffmpegs := int(2 * flight / length); polls == 0 || polls > ffmpegs/5 {
		t.Errorf("%d times, beside ffmpeg's %d requests", polls, ffmpegs)
	}
}

const sizedVideo, chunkOfVideo = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nvideo", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nvideo\r\n"

// hasWaited takes the answer for a segment that has been listed for a second, and when the next is.
func hasWaited(t *testing.T, answer string, followedIn time.Duration) bool {
	return hasWaitedAfter(t, answer, time.Second, 0, followedIn)
}

func hasWaitedAfter(t *testing.T, answer string, listed, held, followedIn time.Duration) bool {
	began := time.Now()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if io.WriteString(w, "#EXT-X-TARGETDURATION:60\n#EXTINF:60,\n1.ts\n"); time.Since(began) >= followedIn {
			io.WriteString(w, "#EXTINF:60,\n2.ts\n")
		}
	}))
	defer server.Close()
	list := testkit.Must(http.NewRequest("GET", server.URL+"/list", nil))
	e := &exchange{web: &web{Tap: new(Tap)}, life: t.Context(), server: *list.URL, from: iotest.OneByteReader(strings.NewReader(answer))}
	e.listing.watch(began, list)
	e.listing.saw(began.Add(-listed), segment{host: list.URL.Host, path: "/1.ts"}, 0)
	e.ask("GET /1.ts HTTP/1.1\r\n\r\n")
	time.Sleep(held)
	if passed, _ := io.ReadAll(e); string(passed) != answer {
		t.Errorf("ffmpeg gets %q", passed)
	}
	return e.Heard().Listed >= time.Second
}

func TestASegmentThatWasListedBeforeItWasWholeHasNotWaited(t *testing.T) {
	for _, tc := range []struct {
		answer     string
		followedIn time.Duration
		waited     bool
	}{
		{sizedVideo, time.Hour, true},
		{chunkOfVideo + "0\r\n\r\n", time.Hour, true},
		{chunkOfVideo, time.Hour, false},
		{chunkOfVideo + "0\r\n\r\n", listedWithin / 2, false},
	} {
		if hasWaited(t, tc.answer, tc.followedIn) != tc.waited {
			t.Errorf("%+v: it is the other way", tc)
		}
	}
}

func TestASegmentThatHasOnlyJustBeenFollowedHasWaited(t *testing.T) {
	if testkit.KnownBug(t, `its wait is not counted`) {
		return
	}
	if !hasWaited(t, sizedVideo, 0) {
		t.Error("its wait is not counted")
	}
}

func TestASegmentWhoseAnswerWasHeldUntilItWasWholeHasNotWaited(t *testing.T) {
	const held = 2 * shortestPoll
	if hasWaitedAfter(t, sizedVideo, time.Second, held, held+listedWithin/2) {
		t.Error("the time in which it was filmed is counted as a wait")
	}
}

func TestASegmentWhoseNameWasSeenLongAgoHasNotWaited(t *testing.T) {
	if hasWaitedAfter(t, sizedVideo, 10*time.Minute, 0, time.Hour) {
		t.Error("a name that is used again is given the wait of the first to have it")
	}
}
