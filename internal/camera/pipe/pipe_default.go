//go:build !unix

package pipe

import (
	"errors"
	"time"
)

type descriptor int

var errNeedsUnix = errors.New("a pipe is read only on Linux or macOS; send the video by tcp:// instead")

func openDescriptor(string) (descriptor, error) { return 0, errNeedsUnix }

func (descriptor) read([]byte) (int, error) { return 0, errNeedsUnix }

func (descriptor) await(time.Duration) {}

func (descriptor) close() {}
