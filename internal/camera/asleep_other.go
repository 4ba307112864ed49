//go:build !linux

package camera

// allAsleep cannot tell, so the decoder is never blamed.
func allAsleep(int) bool { return true }
