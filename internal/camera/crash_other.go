//go:build !linux

package camera

// crashed is never known here.
func (*child) crashed() bool { return false }
