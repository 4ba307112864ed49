package camera

import (
	"context"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// A device gives frames only to the process that has it open. While it is recorded, that is a receiver, and not the decoder.
// The pattern takes the same way, so that this can be tried with no device.

// The pattern's timestamps never jump, so it is to catch up after a stall of any length.
const patternsPace = "realtime=limit=86400"

// held reports whether a receiver holds the source as a device.
func (s Source) held() bool {
	return s.keeping && mayCopyPackets && (s.Name == "test" || s.device() && s.piped() == "")
}

// deviceInput returns ffmpeg's arguments for opening a device or the pattern.
func (s Source) deviceInput() []string {
	if s.Name == "test" {
		return []string{"-f", "lavfi", "-i", "testsrc2=size=1280x720:rate=30"}
	}
	return []string{"-f", "v4l2", "-video_size", "1280x720", "-i", s.Name}
}

// spoolDevice is decodeSpooled for a device's frames, as they come from it.
func (s Source) spoolDevice(ctx context.Context) (*decoder, error) {
	copying := "-c copy"
	if s.Name == "test" {
		copying = "-vf " + patternsPace + " -c rawvideo -threads 1"
	}
	hungUp, end := context.WithCancel(ctx)
	life, drain := context.WithCancel(hungUp)
	args := append(s.deviceInput(), strings.Fields("-map 0:v:0 "+copying+" -f nut -write_index 0 -flush_packets 1 pipe:1")...)
	r := &deviceReceiver{receiver{life: life, hungUp: hungUp, args: args}, connectPatience}
	if err := r.start(); err != nil {
		drain()
		end()
		return nil, err
	}
	d, err := s.decodeSpooled(ctx, spooled{Reader: r, link: new(tap.Tap), hangUp: func(error) { end() }, drain: drain})
	return d, r.explain(s, err)
}

// deviceReceiver ends if its device falls silent, so that it is opened again.
type deviceReceiver struct {
	receiver
	patience time.Duration
}

func (r *deviceReceiver) Read(p []byte) (int, error) {
	r.ffmpeg.Watchdog.Reset(r.patience)
	defer r.ffmpeg.Watchdog.Stop()
	n, err := r.receiver.Read(p)
	if n >= usualHeader { // a picture has come
		r.patience = sourcePatience
	}
	return n, err
}
