package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	// A wake-up that is leastStall late is a stall. A frame lasts about as long.
	wakeEvery, leastStall = 10 * time.Millisecond, 30 * time.Millisecond
	// Cores that are in use for fullShare of a second leave some thread waiting.
	fullShare = 0.95
)

// host is the record of how the machine has treated this process's cores.
type host struct {
	mu      sync.Mutex
	stalls  []stall
	seconds []second
}

// stall is a time in which a sleeping thread was due, and did not run.
type stall struct {
	ended  time.Time
	length time.Duration
}

// second is the share of the cores' time that was in use, and that a hypervisor took.
type second struct {
	ended        time.Time
	busy, stolen float64
}

// cpuTime is the seconds that some cores have spent since the machine started.
type cpuTime struct{ all, idle, stolen float64 }

func (h *host) watch(ctx context.Context) {
	counted, before := time.Now(), readCPUTime()
	for ctx.Err() == nil {
		due := time.Now().Add(wakeEvery)
		time.Sleep(wakeEvery)
		now := time.Now()
		h.mu.Lock()
		if late := now.Sub(due); late >= leastStall {
			h.stalls = append(h.stalls, stall{now, late})
		}
		if now.Sub(counted) >= time.Second {
			after := readCPUTime()
			if all := after.all - before.all; all > 0 {
				h.seconds = append(h.seconds, second{now, 1 - (after.idle-before.idle)/all, (after.stolen - before.stolen) / all})
			}
			counted, before = now, after
		}
		h.mu.Unlock()
	}
}

// account says how the host fared between two times.
func (h *host) account(from, until time.Time) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	var stalls, busy []string
	for _, s := range h.stalls {
		if began := s.ended.Add(-s.length); s.ended.After(from) && began.Before(until) {
			stalls = append(stalls, fmt.Sprintf("%d ms at %s", s.length.Milliseconds(), began.Format(timeOfDay)))
		}
	}
	full, stolen := 0, 0.0
	for _, s := range h.seconds {
		if s.ended.After(from) && s.ended.Add(-time.Second).Before(until) {
			busy, stolen = append(busy, fmt.Sprintf("%.0f", 100*s.busy)), max(stolen, s.stolen)
			if s.busy >= fullShare {
				full++
			}
		}
	}
	text := fmt.Sprintf("From %s to %s the host did not stall.\n", from.Format(timeOfDay), until.Format(timeOfDay))
	if len(stalls) > 0 {
		text = fmt.Sprintf("From %s to %s the host stalled for %s.\n", from.Format(timeOfDay), until.Format(timeOfDay), strings.Join(stalls, ", "))
	}
	if len(busy) > 0 {
		text += fmt.Sprintf("The test's cores were full for %d s of %d, and a hypervisor took up to %.0f%%. Percent in use, by the second: %s\n",
			full, len(busy), 100*stolen, strings.Join(busy, " "))
	}
	return text
}
