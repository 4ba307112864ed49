// Package prefetch asks the processor to start fetching memory into its cache.
//
// Video flowing through a relay evicts everything else, so each time a viewer's
// state is needed it is in main memory. Met one by one, its twenty or so cache
// lines cost more than all the work done on them. Asked for together, they
// arrive together. A prefetch changes nothing but speed.
package prefetch

import "unsafe"

// Region is the addresses of the huge pages that HugePages has asked for.
type Region []uintptr

// Of fetches the value that p points to, if any.
func Of[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Until fetches the value that p points to, as far as one of its fields.
func Until[T, Field any](p *T, field *Field) {
	lines(unsafe.Pointer(p), uintptr(unsafe.Pointer(field))-uintptr(unsafe.Pointer(p)))
}

// Pages has the processor look up each page of the value that p points to.
func Pages[T any](p *T) {
	const page = 4096
	for at := uintptr(0); at < unsafe.Sizeof(*p); at += page {
		lines(unsafe.Add(unsafe.Pointer(p), at), 1)
	}
	lines(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(*p)-1), 1)
}

// Slice fetches the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// ToWrite fetches the value that p points to and so many bytes after it, and
// takes them from any other core that has them.
func ToWrite[T any](p *T, after int) {
	linesToWrite(unsafe.Pointer(p), unsafe.Sizeof(*p)+uintptr(after))
}
