package camera

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestTheLinkOfATCPCallerAndOfRTPAndRISTIsTimed(t *testing.T) {
	for src, output := range map[string]string{
		"tcp://AT?listen":      "-f mpegts tcp://AT?tcp_nodelay=1",
		"rtp://AT":             "-f rtp_mpegts rtp://AT",
		"rist://@AT?buffer=90": "-f mpegts rist://AT",
		"rist://AT?buffer=90":  "-f mpegts rist://@AT",
	} {
		t.Run(strings.NewReplacer("/", "", "AT", "").Replace(src), func(t *testing.T) {
			t.Parallel()
			needProtocol(t, address.Parse(src).Scheme)
			at := strings.NewReplacer("AT", freeAddress())
			i := inspect(t, source.Source{Name: at.Replace(src)}, newDrone(), at.Replace(output))
			defer i.judge()
			if i.awaitPicture(); i.delay().RoundTrip == 0 {
				t.Error("its link is not counted")
			}
		})
	}
}

func needProtocol(t *testing.T, scheme string) {
	if !speaks("ffmpeg", scheme) && (scheme != "srt" || srtSender() == "") {
		t.Skip("this ffmpeg was built without", scheme)
	}
}

func TestWhatRISTHoldsBackIsCounted(t *testing.T) {
	t.Parallel()
	needProtocol(t, "rist")
	at := freeAddress()
	inspect(t, source.Source{Name: "rist://@" + at}, newDrone(), "-f mpegts rist://"+at).awaitDarkness("latency")
}

// ffmpeg has dozens of schemes, and each would need a tap of its own. This one is TCP under another name.
func TestTheLinkOfARareSchemeIsCounted(t *testing.T) {
	var link longLink
	link.set(500 * time.Millisecond)
	near := freeAddress()
	src := source.Source{Name: "gopher://" + link.tcp(t, near) + "/9/video"}
	if _, err := New(Config{Source: src, Codec: client.VP8}); err == nil || !strings.Contains(err.Error(), "--source-delay") {
		t.Fatalf("with no delay given: %v", err)
	}
	src.Delay = 500 * time.Millisecond
	i := inspect(t, src, newDrone(), "-f mpegts tcp://"+near+"?listen")
	eventually(t, "the source is shown, or its link blamed", func() bool { return len(i.frames()) > 0 || i.delay().Declared > media.Deadline })
	i.judge()
}
