//go:build unix

package camera

import "syscall"

const (
	holdStill, goOn = syscall.SIGSTOP, syscall.SIGCONT
	// mayCopyPackets says that ffmpeg can be given pipes for the packets of a live source that it reads itself.
	mayCopyPackets = true
)
