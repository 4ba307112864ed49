//go:build !linux

package awake

import "context"

// Allowed returns no cores, since only Linux lets a process choose among them.
func Allowed() []int { return nil }

// Keep does nothing.
func Keep(context.Context, ...int) error { return nil }
