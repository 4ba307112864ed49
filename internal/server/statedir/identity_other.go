//go:build !linux && !darwin && !windows

package statedir

func identity(any) string { return "" }
