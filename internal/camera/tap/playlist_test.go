package tap

import (
	"net/url"
	"testing"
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
	l, list, first, second := listings{all: map[segment]*listing{}}, segment{path: "/list"}, segment{path: "/1"}, segment{path: "/2"}
	want := func(rule string, now int64, wanted segment, ms time.Duration) {
		if waited, _ := l.ask(at(now), wanted); waited != ms*time.Millisecond {
			t.Errorf("%s, and not %v", rule, waited)
		}
	}
	if !l.watch(at(0), list) || l.watch(at(0), list) {
		t.Error("a list is not watched just once")
	}
	l.saw(at(100), list, first, length)
	l.saw(at(900), list, first, length)
	want("a wait counts from the first sight", 1000, first, 900)
	want("one that was not seen has had none", 1000, second, 0)
	if l.saw(at(9000), list, first, length) {
		t.Error("a list is watched though ffmpeg has left it")
	}
	want("a name may be used again while nobody watches", 20_000, first, 0)
}
