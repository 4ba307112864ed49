package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// The further instructions that the build must know, by their first bytes.
const (
	opBlock, opLoop, opIf, opBr, opBrIf, opBrTable, opReturn = 0x02, 0x03, 0x04, 0x0c, 0x0d, 0x0e, 0x0f
	localSet, localTee, globalSet                            = 0x21, 0x22, 0x24
	firstAccess, lastAccess, memorySize                      = 0x28, 0x3e, 0x3f
	i64Const, f32Const, f64Const, i64Add, lastNumeric        = 0x42, 0x43, 0x44, 0x7c, 0xc4
	extended, memoryCopy, memoryFill                         = 0xfc, 10, 11
	i64, noResult                                            = 0x7e, 0x40
)

// unwind is how a function of Go's ends: it returns 1 to say that its goroutine is being switched out.
var unwind = []byte{i32Const, 1}

// makeCallsAlike rewrites the code around each call so that it compresses better, by a tenth of all the code. It does the same as before.
// Go pushes a return address that holds the function's number, and afterwards branches out by a depth that differs at every call.
// The number now comes from a local, and the branch is a return.
func makeCallsAlike(wasm []byte) ([]byte, error) {
	sections := cutSections(wasm)
	at := slices.IndexFunc(sections, func(s section) bool { return s.id == codeSection })
	count, bodies := cutNumber(sections[at].body)
	code := binary.AppendUvarint(nil, uint64(count))
	for i, s := range signatures(sectionOf(sections, typeSection), sectionOf(sections, functionSection)) {
		var body []byte
		body, bodies = cutVector(bodies)
		body, err := rewriteCalls(body, s.parameters, (firstSlot+i)<<16)
		if err != nil {
			return nil, err
		}
		code = appendVector(code, body)
	}
	sections[at].body = code
	return joinSections(wasm[:preamble], sections), nil
}

// rewriteCalls takes a function's body, and the address of its start.
func rewriteCalls(body []byte, parameters, entry int) ([]byte, error) {
	groups, locals := cutNumber(body)
	if groups == 0 {
		return body, nil // it has no stack pointer, so it makes no calls as Go does
	}
	// The new local follows the first group, which is the stack pointer, and so has the same number in nearly all functions.
	inFirst, code := cutNumber(locals)
	code = code[1:]
	own, firstGroup, later := parameters+inFirst, locals[:len(locals)-len(code)], code
	for range groups - 1 {
		_, code = cutNumber(code)
		code = code[1:]
	}
	instructions, err := decode(code)
	if err != nil {
		return nil, err
	}
	isAddress := func(in instruction) bool {
		return in.bytes[0] == i64Const && in.number>>16 == entry>>16 && bytes.Equal(in.bytes[1:], appendSigned(nil, in.number))
	}
	out := slices.Concat(binary.AppendUvarint(nil, uint64(groups+1)), firstGroup, []byte{1, i64}, later[:len(later)-len(code)])
	if slices.ContainsFunc(instructions, isAddress) {
		out = binary.AppendUvarint(append(appendSigned(append(out, i64Const), entry), localSet), uint64(own))
	}
	from := unwindingFrom(instructions)
	for i, in := range instructions {
		switch op := in.bytes[0]; {
		case isAddress(in):
			out = binary.AppendUvarint(append(out, localGet), uint64(own))
			out = append(appendSigned(append(out, i64Const), in.number-entry), i64Add)
		case op >= localGet && op <= localTee && in.number >= own:
			out = binary.AppendUvarint(append(out, op), uint64(in.number+1))
		case op == opBrIf && i > from && in.number == in.depth-1:
			out = append(append(append(out, opIf, noResult), unwind...), opReturn, end)
		default:
			out = append(out, in.bytes...)
		}
	}
	return out, nil
}

// unwindingFrom returns where the outermost block begins that has only unwind after it, or the function's end if it has none.
func unwindingFrom(instructions []instruction) int {
	last := len(instructions) - 3
	if last < 0 || instructions[last].bytes[0] != end || !bytes.Equal(instructions[last+1].bytes, unwind) {
		return len(instructions)
	}
	for instructions[last].depth > 0 {
		last--
	}
	if !bytes.Equal(instructions[last].bytes, []byte{opBlock, noResult}) {
		return len(instructions)
	}
	return last
}

type instruction struct {
	bytes  []byte
	number int // the first that follows its opcode, read without a sign
	depth  int // how many blocks are open before it
}

func decode(code []byte) (instructions []instruction, err error) {
	for depth := 0; len(code) > 0; {
		op, rest, numbers := code[0], code[1:], 0
		in := instruction{depth: depth}
		first, _ := binary.Uvarint(rest)
		in.number = int(first)
		switch {
		case op >= opBlock && op <= opIf:
			numbers, depth = 1, depth+1
		case op == end:
			depth--
		case op == opBr, op == opBrIf, op == call, op >= localGet && op <= globalSet, op >= memorySize && op <= i64Const:
			numbers = 1
		case op == opBrTable:
			numbers = in.number + 2
		case op == callIndirect, op >= firstAccess && op <= lastAccess:
			numbers = 2
		case op == f32Const:
			rest = rest[4:]
		case op == f64Const:
			rest = rest[8:]
		case op == extended && in.number < 8: // conversions that saturate
			numbers = 1
		case op == extended && in.number == memoryFill:
			numbers = 2
		case op == extended && in.number == memoryCopy:
			numbers = 3
		case op > f64Const && op <= lastNumeric, bytes.IndexByte([]byte(plain), op) >= 0:
		default:
			return nil, fmt.Errorf("this release of Go writes an instruction, %#x, that decode must be taught", op)
		}
		for range numbers {
			rest = rest[numberLength(rest):]
		}
		in.bytes, code = code[:len(code)-len(rest)], rest
		instructions = append(instructions, in)
	}
	return instructions, nil
}

// plain is unreachable, nop, else, return, drop and select, which nothing follows.
const plain = "\x00\x01\x05\x0f\x1a\x1b"

func numberLength(b []byte) int {
	return 1 + slices.IndexFunc(b, func(c byte) bool { return c < 0x80 })
}

// appendSigned appends a constant that is not negative.
func appendSigned(b []byte, n int) []byte {
	for ; n >= 0x40; n >>= 7 {
		b = append(b, byte(n)|0x80)
	}
	return append(b, byte(n))
}
