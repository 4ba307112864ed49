package prefetch

import (
	"context"
	"encoding/binary"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// HugePages asks for huge pages under the next so many bytes that the heap grows
// by. A program that touches thousands of sessions in turn otherwise spends a fifth
// of its time looking pages up. Go never asks by itself, but the advice outlives
// the allocation that it was given for. No memory is taken until it is used.
func HugePages(bytes int) (advised Region) {
	// In pieces, because Go clears all of an allocation if any of it was used before.
	const piece = 16 << 20
	pieces := make([][]byte, bytes/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // if refused, the program is only slower
		for at := uintptr(unsafe.Pointer(&pieces[i][0])) &^ (hugePage - 1); len(advised) < (i+1)*piece/hugePage; at += hugePage {
			advised = append(advised, at)
		}
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	for range min(len(advised), piece/hugePage) { // where the heap began
		advised = append(advised, slices.Min(advised)-hugePage)
	}
	return advised
}

const hugePage = 2 << 20

// Keep puts the region's huge pages together again, until ctx ends.
//
// Go splits one whenever it gives a part back, as it does all over the heap once a crowd has joined.
// The kernel would take many minutes to mend them.
//
// On a virtual machine one can take 50 ms, if the host has to find memory for it. So it waits while the heap grows, as it does when a lost zone's clients come.
func (r Region) Keep(ctx context.Context) {
	if mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil || strings.Contains(string(mode), "[never]") {
		return
	}
	released := []metrics.Sample{{Name: "/memory/classes/heap/released:bytes"}}
	var before, mendedAt uint64
	for tick := time.Tick(3 * time.Second); ctx.Err() == nil; <-tick {
		metrics.Read(released)
		now := released[0].Value.Uint64()
		growing := now+hugePage < before
		if before = now; now != mendedAt && !growing {
			mendedAt = now
			r.mend()
		}
	}
}

// mend leaves out those that are mostly empty, which would take more memory than they save time.
func (r Region) mend() {
	const restFor = 20 // times as long as each took, since whoever touches it meanwhile waits
	// mincore would say the same, but systemd's @system-service kills a process that calls it.
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return
	}
	defer pagemap.Close()
	entries := make([]byte, hugePage/os.Getpagesize()*pagemapEntry)
	for _, at := range r {
		if _, err := pagemap.ReadAt(entries, int64(at)/int64(os.Getpagesize())*pagemapEntry); err != nil || !mostlyPresent(entries) {
			continue
		}
		began := time.Now()
		unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE) // refused before Linux 6.1
		if took := time.Since(began); took > 200*time.Microsecond {      // or it was whole
			time.Sleep(min(restFor*took, time.Second))
		}
	}
}

// An entry of proc_pid_pagemap(5) has so many bytes, and this bit if its page is in memory.
const pagemapEntry, pagePresent = 8, 1 << 63

func mostlyPresent(entries []byte) bool {
	present := 0
	for entry := range slices.Chunk(entries, pagemapEntry) {
		if binary.NativeEndian.Uint64(entry)&pagePresent != 0 {
			present++
		}
	}
	return 2*present >= len(entries)/pagemapEntry
}
