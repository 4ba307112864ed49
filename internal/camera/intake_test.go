package camera

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// stopBehind stops a recorded camera just as a backlog has reached its machine.
func stopBehind(t *testing.T, src string, pictures [][]byte, backlog int, connect func() io.WriteCloser) (kept *tally, sent int) {
	r, kept := prepare(t, source.Source{Name: src}, client.H264), new(tally)
	r.Ladder, r.Recorder, r.LayerRecorder = ladder[:1], kept, kept
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- r.Run(ctx, func(client.Frame) {}) }()
	link := connect()
	defer link.Close()
	for units, frames := kept.got(); len(units)+len(frames) == 0; units, frames = kept.got() {
		link.Write(pictures[sent])
		sent++
		time.Sleep(frameTime)
	}
	link.Write(bytes.Join(pictures[sent:sent+backlog], nil))
	stop()
	testkit.Must(0, <-ended)
	return kept, sent + backlog
}

func TestWhatTheKernelHoldsAtAStopIsRecorded(t *testing.T) {
	t.Parallel()
	address, pictures := freeAddress(), pictureByPicture(t, 60)
	kept, sent := stopBehind(t, "tcp://"+address+"?listen", pictures, 1400, func() io.WriteCloser {
		var link net.Conn
		eventually(t, "it listens", func() bool { link, _ = net.Dial("tcp", address); return link != nil })
		return link
	})
	if units, frames := kept.got(); len(units) != sent || len(frames) > 0 {
		t.Errorf("%d of %d are recorded, and %d are encoded again", len(units), sent, len(frames))
	}
}

func TestWhatWaitsForADecoderAtAStopIsRecorded(t *testing.T) {
	t.Parallel()
	pipe, pictures := filepath.Join(t.TempDir(), "pipe"), picturesOf(t, 40, "mpeg2video")
	testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
	kept, sent := stopBehind(t, pipe, pictures, 60, func() io.WriteCloser { return testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0)) })
	if _, frames := kept.got(); len(frames) != sent {
		t.Errorf("%d of %d are recorded", len(frames), sent)
	}
}
