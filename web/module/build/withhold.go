package main

import (
	"bytes"
	"debug/gosym"
	"encoding/binary"
	"errors"
	"maps"
	"regexp"
	"slices"
)

type function struct{ name, file string }

// listFunctions returns the module's, in the order of its code. It needs the files that dropLines blanks.
func listFunctions(memory []byte) (functions []function, err error) {
	symbols, err := gosym.NewTable(nil, gosym.NewLineTable(memory[max(0, bytes.Index(memory, []byte(tableMagic))):], 0))
	if err != nil {
		return nil, err
	}
	for _, f := range symbols.Funcs {
		file, _, _ := symbols.PCToLine(f.Entry)
		functions = append(functions, function{f.Name, file})
	}
	return functions, nil
}

// These kinds of a function's further data are read as its stack is moved, or as it returns: two maps of pointers, its objects, and its defers.
var neededData = []int{0, 1, 2, 4}

// withholdRecords blanks the parts of Go's table of functions that only code which waits can read. To grow a stack, the runtime
// reads the records of the functions on it, and to start a goroutine, the runtime's own names. Only a panic reads other names, or any line.
func withholdRecords(memory []byte, needs []need) error {
	table := memory[bytes.Index(memory, []byte(tableMagic)):]
	word := binary.LittleEndian.Uint32
	between := func(from, to int) []byte { return table[word(table[from:]):word(table[to:])] }
	functions, names, values := table[word(table[functionsAt:]):], between(namesAt, unitsAt), between(valuesAt, functionsAt)

	keptNames, keptValues, keptData := make([]byte, len(names)), make([]byte, len(values)), map[uint32]bool{}
	var recordsEnd int
	var pointerMaps []uint32
	for i, when := range needs {
		start := int(word(functions[8*i+4:]))
		record := functions[start:]
		more, data := int(word(record[moreCountAt:])), int(record[dataCountAt])
		record = record[:moreAt+4*(more+data)]
		recordsEnd = start + len(record)
		blank := func(at int) { clear(record[at : at+4]) }

		for kind := range data {
			at, needed := moreAt+4*(more+kind), when == atOnce && slices.Contains(neededData, kind)
			if offset := word(record[at:]); string(record[at:at+4]) != noData {
				keptData[offset] = keptData[offset] || needed
				if kind <= 1 {
					pointerMaps = append(pointerMaps, offset)
				}
			}
			if !needed {
				blank(at)
			}
		}
		if when != atOnce {
			clear(record)
			continue
		}
		if name, _, _ := bytes.Cut(names[word(record[nameAt:]):], []byte{0}); bytes.HasPrefix(name, []byte("runtime.")) {
			copy(keptNames[word(record[nameAt:]):], name)
		} else {
			blank(nameAt)
		}
		for _, at := range []int{fileAt, lineAt, unitAt, firstLineAt} {
			blank(at)
		}
		for at := pointersAt + 4; at < moreAt+4*more; at += 4 {
			blank(at)
		}
		for _, at := range []int{stackAt, pointersAt} {
			if at < moreAt+4*more && word(record[at:]) != 0 {
				copy(keptValues[word(record[at:]):], firstTable(values[word(record[at:]):]))
			}
		}
	}
	copy(names, keptNames)
	copy(values, keptValues)
	clear(between(unitsAt, valuesAt))

	// The further data follow the records, aligned to four bytes or to eight. Each reaches as far as the next.
	offsets := slices.Sorted(maps.Keys(keptData))
	data := functions[recordsEnd:]
	if !holdsMaps(data, pointerMaps, offsets) {
		data = data[4:]
	}
	if !holdsMaps(data, pointerMaps, offsets) {
		return errors.New("this release of Go keeps its maps of pointers where withholdRecords must be taught to look")
	}
	for i, offset := range offsets[:len(offsets)-1] {
		if !keptData[offset] {
			clear(data[offset:offsets[i+1]])
		}
	}
	return nil
}

// holdsMaps reports whether each map of pointers, by its count and its length in bits, ends before the next of the data.
func holdsMaps(data []byte, pointerMaps, offsets []uint32) bool {
	word := binary.LittleEndian.Uint32
	return !slices.ContainsFunc(pointerMaps, func(offset uint32) bool {
		end := offset + 8 + word(data[offset:])*((word(data[offset+4:])+7)/8)
		i, _ := slices.BinarySearch(offsets, offset)
		return i+1 < len(offsets) && offsets[i+1] < end
	})
}

// Package strconv has 696 powers of ten, of 16 bytes each, which do not compress. These are the first and the last.
var leastPower, mostPower = power(0xfa8fd5a0081c0288, 0x1732c869cd60e453), power(0xd13eb46469447567, 0x4b7195f2d2d1a9fb)

func power(high, low uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, high), low)
}

var readsPowers = regexp.MustCompile(`strconv/(atof|ftoa)`)

// withholdPowers blanks that table, if all that parses or prints a float waits too.
func withholdPowers(memory []byte, functions []function, needs []need) {
	for i, f := range functions {
		if needs[i] == atOnce && readsPowers.MatchString(f.file) {
			return
		}
	}
	from, to := bytes.Index(memory, leastPower), bytes.Index(memory, mostPower)
	if from >= 0 && to == from+695*len(leastPower) {
		clear(memory[from : to+len(mostPower)])
	}
}
