//go:build !unix

package camera

import (
	"context"
	"syscall"
)

// endsWithUs asks for nothing. A camera needs Unix for ffmpeg's pipes in any case.
func endsWithUs(context.Context) (*syscall.SysProcAttr, error) { return nil, nil }
