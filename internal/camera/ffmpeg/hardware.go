package ffmpeg

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// FindHardware returns ffmpeg's name for a decoder's hardware that this machine has, or "".
func FindHardware(ctx context.Context) string {
	ctx, stop := context.WithTimeout(ctx, 5*time.Second) // a driver may hang
	defer stop()
	built, _ := exec.CommandContext(ctx, "ffmpeg", "-hide_banner", "-hwaccels").Output()
	for _, kind := range []string{"cuda", "videotoolbox", "d3d11va", "vaapi"} {
		trial := exec.CommandContext(ctx, "ffmpeg", strings.Fields("-nostdin -init_hw_device "+kind+" -f lavfi -i nullsrc -frames:v 1 -f null -")...)
		if slices.Contains(strings.Fields(string(built)), kind) && trial.Run() == nil {
			return kind
		}
	}
	return ""
}
