//go:build !linux

package statedir

func identity(any) string { return "" }
