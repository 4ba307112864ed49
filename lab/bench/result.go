package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/check"
)

// leastOnTop is the share of the top layer's frames that must reach the viewers.
const leastOnTop = 0.99

// usage is what the kernel says that a process has used.
type usage struct {
	at           units.Instant
	user, kernel time.Duration
	resident     units.Bytes
}

// cpuSince is never zero, since figures are divided by it.
func (u usage) cpuSince(before usage) time.Duration {
	return max(u.user-before.user+u.kernel-before.kernel, time.Millisecond)
}

// Result is a run's figures, as bench.json has them.
type Result struct {
	// Faults is why the figures do not count. It is empty if they do.
	Faults []string `json:"faults"`
	// Promises is nil for another server, which has made none.
	Promises map[string]check.Tally `json:"promises"`

	Relays     int     `json:"relays"`
	Cameras    int     `json:"cameras"`
	Viewers    int     `json:"viewers"` // that were let in
	TurnedAway int     `json:"turned_away"`
	OnTop      float64 `json:"top_layer_share"` // of the highest that each asked for
	Mix        Mix     `json:"mix"`

	PacketsPerSecond float64 `json:"packets_per_second"` // of video, to viewers
	Cores            float64 `json:"cores"`
	KernelShare      float64 `json:"kernel_share"`
	ViewersPerCore   float64 `json:"viewers_per_core"`
	PerPacket        float64 `json:"us_per_packet"`
	Floor            float64 `json:"floor_us_per_packet"`
	TimesFloor       float64 `json:"times_floor"`
	// PerViewer is all that the load added to the process, so it includes a
	// viewer's standby and its share of the cameras.
	PerViewer float64 `json:"kib_per_viewer"`
	// The delay is that of each frame's first packet, from the camera's send to
	// the viewer's socket. Only the last figure includes those that were paced.
	DelayP50 float64 `json:"added_delay_p50_ms"`
	DelayP99 float64 `json:"added_delay_p99_ms"`
	PacedP99 float64 `json:"delay_with_pacing_p99_ms"`
}

func (b *bench) result(s samples, floor time.Duration) *Result {
	r := &Result{Relays: b.Relays, Cameras: b.Cameras, Mix: cmp.Or(b.Mix, Top), Floor: float64(floor) / float64(time.Microsecond), Faults: []string{}}
	packets, topFrames, framesDue := 0, 0, 0.0
	for _, v := range b.viewers {
		if v.player == nil {
			r.TurnedAway++
			continue
		}
		r.Viewers++
		packets, topFrames = packets+v.packets, topFrames+v.topFrames
		camera := &b.scenario.Cameras[0]
		framesDue += b.Measure.Seconds() * camera.FPS / float64(camera.Stride(int(v.layer)))
	}
	if packets == 0 {
		r.Faults = append(r.Faults, "no video came")
		return r
	}
	kernel := s.last.kernel - s.first.kernel
	cpu := s.last.cpuSince(s.first)
	viewers := float64(r.Viewers)
	r.OnTop = float64(topFrames) / framesDue
	r.PacketsPerSecond = float64(packets) / b.Measure.Seconds()
	r.Cores, r.KernelShare = cpu.Seconds()/s.last.at.Sub(s.first.at).Seconds(), kernel.Seconds()/cpu.Seconds()
	r.ViewersPerCore, r.PerPacket = viewers/r.Cores, 1e6*r.Cores/r.PacketsPerSecond
	r.TimesFloor = r.PerPacket / r.Floor
	r.PerViewer = float64(max(s.first.resident, s.last.resident)-s.idle.resident) / 1024 / viewers
	r.DelayP50, r.DelayP99 = b.unpaced.millis(0.5), b.unpaced.millis(0.99)
	r.PacedP99 = b.delays.millis(0.99)
	if r.OnTop < leastOnTop {
		r.Faults = append(r.Faults, fmt.Sprintf("viewers got only %.1f%% of %s", 100*r.OnTop, r.Mix.frames()))
	}
	return r
}

func (r *Result) judge(verdict *check.Result) {
	r.Promises = verdict.Promises
	for _, promise := range verdict.Broken() {
		tally := r.Promises[promise.String()]
		r.Faults = append(r.Faults, fmt.Sprintf("%v broke %d times, such as: %v", promise, tally.Violations+tally.Stricter, tally.Examples[0]))
	}
}

// Err says why the figures do not count, if they do not.
func (r *Result) Err() error {
	if len(r.Faults) == 0 {
		return nil
	}
	return errors.New("these figures do not count: " + strings.Join(r.Faults, "; "))
}

// Summary writes the figures for a terminal.
func (r *Result) Summary(out io.Writer) {
	fmt.Fprintf(out, "%d viewers of %d cameras", r.Viewers, r.Cameras)
	if r.Relays > 1 {
		fmt.Fprintf(out, " on %d relays", r.Relays)
	}
	if r.TurnedAway > 0 {
		fmt.Fprintf(out, ", and %d turned away", r.TurnedAway)
	}
	fmt.Fprintf(out, ": %.0f packets a second, %.1f%% of %s\n\n", r.PacketsPerSecond, 100*r.OnTop, r.Mix.frames())
	fmt.Fprintf(out, "  viewers per core   %.0f (%.2f cores, %.0f%% in the kernel)\n", r.ViewersPerCore, r.Cores, 100*r.KernelShare)
	fmt.Fprintf(out, "  CPU per packet     %.2f us, %.2f times the floor of %.2f us\n", r.PerPacket, r.TimesFloor, r.Floor)
	fmt.Fprintf(out, "  memory per viewer  %.0f KiB\n", r.PerViewer)
	fmt.Fprintf(out, "  added delay        p50 %.2f ms, p99 %.2f ms; with pacing, p99 %.2f ms\n\n", r.DelayP50, r.DelayP99, r.PacedP99)
	if r.Promises == nil {
		fmt.Fprintln(out, "Another server's video is counted, but not judged by our promises.")
	} else if r.Err() == nil {
		fmt.Fprintln(out, "No promise broke.")
	}
}

// histogram counts delays of up to a second, from any goroutine.
type histogram [time.Second / bucket]atomic.Int64

const bucket = 50 * time.Microsecond

func (h *histogram) add(d time.Duration) { h[min(max(int(d/bucket), 0), len(h)-1)].Add(1) }

// millis returns a quantile in milliseconds, rounded up.
func (h *histogram) millis(q float64) float64 {
	var total, seen int64
	for i := range h {
		total += h[i].Load()
	}
	for i := range h {
		if seen += h[i].Load(); float64(seen) >= q*float64(total) {
			return float64(time.Duration(i+1)*bucket) / float64(time.Millisecond)
		}
	}
	return 1000
}
