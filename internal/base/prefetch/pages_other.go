//go:build !linux

package prefetch

// HugePages does nothing but on Linux.
func HugePages(int) {}
