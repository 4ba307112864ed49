package main

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	warmUp, runLength = 20 * time.Second, 200 * time.Second
	sampleEvery       = 10 * time.Millisecond
	frameTime         = time.Second / 30
	videoPacket       = 1250
)

// download is greedy TCP flows on one link, beside video that never backs off.
type download struct {
	Link    string // as in a scenario
	Flows   int
	Video   units.Bitrate
	Flavour string
	Kernel  figures
	Late    float64 // percent of the kernel's packets that the host delivered over 2 ms late
}

func downloads() (all []download) {
	for _, flavour := range []string{"reno", "cubic", "bbr"} {
		for _, d := range []download{
			{Link: "capacity: 6Mbps, delay: 20ms, queue: {size: 200ms}", Flows: 1},
			{Link: "capacity: 6Mbps, delay: 20ms, queue: {size: 200ms}", Flows: 1, Video: 1270 * units.Kbps},
			{Link: "capacity: 6Mbps, delay: 20ms, queue: {size: 200ms}", Flows: 1, Video: 3685 * units.Kbps},
			{Link: "capacity: 6Mbps, delay: 20ms, queue: {size: 200ms}", Flows: 4, Video: 1270 * units.Kbps},
			{Link: "capacity: 1500kbps, delay: 30ms, queue: {size: 300ms}", Flows: 1, Video: 325 * units.Kbps},
			{Link: "capacity: 10Mbps, delay: 10ms, queue: {size: 100ms}", Flows: 2, Video: 1270 * units.Kbps},
			{Link: "capacity: 10Mbps, delay: 40ms, queue: {size: 20ms}", Flows: 1, Video: 1270 * units.Kbps},
			{Link: "capacity: 10Mbps, delay: 100ms, queue: {size: 100ms}", Flows: 1, Video: 1270 * units.Kbps},
			{Link: "capacity: 10Mbps, delay: 100ms, queue: {size: 300ms}", Flows: 3, Video: 1270 * units.Kbps},
			{Link: "capacity: 40Mbps, delay: 15ms, queue: {size: 60ms}", Flows: 1, Video: 3685 * units.Kbps},
			{Link: "capacity: 40Mbps, delay: 15ms, queue: {size: 60ms}", Flows: 8, Video: 3685 * units.Kbps},
			{Link: "capacity: 10Mbps, delay: 25ms, queue: {size: 100ms}, loss: {rate: 1%}", Flows: 1, Video: 1270 * units.Kbps},
			{Link: "capacity: 10Mbps, delay: 25ms, queue: {size: 100ms}, loss: {rate: 2%, lasts: 30ms}", Flows: 1, Video: 1270 * units.Kbps},
			{Link: "capacity: 5Mbps, delay: 30ms, queue: {kind: shaper, size: 200ms, burst: 40ms}", Flows: 1, Video: 1270 * units.Kbps},
			{Link: "capacity: 5Mbps, delay: 20ms, queue: {kind: policer, size: 200ms}", Flows: 1, Video: 1270 * units.Kbps},
			{Link: "capacity: 3Mbps, delay: 40ms, queue: {kind: policer, size: 1s}", Flows: 2, Video: 325 * units.Kbps},
			{Link: "capacity: 20Mbps, delay: 15ms, queue: {size: 200ms}, jitter: 3ms, batch: 8ms", Flows: 1, Video: 1270 * units.Kbps},
			{Link: "capacity: 8Mbps, delay: 20ms, queue: {size: 100ms}, steps: [{at: 80s, capacity: 2Mbps}, {at: 140s, capacity: 8Mbps}], outages: [{at: 50s, for: 2s}]", Flows: 1, Video: 325 * units.Kbps},
			{Link: "capacity: 2500kbps, delay: 75ms, queue: {size: 500ms}", Flows: 2, Video: 1270 * units.Kbps},
			{Link: "capacity: 25Mbps, delay: 50ms, queue: {kind: shaper, size: 50ms, burst: 10ms}", Flows: 3, Video: 3685 * units.Kbps},
			{Link: "capacity: 15Mbps, delay: 45ms, reverse: {delay: 10ms}, queue: {size: 150ms}, loss: {rate: 0.1%}", Flows: 2, Video: 325 * units.Kbps},
		} {
			d.Flavour = flavour
			all = append(all, d)
		}
	}
	return all
}

// spec returns the link with the model's own flows on it.
func (d download) spec() (netem.Spec, error) {
	link, err := scenario.ParseLink("link", fmt.Appendf(nil, "{%s, cross: [{kind: tcp, flavour: %s, flows: %d}]}", d.Link, d.Flavour, d.Flows), 1)
	return link.Spec, err
}

// figures is what the flows did to the link after the warm-up.
type figures struct {
	Mbps      float64    // that they got through, together
	Fairness  float64    // Jain's index
	Loss      float64    // percent of their packets
	VideoLoss float64    // percent
	Queue     [3]float64 // milliseconds: the 5th, 50th and 95th percentiles
	Period    float64    // seconds from one fall of the queue to the next; the whole run, if it never falls
}

// bench is a bottleneck, the video that crosses it, and a gauge on its queue. The
// kernel's flows and the model's meet the same one. Its time counts from zero.
type bench struct {
	pipe  *netem.Pipe
	delay time.Duration

	frame            units.Bytes
	frameAt, videoAt time.Duration
	owed             units.Bytes // of the frame
	video            netem.Tally

	sampleAt time.Duration
	queue    []float64 // milliseconds
}

