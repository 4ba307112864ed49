//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func lines(start unsafe.Pointer, size uintptr)

//go:noescape
func linesToWrite(start unsafe.Pointer, size uintptr)

//go:noescape
func addresses(first *uintptr, count int)
