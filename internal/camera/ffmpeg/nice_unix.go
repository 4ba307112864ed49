//go:build unix

package ffmpeg

import "syscall"

// giveWay leaves a process a third as much of a busy core as any other has. Its later threads inherit that.
func giveWay(pid int) {
	const nice = 5
	syscall.Setpriority(syscall.PRIO_PROCESS, pid, nice) // it fails only if ours is lower still
}
