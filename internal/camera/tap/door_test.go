package tap

import (
	"net/url"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestANameInAManifestLeadsWhereItWouldFromTheSourcesOwnURL(t *testing.T) {
	for _, rest := range []string{"/live/hunter2/v.mpd?key=a/hunter2", "/v.mpd", "/live/", "?hunter2"} {
		tap, own := New(url.URL{}, Access{Rest: rest}), testkit.Must(url.Parse("http://camera"+rest))
		if strings.Contains(tap.StandIn(), "hunter2") {
			t.Errorf("ffmpeg is given %s", tap.StandIn())
		}
		for _, name := range []string{"", "1.m4s?token=1", "low/1.m4s", "../other/1.m4s", "/1.m4s"} {
			asked := testkit.Must(testkit.Must(url.Parse(tap.StandIn())).Parse(name))
			got := testkit.Must(url.Parse("http://camera" + tap.access.behindDoor(asked.RequestURI())))
			if want := testkit.Must(own.Parse(name)); got.RequestURI() != want.RequestURI() {
				t.Errorf("%q in %s leads to %s", name, rest, got)
			}
		}
	}
}
