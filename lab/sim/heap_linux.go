package sim

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for huge pages under the next so many bytes that the
// heap grows by. A run touches every client's buffers in turn, and with small
// pages spends a fifth of its time looking them up. Go never asks by itself,
// but the advice outlives the allocation that it was given for.
func adviseHugePages(bytes int) {
	// In pieces, because Go clears all of an allocation if any of it was used before.
	const piece = 16 << 20
	pieces := make([][]byte, bytes/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // if refused, the run is only slower
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
