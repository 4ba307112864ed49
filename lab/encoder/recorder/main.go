// Command recorder has a real encoder film a scene that moves and rests in turn,
// asks it for keyframes, and prints the recording that package encoder replays.
//
//	go run ./lab/encoder/recorder chromium > lab/encoder/recordings/chromium.txt
//
// It works in real time, so it needs three idle cores, and ffmpeg and Chromium.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
)

var (
	footage  = flag.String("footage", "lab/footage/pipeline/layer2-take0.ivf", "a video of something that moves; it is looped")
	filter   = flag.String("filter", "null", "an ffmpeg filter for the footage, such as hflip")
	noise    = flag.Int("noise", 3, "the sensor's noise, as the strength of ffmpeg's filter")
	duration = flag.Duration("for", 3*time.Minute, "how long to record")
	seed     = flag.Uint64("seed", 1, "for the times of the requests")
)

// A publisher encodes a looped video file until ctx ends. It gives the take its
// frames, and passes on the take's requests.
type publisher func(ctx context.Context, video string, t *take) error

var publishers = map[string]publisher{
	"agent-x264":    throughAgent(client.H264, small, nil),
	"agent-libvpx":  throughAgent(client.VP8, small, nil),
	"detail-x264":   throughAgent(client.H264, "detail", nil),
	"detail-libvpx": throughAgent(client.VP8, "detail", nil),
	// The usual advice for live streaming: no look-ahead, and a second of buffer.
	"x264": throughAgent(client.H264, small, func(rate units.Bitrate) string {
		return fmt.Sprintf(`-preset veryfast -tune zerolatency -profile:v baseline -threads 2 -forced-idr 1
			-bufsize %d -x264-params repeat-headers=1:force-cfr=1:fps=30 -f flv`, rate)
	}),
	"libvpx": throughAgent(client.VP8, small, func(rate units.Bitrate) string {
		return fmt.Sprintf(`-deadline realtime -cpu-used -8 -threads 1 -lag-in-frames 0 -minrate %d -bufsize %[1]d -f ivf`, rate)
	}),
	"chromium": throughChromium,
}

func main() {
	log.SetFlags(0)
	flag.Parse()
	publish, known := publishers[flag.Arg(0)]
	if !known {
		log.Fatal("usage: recorder [flags] x264|libvpx|chromium|agent-x264|agent-libvpx|detail-x264|detail-libvpx")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, publish); err != nil {
		log.Fatal("recorder: ", err)
	}
}

func run(ctx context.Context, publish publisher) error {
	dir, err := os.MkdirTemp("", "recorder")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	video := filepath.Join(dir, "scene.y4m")
	if err := stage(ctx, video); err != nil {
		return err
	}
	t := newTake(time.Now().Add(warmUp), *seed)
	filming, cut := context.WithTimeout(ctx, warmUp+*duration)
	defer cut()
	if err := publish(filming, video, t); err != nil {
		return err
	}
	recording, err := t.recording(ctx)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("# recorder %s\n%s", strings.Join(os.Args[1:], " "), recording)
	return err
}
