package dating

import (
	"context"
	"log/slog"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAConnectionThatStaysDamagedIsGivenUp(t *testing.T) {
	for _, keyframes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			src, start := &decode.Decoder{}, time.Now()
			d := Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}, source: src, wholeAt: start}
			for after := time.Second; after < time.Minute; after += time.Second {
				if time.Sleep(time.Second); keyframes { // each is damaged in its turn, and a new connection would fare no better
					src.Add(ingest.Unit{Codec: ingest.MPEG4, Key: true, Lost: true})
				}
				if err := d.ReviewLoss(decode.Picture{Damaged: true, Arrived: start.Add(after)}); (err != nil) != (!keyframes && after > source.ConnectPatience) {
					t.Errorf("with keyframes %v, after %v: %v", keyframes, after, err)
				}
			}
		})
	}
}

func TestTheLogSaysWhyPicturesAreWithheldAndNamesTheSetting(t *testing.T) {
	var log strings.Builder
	d := Dater{Config: Config{Log: slog.New(slog.NewTextHandler(&log, nil))}, source: new(decode.Decoder)}
	d.source.Lose(0, verify.JoinedLate)
	d.source.Lose(0, verify.DecodingFailed) // as it then will
	if d.ReviewLoss(decode.Picture{Damaged: true, Arrived: time.Now()}); !strings.Contains(log.String(), string(verify.JoinedLate)) || !strings.Contains(log.String(), "intra-refresh") {
		t.Errorf("it says: %s", &log)
	}
}

func TestABareStreamInDatagramsIsWithheldAndMPEGTSIsNot(t *testing.T) {
	const bareH264 = "-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -f h264"
	for name, tc := range map[string]struct {
		encoder            string
		lossless, withheld bool
	}{
		"bare H.265":                    {smallH265 + " -f hevc", false, true},
		"H.265 in MPEG-TS":              {smallH265 + " -f mpegts", false, false},
		"bare H.264":                    {bareH264, false, true},
		"on a link that is vouched for": {bareH264, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			url := "udp://" + freeAddress()
			background(t, func(ctx context.Context) {
				exec.CommandContext(ctx, "ffmpeg", strings.Fields("-readrate 3 -f lavfi -i testsrc2=r=30 "+tc.encoder+" "+url)...).Run()
			})
			src := testkit.Must(open(t.Context(), source.Source{Name: url, Lossless: tc.lossless}))
			defer src.End(nil)
			var log strings.Builder
			d := LossesOf(Config{Log: slog.New(slog.NewTextHandler(&log, nil))}, src)
			var whole int
			for n := range 100 {
				p := testkit.Must(src.Next())
				if d.ReviewLoss(p); !p.Damaged && n >= decode.LeastSteps { // those before are never sent
					whole++
				}
			}
			d.said = live
			d.say(media.SourceDelay{})
			if said := log.String(); (whole == 0) != tc.withheld || strings.Contains(said, "-f mpegts") != tc.withheld || strings.Contains(said, "are sent") == tc.withheld {
				t.Errorf("%d pictures pass for whole, and the log says: %s", whole, &log)
			}
		})
	}
}
