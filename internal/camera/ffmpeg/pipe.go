package ffmpeg

import (
	"io"
	"os"
)

// Pipe returns our end and a child's of one that brings its output. The caller closes the child's once that has started.
func Pipe() (ours io.ReadCloser, theirs *os.File, err error) { return os.Pipe() }
