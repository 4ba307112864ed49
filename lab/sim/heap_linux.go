package sim

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for huge pages under the next so many bytes that the
// heap grows by. A run touches every client's buffers in turn, and with small
// pages spends a fifth of its time looking them up. Go never asks by itself,
// but the advice outlives the allocation that it was given for.
func adviseHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // if refused, the run is only slower
	runtime.GC()
}
