package camera

import (
	"context"
	"os/exec"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/camera/source"
)

// The source says that it takes 5,000 pictures a second, and all that the agent will read of them is there at once.
func TestADecoderThatCannotKeepUpIsBlamedAndNotItsSource(t *testing.T) {
	file := generated(t, "flight.ts", "testsrc2=s=1280x720:r=5000 -frames:v 30 -c:v libx264 -preset ultrafast -tune zerolatency")
	url := "tcp://" + freeAddress()
	background(t, func(ctx context.Context) {
		exec.CommandContext(ctx, "ffmpeg", strings.Fields("-stream_loop -1 -i "+file+" -c copy -f mpegts "+url+"?listen")...).Run()
	})
	inspect(t, source.Source{Name: url}, nil, "").awaitBlame("a faster core")
}
