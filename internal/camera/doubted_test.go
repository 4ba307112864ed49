package camera

import (
	"context"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAGatewayTellsTheRelayWhileItWithholdsPicturesAfterALoss(t *testing.T) {
	file := generated(t, "flight.flv", pan+"-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -sc_threshold 0 -g 100")
	var doubted, mended atomic.Bool
	c := answer(t, "rtmp", func(c *called) {
		c.watched.Store(true)
		c.Explain = func(delay media.SourceDelay) {
			if delay.Doubted {
				doubted.Store(true)
			} else if doubted.Load() {
				mended.Store(true)
			}
		}
	})
	background(t, func(ctx context.Context) {
		exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -stream_loop -1 -i "+file+` -c copy -bsf:v noise=amount=0:drop=eq(mod(n\,200)\,20) -flush_packets 1 -f flv rtmp://`+c.address+"/live/key")...).Run()
	})
	eventually(t, "the relay is told of the doubt, and then of its end", mended.Load)
}
