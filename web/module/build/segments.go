package main

import (
	"encoding/binary"
	"errors"
)

// The parts of WebAssembly's binary format that joinSegments needs.
const (
	preamble    = 8 // the magic number and the version
	dataSection = 11
	// A segment begins: in memory 0, at i32.const OFFSET, end.
	memory0, i32Const, end = 0x00, 0x41, 0x0b
)

// joinSegments rewrites a module's data as one segment, which fills memory with the same bytes.
// Go's linker leaves out every run of zeros, and so writes some 50,000 segments. That suits
// a disk, but the zeros compress to almost nothing and the segments' offsets to a tenth of the module.
// It lets edit change those bytes first.
func joinSegments(wasm []byte, edit func(memory []byte) error) ([]byte, error) {
	joined := append([]byte(nil), wasm[:preamble]...)
	for rest := wasm[preamble:]; len(rest) > 0; {
		id := rest[0]
		var section []byte
		if section, rest = cutVector(rest[1:]); id == dataSection {
			memory, err := load(section)
			if err == nil {
				err = edit(memory)
			}
			if err != nil {
				return nil, err
			}
			section = oneSegment(memory)
		}
		joined = appendVector(append(joined, id), section)
	}
	return joined, nil
}

func oneSegment(memory []byte) []byte {
	return appendVector([]byte{1, memory0, i32Const, 0, end}, memory)
}

// load returns memory as a data section leaves it.
func load(section []byte) (memory []byte, err error) {
	count, rest := cutNumber(section)
	for range count {
		if rest[0] != memory0 || rest[1] != i32Const {
			return nil, errors.New("this release of Go writes a kind of data segment that joinSegments must be taught")
		}
		var offset int
		var data []byte
		offset, rest = cutNumber(rest[2:]) // which is signed, but never negative
		data, rest = cutVector(rest[1:])
		memory = append(memory, make([]byte, max(offset+len(data)-len(memory), 0))...)
		copy(memory[offset:], data)
	}
	return memory, nil
}

// cutNumber takes a number in LEB128, which is what Go calls a varint.
func cutNumber(b []byte) (int, []byte) {
	n, size := binary.Uvarint(b)
	return int(n), b[size:]
}

func cutVector(b []byte) (vector, rest []byte) {
	size, rest := cutNumber(b)
	return rest[:size], rest[size:]
}

func appendVector(b, vector []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(vector))), vector...)
}
