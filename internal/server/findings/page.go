package findings

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"html/template"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

//go:embed report.html
var pageText string

var pageTemplate = template.Must(template.New("").Funcs(template.FuncMap{
	"utc":     utc,
	"percent": func(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) },
	"number":  func(index int) int { return index + 1 },
	"when":    when,
	"origin":  func(of string) string { return origins[of] },
	"value":   valueOf,
	"doubt":   doubtOf,
	"place":   placeIn,
}).Parse(pageText))

var origins = map[string]string{
	"source":    "the camera's own frame",
	"layer":     "the sharpest copy that the camera kept",
	"recording": "a frame of the recording",
	"screen":    "as it was on the inspector's screen; no sharper copy of that frame could be had",
}

func utc(t archive.Time) string { return t.UTC().Format("2006-01-02 15:04:05.000 UTC") }

func when(f Finding) string {
	text := "Captured " + utc(f.Time)
	switch {
	case f.Basis == "recorded":
		text = fmt.Sprintf("A file was played at about %s, which is an estimate", utc(f.Time))
	case f.Estimated:
		text = fmt.Sprintf("About %s, which is an estimate", utc(f.Time))
	}
	if f.DatedBy == "viewer" {
		text += " by the inspector's device"
	}
	if f.Estimated && !f.FilmedBy.IsZero() {
		text += ". Filmed no later than " + utc(f.FilmedBy)
	}
	return text + "."
}

func valueOf(value json.RawMessage) string {
	var text string
	if json.Unmarshal(value, &text) != nil {
		return string(value)
	}
	return text
}

func doubtOf(p *Position) string {
	switch stale := p.age() > media.TelemetryLasts; {
	case stale && p.ByArrival:
		return fmt.Sprintf("STALE: it came about %.0f s before this frame's estimated time.", p.age().Seconds())
	case stale:
		return fmt.Sprintf("STALE: measured %.0f s before this frame.", p.age().Seconds())
	case p.ByArrival:
		return "Matched with the frame only by when it arrived."
	}
	return ""
}

func placeIn(c Clip, t archive.Time) string {
	if t.Before(c.Start.Time) || !t.Before(c.End.Time) {
		return "The finding's own time is not in it."
	}
	return fmt.Sprintf("The finding is about %.1f s in.", t.Sub(c.Start.Time).Seconds())
}
