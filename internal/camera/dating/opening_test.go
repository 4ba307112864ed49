package dating

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestALookaheadOutlivesANewSPSUnlessTheTimestampsJump(t *testing.T) {
	const lookahead, never = 20, -1
	for _, tc := range []struct {
		rule      string
		sps, jump int // at which picture
		want      int
	}{
		{"its pictures change shape", 200, never, lookahead},
		{"they do before the first is dated", 0, never, lookahead},
		{"it jumps long before", 200, 10, lookahead},
		{"it jumps long after", 10, 200, lookahead},
		{"another encoder's keyframe is heard of first", 198, 200, 0},
		{"its picture is", 202, 200, 0},
	} {
		source := &decode.Decoder{Link: new(tap.Tap)}
		keyframe := func(packet string) {
			source.Add(ingest.Unit{Codec: ingest.H264, Key: true, Data: []byte(packet)})
		}
		keyframe("\x00\x00\x01\x67a\x00\x00\x01\x06x264 - core 164 rc_lookahead=20")
		d := &Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}, source: source, interval: frameTime}
		p := decode.Picture{Arrived: time.Unix(1, 0)}
		for n := range 300 {
			if n == tc.sps {
				keyframe("\x00\x00\x01\x67b")
			}
			if n == tc.jump {
				p.Stamp -= time.Hour
			}
			p.Arrived, p.Stamp = p.Arrived.Add(frameTime), p.Stamp+frameTime
			d.Date(&p)
		}
		if got := int(d.meter.Delay().Reordering / frameTime); got != tc.want {
			t.Errorf("%s: %d pictures are counted", tc.rule, got)
		}
	}
}

// countedInBare returns how many pictures the agent takes a bare stream of x264's to be delayed by.
func countedInBare(t *testing.T, options string) int {
	file := filepath.Join(t.TempDir(), "flight.h264")
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=1 -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 "+options+" "+file)...).Output())
	source := testkit.Must(open(t.Context(), pipeOf(t, file)))
	defer source.End(nil)
	eventually(t, "the first packet is read", func() bool { return source.Opening.Load() != nil && source.Untimed.Load() })
	d := &Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.Connect(source, frameTime, []decode.Picture{{Arrived: time.Now()}})
	return int(d.meter.Delay().Reordering / frameTime)
}

const withoutBanner = " -bsf:v filter_units=remove_types=6"

// The figures are those that the timestamps of MPEG-TS give.
func TestTheBFramesOfABareStreamAreCounted(t *testing.T) {
	for options, want := range map[string]int{"-bf 0": 0, "-bf 1": 2, "-bf 3": 5, "-bf 8": 10, "-bf 0" + withoutBanner: 0, "-bf 2" + withoutBanner: 4} {
		if got := countedInBare(t, options); got != want {
			t.Errorf("%s: got %d, want %d", options, got, want)
		}
	}
}

// Its SPS says only how deep they nest. The pictures' order says the rest.
func TestBFramesThatABareStreamDoesNotNameAreCounted(t *testing.T) {
	source, _ := playThrough(t, encodeTo(t, "flight.h264", "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -bf 8"+withoutBanner), 15) // as many as settling takes
	d := &Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.Connect(source, frameTime, []decode.Picture{{Arrived: time.Now()}})
	if got := int(d.meter.Delay().Reordering / frameTime); got < 10 {
		t.Errorf("%d pictures are counted, of 10", got)
	}
}

func TestALookaheadThatARestartedSenderNamesAgainOutlivesItsNextSPS(t *testing.T) {
	const named = "\x00\x00\x01\x67a\x00\x00\x01\x06x264 - core 164 rc_lookahead=20"
	source := &decode.Decoder{Link: new(tap.Tap)}
	d := &Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}, source: source, interval: frameTime}
	p := decode.Picture{Arrived: time.Unix(1, 0)}
	for n := range 400 {
		if packet := map[int]string{0: named, 199: named, 245: "\x00\x00\x01\x67b"}[n]; packet != "" {
			source.Add(ingest.Unit{Codec: ingest.H264, Key: true, Data: []byte(packet)})
		}
		if n == 200 {
			p.Stamp -= time.Hour
		}
		p.Arrived, p.Stamp = p.Arrived.Add(frameTime), p.Stamp+frameTime
		d.Date(&p)
	}
	if got := int(d.meter.Delay().Reordering / frameTime); got != 20 {
		t.Errorf("%d pictures are counted", got)
	}
}
