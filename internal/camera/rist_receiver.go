package camera

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// spoolRIST is decodeSpooled for what an ffmpeg receives that decodes nothing.
func (s Source) spoolRIST(ctx context.Context, url address.URL, t *tap.Tap) (*decoder, error) {
	hungUp, end := context.WithCancel(ctx)
	life, drain := context.WithCancel(hungUp)
	go t.Carry(life)
	graph := movie("movie", url, "rawvideo", "video_size=188x1:pixel_format=gray") // each packet of MPEG-TS passes untouched, as a picture of one row
	r := &ristReceiver{receiver: receiver{life: life, hungUp: hungUp, graph: graph}, link: t}
	if err := r.start(); err != nil {
		drain()
		end()
		return nil, err
	}
	const onItsWay = 100 * time.Millisecond
	d, err := s.decodeSpooled(ctx, spooled{Reader: r, link: t, listens: s.listens(), holds: t.Heard().Latency + onItsWay, hangUp: func(error) { end() }, drain: drain})
	return d, r.explain(s, err)
}

// ristReceiver reads that ffmpeg's output, and replaces it if it dies. It ends with errCrashed if the next cannot go on from the same byte.
type ristReceiver struct {
	receiver
	link *tap.Tap
	// The last packet to begin a picture, which its timestamp makes unlike any other, and how many have followed it.
	anchor []byte
	since  int
}

// Read gives whole packets.
func (r *ristReceiver) Read(p []byte) (n int, err error) {
	const begins = 0x40
	for n+tsLength <= len(p) && (n == 0 || r.output.Buffered() >= tsLength) {
		packet := p[n : n+tsLength]
		if _, err := io.ReadFull(r.output, packet); err != nil {
			if err := r.replace(); err != nil {
				return 0, err
			}
			continue
		}
		if n, r.since = n+tsLength, r.since+1; packet[1]&begins != 0 && bytes.Contains(packet, []byte(videoPES)) {
			r.anchor, r.since = bytes.Clone(packet), 0
		}
	}
	return n, nil
}

// replace follows an ffmpeg that has ended.
func (r *ristReceiver) replace() error {
	if err := r.ended(); err != errCrashed {
		return err
	}
	if r.anchor == nil {
		return errCrashed
	}
	if r.link.Replay(); r.start() != nil {
		return errCrashed
	}
	defer r.ffmpeg.Watchdog.Stop()
	r.ffmpeg.Watchdog.Reset(connectPatience / 2)
	r.output.Peek(1) // if that fails, so does the next
	r.ffmpeg.Watchdog.Reset(sourcePatience + r.link.Heard().Latency)
	for packet := make([]byte, tsLength); !bytes.Equal(packet, r.anchor); {
		if _, err := io.ReadFull(r.output, packet); err != nil {
			return errCrashed
		}
	}
	if _, err := r.output.Discard(r.since * tsLength); err != nil {
		return errCrashed
	}
	return nil
}
