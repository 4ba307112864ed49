package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
)

// The parts of Go's table of functions that dropLines needs. It has had this form since Go 1.20, and debug/gosym reads it too.
const (
	tableMagic = "\xf1\xff\xff\xff\x00\x00\x01\x08"
	// Where the table's header has the number of functions, and the offsets of its parts.
	countAt, namesAt, unitsAt, filesAt, valuesAt, functionsAt = 8, 32, 40, 48, 56, 64
	// Where a function's record has its name, three of its tables of values, and the number and list of the others.
	nameAt, stackAt, fileAt, lineAt, moreCountAt, unitAt, firstLineAt, moreAt = 4, 16, 20, 24, 28, 32, 36, 44
	// The first of the others says where a signal may preempt the function, and WebAssembly has no signals.
	preemptAt = moreAt
	// The second says which of its maps of the stack's pointers holds where.
	pointersAt = moreAt + 4
	// After that list comes one of further data, with its length at dataCountAt. These two in it describe the arguments.
	dataCountAt, argumentsIndex, liveArgumentsIndex = 43, 5, 6
	noData                                          = "\xff\xff\xff\xff"
)

// dropLines blanks the files, lines and arguments of the standard library's functions, in the module's memory. Only
// a panic's report reads them. It still names every function, and gives files and lines for ours.
func dropLines(memory []byte) error {
	start := bytes.Index(memory, []byte(tableMagic))
	if start < 0 {
		return errors.New("this release of Go has a table of functions that dropLines must be taught")
	}
	table := memory[start:]
	word := binary.LittleEndian.Uint32
	part := func(at int) []byte { return table[word(table[at:]):] }
	functions := part(functionsAt)
	values := table[word(table[valuesAt:]):word(table[functionsAt:])]

	kept := make([]byte, len(values)) // functions share tables that are alike, so none can be blanked where it lies
	for i := range word(table[countAt:]) {
		function := functions[word(functions[8*i+4:]):]
		more := int(word(function[moreCountAt:]))
		if more > 0 {
			clear(function[preemptAt : preemptAt+4])
		}
		if name, _, _ := bytes.Cut(part(namesAt)[word(function[nameAt:]):], []byte{0}); !isOurs(string(name)) {
			for _, at := range []int{fileAt, lineAt, firstLineAt} {
				clear(function[at : at+4])
			}
			for _, index := range []int{argumentsIndex, liveArgumentsIndex} {
				if index < int(function[dataCountAt]) {
					copy(function[moreAt+4*(more+index):], noData)
				}
			}
		}
		tables := []int{stackAt, fileAt, lineAt}
		for index := range more {
			tables = append(tables, moreAt+4*index)
		}
		for _, at := range tables {
			if offset := word(function[at:]); offset != 0 {
				copy(kept[offset:], firstTable(values[offset:]))
			}
		}
	}
	copy(values, kept)
	for file := range bytes.SplitSeq(table[word(table[filesAt:]):word(table[valuesAt:])], []byte{0}) {
		if !isOurs(string(file)) {
			clear(file)
		}
	}
	return nil
}

func isOurs(function string) bool {
	return strings.HasPrefix(function, "main.") || strings.Contains(function, "steadycast/")
}

// firstTable returns the table with which b begins: pairs of a change of value and a distance, up to a change of zero.
func firstTable(b []byte) []byte {
	rest := b
	for first := true; first || rest[0] != 0; first = false {
		_, rest = cutNumber(rest)
		_, rest = cutNumber(rest)
	}
	return b[:len(b)-len(rest)+1]
}
