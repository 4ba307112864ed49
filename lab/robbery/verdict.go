//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"
)

// second is what one second of the run showed. Rates are the mean real relay's.
type second struct {
	at                                           time.Duration
	watching, dark, fps, direct, neighboursLost  float64
	offers, cpu, held, excess, tallies, ownCPU   float64
	loops, pong, stall, refused, lowered, shared float64
}

// watch measures each second of the run, and prints their means as it goes.
func watch(ctx context.Context, o options, f *fleet, ms *mocks, c *clients) (seconds []second) {
	// A relay's metrics are as of its last sample, which itself needs a turn of each loop. So rates go by the samples' own times.
	before, rates := make([]map[string]float64, o.reals), make([]map[string]float64, o.reals)
	start := time.Now()
	var cpu, own, lost, offers float64
	fmt.Println("   s  viewers  dark   fps  direct  nb.lost  pong99  offers  refused  lowered  cores shared   held  excess  tallies  loops | rig: cores stall")
	for at := time.Second; at <= o.duration; at += time.Second {
		time.Sleep(time.Until(start.Add(at)))
		watching, dark, frames, stall := c.look()
		direct, neighboursLost, pongs := ms.look(ctx)
		n := float64(o.reals)
		s := second{at: at, watching: float64(watching), dark: 100 * float64(dark) / float64(max(watching, 1)), fps: float64(frames) / float64(max(watching, 1)), direct: float64(direct) / n, stall: float64(stall.Milliseconds())}
		if slices.Sort(pongs); len(pongs) > 0 {
			s.pong = float64(pongs[len(pongs)*99/100].Milliseconds())
		}
		used := 0.0
		for i, r := range f.running {
			r.mu.Lock()
			seen := r.seen
			r.mu.Unlock()
			if used += cpuOf(r.Process.Pid); seen["sample_timestamp_seconds"] > before[i]["sample_timestamp_seconds"] {
				rates[i] = map[string]float64{}
				for name, value := range seen {
					rates[i][name] = (value - before[i][name]) / (seen["sample_timestamp_seconds"] - before[i]["sample_timestamp_seconds"])
				}
				before[i] = seen
			}
			s.held += 100 * rates[i]["loops_held_seconds_total"] / n
			s.shared += 100 * rates[i]["loops_shared_seconds_total"] / n
			s.excess += rates[i]["excess_datagrams_total"] / n
			s.tallies += rates[i][`peer_messages_total{subject="rate_group"}`] / n
			s.refused += rates[i][`offers_total{answer="refused"}`] / n
			s.lowered += seen["overload_layers"] / n
			s.loops += seen["loops"] / n
		}
		step := func(last *float64, now float64) (change float64) {
			change, *last = now-*last, now
			return change
		}
		s.cpu, s.ownCPU, s.neighboursLost, s.offers = step(&cpu, used)/n, step(&own, cpuOf(os.Getpid())), step(&lost, float64(neighboursLost))/n, step(&offers, float64(c.offers.Load()))/n
		if seconds = append(seconds, s); len(seconds)%o.every == 0 {
			fmt.Printf("%4.0f%s\n", at.Seconds(), mean(seconds[len(seconds)-o.every:]))
		}
	}
	return seconds
}

func mean(seconds []second) (m second) {
	n := float64(len(seconds))
	for _, s := range seconds {
		m = second{0, m.watching + s.watching/n, m.dark + s.dark/n, m.fps + s.fps/n, m.direct + s.direct/n, m.neighboursLost + s.neighboursLost/n,
			m.offers + s.offers/n, m.cpu + s.cpu/n, m.held + s.held/n, m.excess + s.excess/n, m.tallies + s.tallies/n, m.ownCPU + s.ownCPU/n,
			m.loops + s.loops/n, m.pong + s.pong/n, max(m.stall, s.stall), m.refused + s.refused/n, m.lowered + s.lowered/n, m.shared + s.shared/n}
	}
	return m
}

func (s second) String() string {
	return fmt.Sprintf(" %8.0f %4.1f%% %5.1f %7.0f %8.1f %7.0f %7.0f %8.0f %8.1f %6.2f %5.1f%% %5.2f%% %7.0f %8.0f %6.1f | %10.1f %5.0f",
		s.watching, s.dark, s.fps, s.direct, s.neighboursLost, s.pong, s.offers, s.refused, s.lowered, s.cpu, s.shared, s.held, s.excess, s.tallies, s.loops, s.ownCPU, s.stall)
}

// judge goes by the time after the last viewer has joined, and by the direct sessions all along.
func judge(o options, seconds []second) (status int, err error) {
	whole := float64(o.relays - o.reals)
	joined := min(int((joinsBegin + o.joinOver + 3*time.Second).Seconds()), len(seconds)-1)
	after, last := mean(seconds[joined:]), mean(seconds[max(len(seconds)-10, joined):])
	fewest, stalls := whole, 0
	for _, s := range seconds {
		if fewest = min(fewest, s.direct); s.stall > 200 {
			stalls++
		}
	}
	fmt.Printf("peak%s\nlast%s\n", after, last)
	fmt.Printf("dark since the joins: %.1f%%; in the last 10 s: %.1f%%; fewest direct sessions: %.0f of %.0f; shared: %.1f%%; held: %.2f%%; cores: %.2f; offers a second: %.0f\n",
		after.dark, last.dark, fewest, whole, after.shared, after.held, after.cpu, after.offers)
	switch {
	case stalls > 3:
		return unjudged, fmt.Errorf("the rig's own clients stalled for over 200 ms in %d seconds; it needs idle cores", stalls)
	case after.dark > 2 || fewest < 0.95*whole:
		fmt.Println("FAIL")
		return failed, nil
	}
	fmt.Println("PASS")
	return passed, nil
}
