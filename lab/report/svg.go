package report

import (
	"fmt"
	"html"
	"html/template"
	"math"
	"strings"
	"time"

	"github.com/steadycast/steadycast/lab/check"
)

// Every drawing has the same time axis, so that they line up down the page.
const (
	drawingWidth = 1100
	plotLeft     = 84
	plotWidth    = 1000
)

// The colours are attributes and not styles, so a drawing also stands alone.
const (
	ink       = "#1c2733"
	faint     = "#66727f"
	gridColor = "#e3e8ee"
	shade     = "#eef1f5"
	red       = "#d92d20"
	amber     = "#c77700"
	green     = "#12805c"
	violet    = "#8a4fd3"
)

var layerColors = [...]string{"#f3c969", "#5fb0d9", "#1d4f91"}

// drawing is an SVG image whose horizontal axis is the time of a run.
type drawing struct {
	body strings.Builder
	end  time.Duration
}

// panel is a band of a drawing, with its own vertical scale.
type panel struct {
	*drawing
	top, height float64
	low, high   float64
	log         bool
}

func (d *drawing) printf(format string, args ...any) { fmt.Fprintf(&d.body, format, args...) }

func (d *drawing) x(t time.Duration) float64 {
	return plotLeft + plotWidth*float64(min(max(t, 0), d.end))/float64(d.end)
}

func (d *drawing) text(x, y float64, anchor, color, s string) {
	d.printf(`<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, color, html.EscapeString(s))
}

// band fills a span of time, widened if need be so that it can be seen.
func (d *drawing) band(s check.Span, top, height float64, color string, opacity float64, tip string) {
	d.printf(`<rect x="%.1f" y="%g" width="%.1f" height="%g" fill="%s" opacity="%g">`,
		d.x(s.From), top, max(1, d.x(s.To)-d.x(s.From)), height, color, opacity)
	if tip != "" {
		d.printf(`<title>%s, %.2f s to %.2f s</title>`, html.EscapeString(tip), s.From.Seconds(), min(s.To, d.end).Seconds())
	}
	d.printf(`</rect>`)
}

// key is one entry of a legend.
type key struct{ color, label string }

func (d *drawing) legend(y float64, keys ...key) {
	const perLetter = 6.1
	x := float64(plotLeft)
	for _, k := range keys {
		d.printf(`<rect x="%.0f" y="%g" width="10" height="10" rx="2" fill="%s"/>`, x, y-9, k.color)
		d.text(x+14, y, "start", faint, k.label)
		x += 30 + perLetter*float64(len(k.label))
	}
}

func (d *drawing) timeAxis(y float64) {
	every := time.Second
	for _, factor := range []time.Duration{2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600} {
		if d.end/every > 14 {
			every = factor * time.Second
		}
	}
	for t := time.Duration(0); t <= d.end; t += every {
		d.printf(`<path d="M%.1f %gv4" stroke="%s"/>`, d.x(t), y, faint)
		d.text(d.x(t), y+16, "middle", faint, fmt.Sprintf("%g s", t.Seconds()))
	}
}

// finish returns the image. All the text in it has been escaped.
func (d *drawing) finish(height float64, label string) template.HTML {
	return template.HTML(fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %g" role="img" aria-label="%s" `+
		`font-family="system-ui,sans-serif" font-size="11"><rect width="100%%" height="100%%" fill="#fff"/>%s</svg>`,
		drawingWidth, height, html.EscapeString(label), d.body.String()))
}

func (p panel) y(value float64) float64 {
	value = min(max(value, p.low), p.high)
	share := (value - p.low) / (p.high - p.low)
	if p.log {
		share = math.Log(value/p.low) / math.Log(p.high/p.low)
	}
	return p.top + p.height*(1-share)
}

func (p panel) rule(value float64, color, label string) {
	p.printf(`<path d="M%d %.1fh%d" stroke="%s"/>`, plotLeft, p.y(value), plotWidth, color)
	p.text(plotLeft-8, p.y(value)+4, "end", faint, label)
}

// point is a value at a time. NaN breaks a line.
type point struct {
	at    time.Duration
	value float64
}

// line joins points, leaving out those that would not move it.
func (p panel) line(points []point, color string, width float64) {
	var path strings.Builder
	command := "M"
	for i, pt := range points {
		switch {
		case math.IsNaN(pt.value):
			command = "M"
		case command == "L" && i+1 < len(points) && pt.value == points[i-1].value && pt.value == points[i+1].value:
		default:
			fmt.Fprintf(&path, "%s%.0f %.1f", command, p.x(pt.at), p.y(pt.value))
			command = "L"
		}
	}
	p.printf(`<path d="%s" fill="none" stroke="%s" stroke-width="%g" stroke-linejoin="round"/>`, path.String(), color, width)
}

// staircase returns the corners of steps up to end.
func staircase[T comparable](steps check.Steps[T], end time.Duration, value func(T) float64) (points []point) {
	for span, v := range steps.Spans(end) {
		points = append(points, point{span.From, value(v)}, point{span.To, value(v)})
	}
	return points
}
