package main

import (
	"os"
	"strings"
	"unsafe"
)

// conceal overwrites one of the program's arguments, so that ps has only shown in its place, and returns a copy of it.
// The strings of os.Args are the memory that the kernel lists. Other text is returned as it is.
func conceal(arg, shown string) string {
	kept := strings.Clone(arg)
	for _, given := range os.Args[1:] {
		if given == kept {
			listed := unsafe.Slice(unsafe.StringData(given), len(given))
			copy(listed, shown+strings.Repeat(" ", len(listed)))
		}
	}
	return kept
}
