package remux

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

const tsPacket = 188

// RIST gives the MPEG-TS that an ffmpeg receives by way of a tap, and replaces that ffmpeg if it dies.
// It ends with ffmpeg.ErrCrashed if the next cannot go on from the same byte.
type RIST struct {
	life    context.Context
	hangUp  context.CancelFunc
	graph   string
	link    *tap.Tap
	present *receiving
	// The last packet to begin a picture, which its timestamp makes unlike any other, and how many have followed it.
	anchor []byte
	since  int
}

// ReceiveRIST has the tap carry until the stream is closed.
func ReceiveRIST(ctx context.Context, url address.URL, link *tap.Tap) (r *RIST, err error) {
	// Each packet passes untouched, as a picture of one row.
	r = &RIST{link: link, graph: movie("movie", url, "rawvideo", "video_size=188x1:pixel_format=gray")}
	r.life, r.hangUp = context.WithCancel(ctx)
	go link.Carry(r.life)
	if r.present, err = receive(r.life, r.graph); err != nil {
		r.hangUp()
	}
	return r, err
}

// Await returns once there is something to read, or ffmpeg has ended.
func (r *RIST) Await() { r.present.output.Peek(1) }

// Read gives whole packets.
func (r *RIST) Read(p []byte) (n int, err error) {
	const begins, videoPES = 0x40, "\x00\x00\x01\xe0"
	for n+tsPacket <= len(p) && (n == 0 || r.present.output.Buffered() >= tsPacket) {
		packet := p[n : n+tsPacket]
		if _, err := io.ReadFull(r.present.output, packet); err != nil {
			if err := r.replace(); err != nil {
				return 0, err
			}
			continue
		}
		n, r.since = n+tsPacket, r.since+1
		if packet[1]&begins != 0 && bytes.Contains(packet, []byte(videoPES)) {
			r.anchor, r.since = bytes.Clone(packet), 0
		}
	}
	return n, nil
}

// replace follows an ffmpeg that has ended.
func (r *RIST) replace() error {
	const starting, seeking = 10 * time.Second, 3 * time.Second
	if err := r.present.ended(); err != ffmpeg.ErrCrashed || r.anchor == nil {
		return err
	}
	r.link.Replay()
	next, err := receive(r.life, r.graph)
	if err != nil {
		return ffmpeg.ErrCrashed
	}
	r.present = next
	defer next.Watchdog.Stop()
	next.Watchdog.Reset(starting)
	r.Await() // if that fails, so does the next
	next.Watchdog.Reset(seeking + r.link.Heard().Latency)
	for packet := make([]byte, tsPacket); !bytes.Equal(packet, r.anchor); {
		if _, err := io.ReadFull(next.output, packet); err != nil {
			return ffmpeg.ErrCrashed
		}
	}
	if _, err := next.output.Discard(r.since * tsPacket); err != nil {
		return ffmpeg.ErrCrashed
	}
	return nil
}

// Drain ends the stream once librist has passed on what it holds back.
func (r *RIST) Drain() {
	const onItsWay = 100 * time.Millisecond
	time.AfterFunc(r.link.Heard().Latency+onItsWay, r.hangUp)
}

// Close hangs up.
func (r *RIST) Close() error {
	r.hangUp()
	return nil
}
