package gateway

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// What a gateway plans for, in bytes. journal/decisions/gateway/one-budget-of-memory.md has the measurements.
const (
	ownMemory = 256 << 20
	// A recorded pilot's open piece is kept whole until it is finished, and ends at the first keyframe after 16 MiB.
	pilotMemory, recordedMemory = 4 << 20, 36 << 20
	// Of a watched camera's, decoderMemory is its ffmpegs'.
	watchedMemory, decoderMemory = 190 << 20, 100 << 20
	// mostBacklog waits for a recording's disk, or a quarter of all if that is less.
	mostBacklog = 1 << 30

	// With --cores and no limit of its own, a gateway shares its machine. It then plans for the Helm chart's memory, or more for more cores.
	memoryForCore, leastShare = 1 << 30, 4 << 30
)

// Memory is a gateway's budget. The zero Memory has no bound.
type Memory struct {
	Bytes   int64
	Records bool
}

// FindMemory returns the limit of the process's container or service, or else its share of the machine's, given its --cores if any. It is 0 if not known.
func FindMemory(cores float64) int64 {
	machine, _ := memlimit.FromSystem()
	limit, _ := memlimit.FromCgroup() // there may be none
	return memoryOf(int64(machine), int64(min(limit, math.MaxInt64)), cores)
}

func memoryOf(machine, limit int64, cores float64) int64 {
	switch {
	case limit > 0 && (limit < machine || machine == 0):
		return limit
	case cores > 0:
		return int64(min(float64(machine), max(leastShare, cores*memoryForCore)))
	}
	return machine
}

// Backlog returns how many bytes of video may wait for the disk, or 0 for the usual.
func (m Memory) Backlog() int { return int(min(mostBacklog, m.Bytes/4)) }

func (m Memory) forPilots(pilots int) int64 {
	if m.Records {
		return int64(pilots) * (pilotMemory + recordedMemory)
	}
	return int64(pilots) * pilotMemory
}

// load returns the part of what cameras may have that so many take.
func (m Memory) load(pilots, watched int) float64 {
	if m.Bytes == 0 {
		return 0
	}
	room := m.Bytes - min(ownMemory, m.Bytes/8)
	if m.Records {
		room -= int64(m.Backlog())
	}
	return float64(m.forPilots(pilots)+int64(watched)*watchedMemory) / float64(room)
}

func (m Memory) holds(pilots, watched int) bool { return m.load(pilots, watched) <= 1 }

// heapLimit leaves room for so many cameras' decoders, and for so many pilots at other processes.
func (m Memory) heapLimit(watched, elsewhere int) int64 {
	if m.Bytes == 0 {
		return math.MaxInt64
	}
	return max(m.Bytes/4, int64(usable*float64(m.Bytes))-int64(watched)*decoderMemory-m.forPilots(elsewhere)/2)
}
