package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
)

// The further parts of WebAssembly's binary format that split needs.
const (
	customSection, typeSection, importSection, functionSection, globalSection, exportSection, elementSection, codeSection = 0, 1, 2, 3, 6, 7, 9, 10
	// What is imported or exported.
	aTable, aMemory, aGlobal = 1, 2, 3
	funcref                  = 0x70
	call, callIndirect       = 0x10, 0x11
	localGet, unreachable    = 0x20, 0x00
	// Go puts every function in the table, in order, from firstSlot on.
	firstSlot = 0x1000
)

type section struct {
	id   byte
	body []byte
}

// split makes two modules of one. The first runs by itself, and has a stub in place of each function that can wait.
// A stub calls the import loadRest, and then whatever is in that function's slot of the table by then.
//
// The rest shares the first's memory, table and globals, and fills those slots as it is instantiated. Its own stubs lead back.
// Every function has the same number in both, so no code is rewritten. Its custom section "memory" has the bytes
// that withhold has blanked in the first's memory, each at its address, and zeros between them.
func split(wasm []byte, needs []need, withhold func(memory []byte) error) (first, rest []byte, err error) {
	sections := cutSections(wasm)
	of := func(id byte) []byte { return sectionOf(sections, id) }
	imports, loadRest := findImport(of(importSection), "loadRest")
	if count, _ := cutNumber(of(codeSection)); loadRest < 0 || count != len(needs) {
		return nil, nil, errors.New("the module must import loadRest, and have a record of each function in Go's table")
	}
	firstCode, restCode := divideCode(of(codeSection), signatures(of(typeSection), of(functionSection)), needs, loadRest)
	exported, imported := share(of(globalSection))

	memory, err := load(of(dataSection))
	if err != nil {
		return nil, nil, err
	}
	withheld := slices.Clone(memory)
	if err := withhold(memory); err != nil {
		return nil, nil, err
	}
	for i := range withheld {
		withheld[i] ^= memory[i]
	}

	withheld = bytes.TrimRight(withheld, "\x00")

	restSections := []section{
		{typeSection, of(typeSection)}, {importSection, extend(of(importSection), imported)}, {functionSection, of(functionSection)},
		{elementSection, fillSlots(needs, imports)}, {codeSection, restCode},
		{customSection, append(appendVector(nil, []byte("memory")), withheld...)},
	}
	changed := map[byte][]byte{exportSection: extend(of(exportSection), exported), codeSection: firstCode, dataSection: oneSegment(memory)}
	for i, s := range sections {
		if body, ok := changed[s.id]; ok {
			sections[i].body = body
		}
	}
	return joinSections(wasm[:preamble], sections), joinSections(wasm[:preamble], restSections), nil
}

func cutSections(wasm []byte) (sections []section) {
	for rest := wasm[preamble:]; len(rest) > 0; {
		s := section{id: rest[0]}
		s.body, rest = cutVector(rest[1:])
		sections = append(sections, s)
	}
	return sections
}

// sectionOf returns the body of the first of a kind.
func sectionOf(sections []section, id byte) []byte {
	return sections[slices.IndexFunc(sections, func(s section) bool { return s.id == id })].body
}

func joinSections(head []byte, sections []section) []byte {
	wasm := slices.Clone(head)
	for _, s := range sections {
		wasm = appendVector(append(wasm, s.id), s.body)
	}
	return wasm
}

// extend adds entries to a section that is a list of them.
func extend(list []byte, entries [][]byte) []byte {
	count, old := cutNumber(list)
	return slices.Concat(binary.AppendUvarint(nil, uint64(count+len(entries))), old, slices.Concat(entries...))
}

// findImport returns how many imports there are, which are all functions, and the number of the one named, or -1.
func findImport(imports []byte, wanted string) (count, found int) {
	count, rest := cutNumber(imports)
	found = -1
	for i := range count {
		var name []byte
		_, rest = cutVector(rest)
		name, rest = cutVector(rest)
		_, rest = cutNumber(rest[1:])
		if string(name) == wanted {
			found = i
		}
	}
	return count, found
}

type signature struct{ number, parameters int }

// signatures returns each function's.
func signatures(types, functions []byte) (each []signature) {
	var known []signature
	count, rest := cutNumber(types)
	for number := range count {
		var parameters []byte
		parameters, rest = cutVector(rest[1:])
		_, rest = cutVector(rest)
		known = append(known, signature{number, len(parameters)})
	}
	count, rest = cutNumber(functions)
	for range count {
		var number int
		number, rest = cutNumber(rest)
		each = append(each, known[number])
	}
	return each
}

// divideCode gives each function's body to one of two code sections, and a stub to the other.
func divideCode(code []byte, signatures []signature, needs []need, loadRest int) (first, rest []byte) {
	count, bodies := cutNumber(code)
	first, rest = binary.AppendUvarint(nil, uint64(count)), binary.AppendUvarint(nil, uint64(count))
	for i, s := range signatures {
		var body []byte
		body, bodies = cutVector(bodies)
		stub := []byte{0} // it has no locals
		if needs[i] == later {
			stub = binary.AppendUvarint(append(stub, call), uint64(loadRest))
		}
		for parameter := range s.parameters {
			stub = append(stub, localGet, byte(parameter))
		}
		stub = append(binary.AppendUvarint(append(appendSlot(stub, i), callIndirect), uint64(s.number)), 0, end)
		switch needs[i] {
		case later:
			body, stub = stub, body
		case never:
			body, stub = []byte{0, unreachable, end}, []byte{0, unreachable, end}
		}
		first, rest = appendVector(first, body), appendVector(rest, stub)
	}
	return first, rest
}

// appendSlot appends the constant that is a function's slot. It is signed, and three bytes hold any.
func appendSlot(b []byte, function int) []byte {
	slot := firstSlot + function
	return append(b, i32Const, byte(slot)|0x80, byte(slot>>7)|0x80, byte(slot>>14))
}

// fillSlots returns an element section with a segment for each run of functions that wait.
func fillSlots(needs []need, imports int) []byte {
	var segments [][]byte
	for i := 0; i < len(needs); i++ {
		from, numbers := i, [][]byte(nil)
		for ; i < len(needs) && needs[i] == later; i++ {
			numbers = append(numbers, binary.AppendUvarint(nil, uint64(imports+i)))
		}
		if numbers != nil {
			segments = append(segments, slices.Concat(appendSlot([]byte{0}, from), []byte{end}, extend([]byte{0}, numbers)))
		}
	}
	return extend([]byte{0}, segments)
}

// share returns the entries by which the first exports its table and globals, and the rest imports them and its memory.
func share(globals []byte) (exported, imported [][]byte) {
	entry := func(name string, description ...byte) []byte {
		return append(appendVector(nil, []byte(name)), description...)
	}
	fromFirst := func(name string, description ...byte) []byte { return entry("first", entry(name, description...)...) }
	exported = [][]byte{entry("table", aTable, 0)}
	imported = [][]byte{fromFirst("table", aTable, funcref, 0, 0), fromFirst("memory", aMemory, 0, 0)}
	count, rest := cutNumber(globals)
	for i := range count {
		name, kind, mutable := "global"+strconv.Itoa(i), rest[0], rest[1]
		_, rest = cutNumber(rest[3:]) // the constant with which it begins
		rest = rest[1:]
		exported, imported = append(exported, entry(name, aGlobal, byte(i))), append(imported, fromFirst(name, aGlobal, kind, mutable))
	}
	return exported, imported
}
