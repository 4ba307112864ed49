//go:build unix && !linux

package orphan

import (
	"context"
	"syscall"
)

// Prevent needs a keeper, since only Linux can end a child with its parent.
func Prevent(life context.Context) (*syscall.SysProcAttr, error) { return UnderKeeper(life) }
