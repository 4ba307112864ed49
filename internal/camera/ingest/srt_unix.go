//go:build unix

package ingest

import "syscall"

// unshare undoes the library's SO_REUSEADDR, by which any other program could take the port over.
func unshare(socket uintptr) {
	_ = syscall.SetsockoptInt(int(socket), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0)
}
