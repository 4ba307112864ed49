package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
)

// shaping is a load on a shaper, and what the kernel's tbf did with each packet.
type shaping struct {
	Load        string
	Capacity    units.Bitrate
	Size, Burst time.Duration
	Packets     []passage
}

// passage is a packet's size, and the microseconds at which it entered and left.
type passage [3]int64

const dropped = -1 // in place of when it left

func shapings() []shaping {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(1, 1))
	bursts := func(count, packets int, every time.Duration, size func() int64) (all []passage) {
		for i := range count * packets {
			all = append(all, passage{size(), int64(i/packets) * every.Microseconds(), dropped})
		}
		return all
	}
	full, mixed := func() int64 { return videoPacket }, func() int64 { return 100 + random.Int64N(1400) }
	return []shaping{
		{"bursts within the bucket", 5 * units.Mbps, 200 * ms, 40 * ms, bursts(5, 16, 100*ms, full)},
		{"bursts beyond it", 5 * units.Mbps, 200 * ms, 40 * ms, bursts(4, 50, 130*ms, full)},
		{"bursts that overflow", 2 * units.Mbps, 100 * ms, 40 * ms, bursts(4, 50, 170*ms, full)},
		{"paced at 90%", 2 * units.Mbps, 100 * ms, 20 * ms, bursts(100, 1, 5555*time.Microsecond, full)},
		{"paced at 170%", 2 * units.Mbps, 100 * ms, 100 * ms, bursts(200, 1, 2941*time.Microsecond, full)},
		{"frames of mixed sizes at 130%", units.Mbps, 150 * ms, 60 * ms, bursts(30, 7, frameTime, mixed)},
		{"probes on a bucket of two packets", 400 * units.Kbps, 300 * ms, 60 * ms, bursts(8, 8, 150*ms, mixed)},
	}
}

func (s shaping) lane() *netem.Lane {
	return &netem.Lane{Capacity: s.Capacity, Queue: netem.Queue{Kind: netem.Shaper, Size: s.Size, Burst: s.Burst}}
}

// agreement compares the model with the kernel, for the same times of entry.
type agreement struct {
	kernelDrops, modelDrops int
	disputed                int       // packets that only one of them dropped
	errors                  []float64 // milliseconds between the two departures of each other packet
}

func (s shaping) replay() (a agreement) {
	pipe := netem.New(netem.Spec{Lane: *s.lane()}, 0, 1).Forward
	for _, p := range s.Packets {
		size, entered, left := units.Bytes(p[0]), units.Instant(p[1]*1000), p[2]
		fate := pipe.Enter(entered, netem.Packet{Size: size})
		byKernel, byModel := left == dropped, fate.Verdict != netem.Delivered
		if byKernel {
			a.kernelDrops++
		}
		if byModel {
			a.modelDrops++
		}
		if byKernel != byModel {
			a.disputed++
		} else if !byKernel {
			a.errors = append(a.errors, math.Abs(float64(left)/1e3-float64(fate.Arrives)/1e6))
		}
	}
	return a
}

func printShapers(runs []shaping) error {
	fmt.Println("| load | capacity, size, burst | packets | dropped: kernel / model | by one alone | departures differ by, ms: p50 | p95 | most |")
	fmt.Println("|---|---|---|---|---|---|---|---|")
	for _, s := range runs {
		a := s.replay()
		fmt.Printf("| %s | %v, %v, %v | %d | %d / %d | %d | %.2f | %.2f | %.2f |\n", s.Load, s.Capacity, s.Size, s.Burst, len(s.Packets),
			a.kernelDrops, a.modelDrops, a.disputed, quantile(a.errors, 0.5), quantile(a.errors, 0.95), quantile(a.errors, 1))
	}
	return nil
}
