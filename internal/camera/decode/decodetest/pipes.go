//go:build unix

package decodetest

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// StandingPipe returns a named pipe, and a writer that stays whoever reads it.
func StandingPipe(t *testing.T) (source.Source, io.Writer) {
	name := filepath.Join(t.TempDir(), "pipe")
	testkit.Must(0, syscall.Mkfifo(name, 0o600))
	writer := testkit.Must(os.OpenFile(name, os.O_RDWR, 0))
	t.Cleanup(func() { writer.Close() })
	return source.Source{Name: name}, writer
}

// PipeOf returns a named pipe that brings a file at once, and then ends.
func PipeOf(t *testing.T, file string) source.Source {
	name, video := filepath.Join(t.TempDir(), "pipe"), testkit.Must(os.ReadFile(file))
	testkit.Must(0, syscall.Mkfifo(name, 0o600))
	go os.WriteFile(name, video, 0) // which fails if its reader has had enough
	return source.Source{Name: name}
}

// PlayThrough returns the decoder of a file once so many pictures have come out, and which of them count as damaged.
// PlayThrough reads so many pictures of a file in a pipe, and returns the numbers of those that count as damaged.
func PlayThrough(t *testing.T, file string, pictures int) (d *decode.Decoder, damaged []int) {
	d = testkit.Must(Open(t.Context(), PipeOf(t, file)))
	t.Cleanup(func() { d.End(nil) })
	for n := range pictures {
		cameratest.Eventually(t, "its packet is read", func() bool { return int(d.Packets.Load()) >= n })
		if testkit.Must(d.Next()).Damaged {
			damaged = append(damaged, n)
		}
	}
	return d, damaged
}
