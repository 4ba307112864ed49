//go:build !unix

package camera

import (
	"context"
	"syscall"
)

// endsWithUs asks for nothing. Here no child waits for a source by itself, so each ends as its pipes do.
func endsWithUs(context.Context) (*syscall.SysProcAttr, error) { return nil, nil }
