//go:build !amd64 || purego

package gcm

const hasWide = false

// wide is never used here.
type wide struct{}

func (*wide) init([]byte) {}

func (*wide) seal(IV, []byte, []byte) { panic("gcm: the zero Key") }

func (*wide) open(IV, []byte, []byte, []byte) bool { panic("gcm: the zero Key") }
