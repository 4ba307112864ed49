//go:build !linux

package ffmpeg

import (
	"io"
	"os"
)

// WidePipeFrom is Pipe, but on Linux.
func WidePipeFrom() (ours io.ReadCloser, theirs *os.File, err error) { return Pipe() }

// WidePipeTo is the same for a child's input.
func WidePipeTo() (ours io.WriteCloser, theirs *os.File, err error) {
	theirs, ours, err = os.Pipe()
	return ours, theirs, err
}
