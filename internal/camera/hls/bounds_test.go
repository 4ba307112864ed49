package hls

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/dash"
)

func TestOfAnEndlessPlaylistOnlyTheNewestSegmentsAreKept(t *testing.T) {
	const listed = dash.MostSegments + 10
	text := []byte("#EXTM3U\n" + strings.Repeat("a\n", listed))
	if list := testkit.Must(parse(text, new(url.URL))); len(list.segments) > dash.MostSegments || list.last() != listed-1 {
		t.Errorf("it keeps %d, up to number %d", len(list.segments), list.last())
	}
	if _, err := Follow(t.Context(), Config{}, append(text, "#EXT-X-ENDLIST\n"...), new(url.URL)); err != errTooMany {
		t.Errorf("a finished one gives %v", err)
	}
	if _, err := parse([]byte("#EXTM3U\n"+strings.Repeat("#EXT-X-STREAM-INF:\na\n", mostVariants+1)), nil); err == nil {
		t.Error("any number of renditions is taken")
	}
}

func TestAManifestsNamesAreBoundedBeforeTheyAreFilledIn(t *testing.T) {
	for _, size := range []int{100, 2000} {
		text := fmt.Sprintf(`<MPD mediaPresentationDuration="PT4S"><Period><AdaptationSet contentType="video"><Representation id=%q>
			<SegmentTemplate duration="2" media="$Number$" initialization=%q/></Representation></AdaptationSet></Period></MPD>`, strings.Repeat("x", 3*size), strings.Repeat("$RepresentationID$", size))
		if _, err := playlistOf([]byte(text), &http.Response{Request: &http.Request{URL: new(url.URL)}}, 0); err == nil || !strings.Contains(err.Error(), "a name of over") {
			t.Errorf("got %v", err)
		}
	}
}

// Each comparison of two names allocates them, so allocations count the work.
func TestARestartOfALongPlaylistIsNoMoreWorkThanReadingIt(t *testing.T) {
	const listed = 1000
	listOf := func(flight string) *playlist {
		text := "#EXTM3U\n"
		for n := range listed {
			text += fmt.Sprintf("a-name-that-is-too-long-for-the-stack-%s-%d.ts\n", flight, n)
		}
		return testkit.Must(parse([]byte(text+"#EXT-X-ENDLIST\n"), nil))
	}
	first, second := listOf("first"), listOf("second")
	if allocations := testing.AllocsPerRun(1, func() {
		p := position{lost: func(error) {}}
		p.begin(time.Time{}, first)
		p.restart(time.Time{}, second)
	}); allocations > 10*listed {
		t.Errorf("it allocates %v times", allocations)
	}
}
