//go:build !linux

package prefetch

import "context"

// HugePages does nothing but on Linux.
func HugePages(int) Region { return nil }

// Keep has nothing to do here.
func (Region) Keep(context.Context) {}
