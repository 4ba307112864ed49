package report

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"html/template"
	"image"
	"image/color"
	"image/png"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/check"
)

// mostRows bounds the picture of a shared link. Beyond it, viewers are sampled.
const mostRows = 1000

// drawShared draws every viewer of a shared link as one row, coloured by its
// layer. Lockstep shows as vertical bands, and calm as horizontal ones.
func (r *Report) drawShared(l check.SharedLink) template.HTML {
	const top, loadHeight = 26, 90
	d := r.drawing()
	height := float64(min(400, max(60, 6*len(l.Layers))))
	d.legend(14, key{layerColors[2], "top layer"}, key{layerColors[1], "middle"}, key{layerColors[0], "base"}, key{red, "no picture"})
	d.text(plotLeft+plotWidth, 14, "end", ink, fmt.Sprintf("%s: %s", r.Scenario, cmp.Or(r.Title, l.Name)))
	d.printf(`<image x="%d" y="%d" width="%d" height="%g" preserveAspectRatio="none" style="image-rendering:pixelated" href="data:image/png;base64,%s"/>`,
		plotLeft, top, plotWidth, height, base64.StdEncoding.EncodeToString(layerRows(l.Layers, d.end)))
	d.text(plotLeft-8, top+height/2+4, "end", faint, plural(l.Viewers, "viewer"))

	var most units.Bitrate
	for _, step := range l.Capacity {
		if step.Value < check.Unlimited/2 {
			most = max(most, step.Value)
		}
	}
	d.legend(top+height+22, key{ink, "capacity"}, key{amber, "85% of it"}, key{layerColors[2], "the viewers' layers, added up"})
	load := panel{drawing: d, top: top + height + 30, height: loadHeight, high: 1.1 * float64(max(most, 1))}
	load.rule(0, gridColor, "0")
	load.rule(float64(most), gridColor, most.String())
	load.line(staircase(l.Capacity, d.end, bitsPerSecond), ink, 1.5)
	load.line(staircase(l.Capacity, d.end, func(c units.Bitrate) float64 { return 0.85 * float64(c) }), amber, 1)
	payload := make([]point, plotWidth)
	for x := range payload {
		at := d.end * time.Duration(x) / plotWidth
		payload[x] = point{at, float64(l.Payload.At(at))}
	}
	load.line(payload, layerColors[2], 1.5)
	d.timeAxis(load.top + loadHeight)
	return d.finish(load.top+loadHeight+24, "Layers of the viewers behind "+l.Name)
}

// layerRows returns a PNG with a row for each viewer, the best served at the top.
func layerRows(viewers []check.Steps[int], end time.Duration) []byte {
	// A pixel is its layer's distance from Absent.
	palette := color.Palette{rgb(shade), rgb(red)}
	for _, c := range layerColors {
		palette = append(palette, rgb(c))
	}
	rows := make([][]uint8, min(len(viewers), mostRows))
	for i := range rows {
		rows[i] = make([]uint8, plotWidth)
		painted := 0
		for span, layer := range viewers[i*len(viewers)/len(rows)].Spans(end) {
			to := int(plotWidth * span.To / end)
			if layer == check.NoPicture { // however short
				to = min(plotWidth, max(to, int(plotWidth*span.From/end)+1))
			}
			for ; painted < to; painted++ {
				rows[i][painted] = uint8(layer - check.Absent)
			}
		}
	}
	sum := func(row []uint8) (sum int) {
		for _, pixel := range row {
			sum += int(pixel)
		}
		return sum
	}
	slices.SortStableFunc(rows, func(a, b []uint8) int { return sum(b) - sum(a) })
	picture := image.NewPaletted(image.Rect(0, 0, plotWidth, len(rows)), palette)
	picture.Pix = slices.Concat(rows...)
	var file bytes.Buffer
	_ = png.Encode(&file, picture) // a valid image, into memory
	return file.Bytes()
}

func rgb(hex string) color.RGBA {
	c := color.RGBA{A: 0xff}
	fmt.Sscanf(hex, "#%02x%02x%02x", &c.R, &c.G, &c.B)
	return c
}
