package camera

import (
	"context"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAPipeThatIsJoinedMidwayIsShown(t *testing.T) {
	file := generated(t, "flight.ts", `testsrc2=s=160x96:r=30 -frames:v 1800 -c:v mpeg2video -g 15 -bf 2 -bsf:v noise=amount=0:drop=lt(n\,5)`)
	src, pipe := standingPipe(t)
	player := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-re -i "+file+" -c copy -copyinkf -flush_packets 1 -f mpegts -")...)
	player.Stdout = pipe
	background(t, func(context.Context) { player.Run() })
	r := prepare(t, src, client.VP8)
	r.start(func(client.Frame) {})
	r.await(5)
}

// x264 names its lookahead only in its first packet, which a second call does not bring.
func TestAPilotWhoWasLateIsStillLateWhenItCallsAgain(t *testing.T) {
	t.Parallel()
	file, past := encodeTo(t, "flight.flv", "-s 160x96 -c:v libx264 -threads 1 -bf 0 -g 30"), new(Past)
	for _, filter := range []string{"null", "filter_units=remove_types=6"} {
		t.Run(filter, func(t *testing.T) {
			var told atomic.Pointer[media.SourceDelay]
			c := answer(t, "rtmp", func(c *called) { c.Past, c.Explain = past, func(delay media.SourceDelay) { told.Store(&delay) } })
			background(t, func(ctx context.Context) {
				exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -stream_loop -1 -i "+file+" -c copy -bsf:v "+filter+" -flush_packets 1 -f flv rtmp://"+c.address+"/live/key")...).Run()
			})
			eventually(t, "its age is known", func() bool { return told.Load() != nil })
			if told.Load().Reordering < media.Deadline {
				t.Errorf("its delay is %+v", told.Load())
			}
			if past.Lapses(59*time.Minute) || !past.Lapses(61*time.Minute) || !new(Past).Lapses(61*time.Second) {
				t.Error("it would not be remembered for an hour, or one that was on time would")
			}
		})
	}
}