func newBench(spec netem.Spec, video units.Bitrate, seed uint64) *bench {
	b := &bench{pipe: netem.New(spec, 0, seed).Forward, delay: spec.Delay, frame: video.In(frameTime), sampleAt: warmUp}
	if b.owed = b.frame; video == 0 {
		b.videoAt = math.MaxInt64
	}
	return b
}

// advance plays the video and samples the queue, up to now.
func (b *bench) advance(now time.Duration) {
	for min(b.videoAt, b.sampleAt) <= now {
		if b.videoAt < b.sampleAt {
			b.sendVideo()
			continue
		}
		if fate := b.pipe.Enter(units.Instant(b.sampleAt), netem.Packet{}); fate.Verdict == netem.Delivered {
			b.queue = append(b.queue, (time.Duration(fate.Arrives)-b.sampleAt-b.delay).Seconds()*1000)
		}
		b.sampleAt += sampleEvery
	}
}

// sendVideo sends a frame's packets a millisecond apart, as a pacer would.
func (b *bench) sendVideo() {
	size := min(b.owed, videoPacket)
	b.enter(b.videoAt, size, &b.video)
	if b.owed, b.videoAt = b.owed-size, b.videoAt+time.Millisecond; b.owed == 0 {
		b.frameAt += frameTime
		b.owed, b.videoAt = b.frame, b.frameAt
	}
}

func (b *bench) enter(now time.Duration, size units.Bytes, tally *netem.Tally) netem.Fate {
	fate := b.pipe.Enter(units.Instant(now), netem.Packet{Size: size})
	if now >= warmUp {
		if tally.Sent++; fate.Verdict == netem.Delivered {
			tally.Delivered++
		}
	}
	return fate
}

func (b *bench) figures(flows []netem.Tally) figures {
	var all netem.Tally
	var squares float64
	for _, f := range flows {
		all.Sent, all.Delivered = all.Sent+f.Sent, all.Delivered+f.Delivered
		squares += float64(f.Delivered * f.Delivered)
	}
	lost := func(t netem.Tally) float64 { return round(100 * float64(t.Sent-t.Delivered) / float64(max(t.Sent, 1))) }
	return figures{
		Mbps:     round(float64((units.Bytes(all.Delivered) * netem.MTU).Over(runLength-warmUp)) / float64(units.Mbps)),
		Fairness: round(float64(all.Delivered*all.Delivered) / max(squares, 1) / float64(len(flows))),
		Loss:     lost(all), VideoLoss: lost(b.video),
		Queue:  [3]float64{round(quantile(b.queue, 0.05)), round(quantile(b.queue, 0.5)), round(quantile(b.queue, 0.95))},
		Period: round((runLength - warmUp).Seconds() / float64(max(falls(b.queue), 1))),
	}
}

// falls counts how often a queue goes from its top fifth to its bottom fifth.
// Means of 100 ms leave out the ripple of single frames.
func falls(queue []float64) (count int) {
	var means []float64
	for chunk := range slices.Chunk(queue, 10) {
		sum := 0.0
		for _, q := range chunk {
			sum += q
		}
		means = append(means, sum/float64(len(chunk)))
	}
	low, high, wasHigh := quantile(means, 0.2), quantile(means, 0.8), false
	for _, q := range means {
		if wasHigh && q <= low {
			count++
		}
		wasHigh = q > high || wasHigh && q > low
	}
	return count
}

func quantile(values []float64, q float64) float64 {
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1))]
}

func round(x float64) float64 { return math.Round(100*x) / 100 }

// model runs the download with the model's senders.
func (d download) model() (figures, error) {
	spec, err := d.spec()
	if err != nil {
		return figures{}, err
	}
	b := newBench(spec, d.Video, 1)
	b.advance(warmUp)
	before := b.pipe.TCPTallies()
	b.advance(runLength)
	flows := b.pipe.TCPTallies()
	for i := range flows {
		flows[i].Sent -= before[i].Sent
		flows[i].Delivered -= before[i].Delivered
	}
	return b.figures(flows), nil
}

func printDownloads(runs []download) error {
	fmt.Println("\n| kernel / model | link | flows | video | Mbps | fairness | loss, % | video's loss, % | queue p5, ms | p50 | p95 | period, s |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|---|---|")
	late := 0.0
	for _, d := range runs {
		late = max(late, d.Late)
		m, err := d.model()
		if err != nil {
			return err
		}
		k := d.Kernel
		fmt.Printf("| %s | %s | %d | %v | %.1f / %.1f | %.2f / %.2f | %.2f / %.2f | %.2f / %.2f | %.0f / %.0f | %.0f / %.0f | %.0f / %.0f | %.1f / %.1f |\n",
			d.Flavour, d.Link, d.Flows, d.Video, k.Mbps, m.Mbps, k.Fairness, m.Fairness, k.Loss, m.Loss, k.VideoLoss, m.VideoLoss,
			k.Queue[0], m.Queue[0], k.Queue[1], m.Queue[1], k.Queue[2], m.Queue[2], k.Period, m.Period)
	}
	fmt.Printf("\nAt worst, the host was over 2 ms late with %.1f%% of a link's packets. That lengthens BBR's queue.\n", late)
	return nil
}
