package report

import (
	"fmt"
	"html/template"
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

func (r *Report) drawing() *drawing {
	return &drawing{end: time.Duration(r.Seconds * float64(time.Second))}
}

// drawTimeline draws one viewer: its link, its layer, the relay's view, and the frames' ages.
func (r *Report) drawTimeline(t check.Timeline) template.HTML {
	const top, bottom = 26, 384
	d := r.drawing()
	for _, s := range t.Freezes {
		d.band(s, top, bottom-top, red, 0.16, "")
	}
	for _, s := range t.Infeasible {
		d.band(s, top, bottom-top, shade, 1, "")
	}
	d.legend(14, key{ink, "capacity C"}, key{green, "relay's estimate"}, key{violet, "GCC target"},
		key{layerColors[1], "layer delivered"}, key{red, "frozen"}, key{gridColor, "infeasible"})
	drawRates(d, t, top, 130)
	drawStrips(d, t, 164)
	d.legend(238, key{ink, "delay trend"}, key{amber, "threshold"})
	drawTrend(d, t, 244, 54)
	d.legend(320, key{layerColors[2], "age of frames at delivery"})
	age := panel{drawing: d, top: 328, height: 56, high: 400}
	age.rule(0, gridColor, "0")
	age.rule(200, gridColor, "200 ms")
	age.rule(400, red, "400 ms")
	age.line(sampled(t, func(s check.Sample) (float32, bool) { return s.AgeMs, s.AgeMs > 0 }), layerColors[2], 1)
	d.timeAxis(bottom)
	return d.finish(bottom+24, "Timeline of "+t.Name)
}

func sampled(t check.Timeline, read func(check.Sample) (value float32, seen bool)) (points []point) {
	// Statuses may come less often than samples are kept, so a line spans short gaps.
	const bridged = time.Second
	var last time.Duration
	for i, s := range t.Samples {
		at := time.Duration(i)*t.Every + t.Every/2
		if value, seen := read(s); seen {
			points, last = append(points, point{at, float64(value)}), at
		} else if at-last >= bridged {
			points = append(points, point{at, math.NaN()})
		}
	}
	return points
}

func drawRates(d *drawing, t check.Timeline, top, height float64) {
	highest := t.Rates[len(t.Rates)-1]
	p := panel{drawing: d, top: top, height: height, low: float64(t.Rates[0]) / 2.5, high: 4 * float64(highest), log: true}
	p.rule(p.high, gridColor, "≥"+(4*highest).String())
	for _, rate := range t.Rates {
		p.rule(float64(rate), gridColor, rate.String())
	}
	for span, layer := range t.Layer.Spans(d.end) {
		if layer >= 0 {
			y := math.Round(p.y(float64(t.Rates[layer])))
			d.band(span, y, top+height-y, layerColors[layer], 0.3, "")
		}
	}
	kbps := float32(units.Kbps)
	p.line(sampled(t, func(s check.Sample) (float32, bool) { return s.TargetKbps * kbps, s.TargetKbps > 0 }), violet, 1)
	p.line(staircase(t.Capacity, t.Watching[len(t.Watching)-1].To, bitsPerSecond), ink, 1.5)
	p.line(sampled(t, func(s check.Sample) (float32, bool) { return s.CapacityKbps * kbps, s.CapacityKbps > 0 }), green, 1.2)
}

func bitsPerSecond(r units.Bitrate) float64 { return float64(r) }

func drawStrips(d *drawing, t check.Timeline, top float64) {
	const height, pitch = 11, 14
	row := func(label string) float64 {
		d.text(plotLeft-8, top+9, "end", faint, label)
		top += pitch
		return top - pitch
	}
	left := t.Watching[len(t.Watching)-1].To
	y := row("layer")
	for span, layer := range t.Layer.Spans(left) {
		if layer >= 0 {
			d.band(span, y, height, layerColors[layer], 1, fmt.Sprint("layer ", layer))
		}
	}
	for _, s := range t.Freezes {
		d.band(s, y, height, red, 1, "frozen")
	}
	y = row("target")
	for span, layer := range t.Target.Spans(left) {
		d.band(span, y, height, layerColors[layer], 1, fmt.Sprint("target ", layer))
	}
	y = row("steady")
	for _, s := range t.Steady {
		d.band(s, y+3, height-6, green, 0.7, "steady")
	}
	y = row("relay, faults")
	for _, f := range t.Faults {
		color := red
		if f.Do != record.Kill && f.Do != record.Pause && f.Do != record.Isolate {
			color = amber
		}
		d.band(f.Span, y, height, color, 0.45, f.String())
	}
	for span, relay := range t.Relay.Spans(left) {
		d.printf(`<path d="M%.1f %gv%d" stroke="%s"/>`, d.x(span.From), y, height, ink)
		if d.x(span.To)-d.x(span.From) > 16 {
			d.text(d.x(span.From)+3, y+9.5, "start", ink, fmt.Sprint(relay))
		}
	}
}

func drawTrend(d *drawing, t check.Timeline, top, height float64) {
	reach := 10.0
	for _, s := range t.Samples {
		reach = max(reach, 10*math.Ceil(0.15*float64(s.ThresholdMs)))
	}
	p := panel{drawing: d, top: top, height: height, low: -reach / 3, high: reach}
	p.rule(0, gridColor, "0")
	p.rule(reach, gridColor, fmt.Sprintf("%g ms", reach))
	p.line(sampled(t, func(s check.Sample) (float32, bool) { return s.ThresholdMs, s.ThresholdMs > 0 }), amber, 1.2)
	p.line(sampled(t, func(s check.Sample) (float32, bool) { return s.TrendMs, s.ThresholdMs > 0 }), ink, 1)
}
