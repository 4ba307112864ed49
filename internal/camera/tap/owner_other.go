//go:build !linux

package tap

// heldOnlyBy cannot tell whose a port is, so the first to call is taken for ffmpeg.
func heldOnlyBy(_, _ int) bool { return true }
