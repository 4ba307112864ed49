//go:build unix

package server

import "syscall"

// unlinked reports whether a path leads to a file that has been removed, as a mount of one file does for good once that is replaced.
func unlinked(path string) bool {
	var info syscall.Stat_t
	return syscall.Stat(path, &info) == nil && info.Nlink == 0
}
