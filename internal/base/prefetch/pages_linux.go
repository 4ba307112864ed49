package prefetch

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// HugePages asks for huge pages under the next so many bytes that the heap grows
// by. A program that touches thousands of sessions in turn otherwise spends a fifth
// of its time looking pages up. Go never asks by itself, but the advice outlives
// the allocation that it was given for. No memory is taken until it is used.
func HugePages(bytes int) {
	// In pieces, because Go clears all of an allocation if any of it was used before.
	const piece = 16 << 20
	pieces := make([][]byte, bytes/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // if refused, the program is only slower
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
