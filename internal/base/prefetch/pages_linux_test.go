package prefetch

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyAHugePageThatIsMostlyInUseIsMended(t *testing.T) {
	mapped, err := unix.Mmap(-1, 0, 4*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(mapped)
	address := func(b []byte) uintptr { return uintptr(unsafe.Pointer(&b[0])) }
	memory := mapped[-address(mapped)%hugePage:][:3*hugePage]
	copy(memory, bytes.Repeat([]byte{7}, len(memory)))
	dense, sparse, trial := memory[:hugePage], memory[hugePage:][:hugePage], memory[2*hugePage:]
	for _, hole := range [][]byte{dense[hugePage*3/4:], sparse[hugePage/4:], trial[hugePage/2:]} {
		if err := unix.Madvise(hole, unix.MADV_DONTNEED); err != nil {
			t.Fatal(err)
		}
	}
	Region{address(dense), address(sparse), 0}.mend() // the last is not mapped

	whole := func(b []byte) bool {
		resident := make([]byte, len(b)/os.Getpagesize())
		unix.RawSyscall(unix.SYS_MINCORE, address(b), hugePage, uintptr(unsafe.Pointer(&resident[0])))
		return !bytes.Contains(resident, []byte{0})
	}
	if !whole(dense) && unix.Madvise(trial, unix.MADV_COLLAPSE) != nil {
		t.Skip("this kernel has no huge page to give")
	}
	if !whole(dense) || whole(sparse) {
		t.Errorf("the one in use is whole: %v; the mostly empty one: %v", whole(dense), whole(sparse))
	}
	if kept := bytes.Count(memory[:2*hugePage], []byte{7}); kept != hugePage {
		t.Errorf("%d bytes are as they were, of %d", kept, hugePage)
	}
}
