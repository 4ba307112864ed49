//go:build !linux

package ffmpeg

// AllAsleep cannot tell, so the decoder is never blamed.
func AllAsleep(int) bool { return true }
