//go:build !unix

package orphan

import (
	"context"
	"syscall"
)

// Prevent asks for nothing. Here no child waits for a source by itself, so each ends as its pipes do.
func Prevent(context.Context) (*syscall.SysProcAttr, error) { return nil, nil }
