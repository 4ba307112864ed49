package udp

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// The sieve is a classic BPF program, which needs no privilege. That has no
// tables, so the set of known addresses is a bitmap spelt out as code, and sized
// to fit the memory that any kernel allows a socket's filter.
const (
	sieveHashBits = 13
	sieveWords    = 1 << sieveHashBits / 32
	// networkHeader is SKF_NET_OFF. Plain offsets start at the UDP header.
	networkHeader = 1<<32 - 0x100000
)

func SieveHash(addr netip.AddrPort, key uint32) uint32 {
	ip := addr.Addr().As16()
	return (uint32(addr.Port())*key ^ binary.BigEndian.Uint32(ip[12:])) * key >> (32 - sieveHashBits)
}

func (s *socket) Sift(known []netip.AddrPort, key uint32, sample float64) {
	if s.sifting = sample < 1; !s.sifting {
		_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // fails only if there is none
		return
	}
	var bitmap [sieveWords]uint32
	for _, addr := range known {
		hash := SieveHash(addr, key)
		bitmap[hash/32] |= 1 << (hash % 32)
	}
	program, err := bpf.Assemble(sieveProgram(bitmap[:], key, sample))
	if err == nil {
		err = unix.SetsockoptSockFprog(s.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))})
	}
	if err != nil {
		s.Sift(nil, 0, 1) // an old sieve would shut out new sessions
	}
}

func sieveProgram(bitmap []uint32, key uint32, sample float64) []bpf.Instruction {
	with := func(op bpf.ALUOp, value uint32) bpf.Instruction { return bpf.ALUOpConstant{Op: op, Val: value} }
	return slices.Concat([]bpf.Instruction{
		// The last four bytes of the source address, in IPv4 or IPv6.
		bpf.LoadAbsolute{Off: networkHeader, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 6 << 4, SkipTrue: 2},
		bpf.LoadAbsolute{Off: networkHeader + 12, Size: 4},
		bpf.Jump{Skip: 1},
		bpf.LoadAbsolute{Off: networkHeader + 20, Size: 4},
		bpf.TAX{},
		// sieveHash, with the source port.
		bpf.LoadAbsolute{Off: 0, Size: 2},
		with(bpf.ALUOpMul, key), bpf.ALUOpX{Op: bpf.ALUOpXor}, with(bpf.ALUOpMul, key),
		with(bpf.ALUOpShiftRight, 32-sieveHashBits),
		// Its bit in X, and its word's index in A.
		bpf.StoreScratch{Src: bpf.RegA}, with(bpf.ALUOpAnd, 31), bpf.TAX{},
		bpf.LoadScratch{Dst: bpf.RegA}, with(bpf.ALUOpShiftRight, 5),
	}, lookUp(bitmap, 0, 0), []bpf.Instruction{
		bpf.ALUOpX{Op: bpf.ALUOpShiftRight},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: 1, SkipTrue: 3},
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(sample * math.MaxUint32), SkipTrue: 1},
		bpf.RetConstant{Val: 0},
		bpf.RetConstant{Val: math.MaxUint32},
	})
}

// lookUp returns a binary search that replaces an index in A with its word, and
// then skips so many instructions beyond its own end. words[0] has index first.
func lookUp(words []uint32, first, skip int) []bpf.Instruction {
	if len(words) == 1 {
		return []bpf.Instruction{bpf.LoadConstant{Dst: bpf.RegA, Val: words[0]}, bpf.Jump{Skip: uint32(skip)}}
	}
	half := len(words) / 2
	upper := lookUp(words[half:], first+half, skip)
	lower := lookUp(words[:half], first, skip+len(upper))
	return slices.Concat([]bpf.Instruction{
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(first + half), SkipTrue: 1},
		bpf.Jump{Skip: uint32(len(lower))}, // a conditional jump cannot go so far
	}, lower, upper)
}
