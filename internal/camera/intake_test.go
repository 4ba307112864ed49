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

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// stopBehind stops a recorded camera just as a backlog has reached its machine.
func stopBehind(t *testing.T, source string, pictures [][]byte, connect func() io.WriteCloser) *tally {
	r, kept := prepare(t, Source{Name: source}, client.H264), new(tally)
	r.Ladder, r.Recorder, r.LayerRecorder = ladder[:1], kept, kept
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- r.Run(ctx, func(client.Frame) {}) }()
	link := connect()
	defer link.Close()
	link.Write(bytes.Join(pictures[:60], nil))
	eventually(t, "it is recorded", func() bool { units, frames := kept.got(); return len(units)+len(frames) > 0 })
	link.Write(bytes.Join(pictures[60:], nil))
	stop()
	testkit.Must(0, <-ended)
	return kept
}

func TestWhatTheKernelHoldsAtAStopIsRecorded(t *testing.T) {
	t.Parallel()
	address, pictures := freeAddress(), pictureByPicture(t, 60)
	units, _ := stopBehind(t, "tcp://"+address+"?listen", pictures, func() io.WriteCloser {
		var link net.Conn
		eventually(t, "it listens", func() bool { link, _ = net.Dial("tcp", address); return link != nil })
		return link
	}).got()
	if len(units) != len(pictures) {
		t.Errorf("%d of %d are recorded", len(units), len(pictures))
	}
}

func TestWhatWaitsForADecoderAtAStopIsRecorded(t *testing.T) {
	t.Parallel()
	pipe, pictures := filepath.Join(t.TempDir(), "pipe"), picturesOf(t, 4, "mpeg2video")
	testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
	_, frames := stopBehind(t, pipe, pictures, func() io.WriteCloser { return testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0)) }).got()
	if len(frames) != len(pictures) {
		t.Errorf("%d of %d are recorded", len(frames), len(pictures))
	}
}
