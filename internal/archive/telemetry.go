package archive

import (
	"encoding/json"
	"io"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A fragment whose frames have telemetry is followed by a skip box, before its checkpoint. It holds
// telemetryPrefix, and then a JSON list with an entry for each frame. Players and earlier versions pass over it.
const telemetryPrefix = "steadycast telemetry 1 "

type storedTelemetry struct {
	// Values is left out if it is the last frame's, and is null if there are none.
	Values    json.RawMessage `json:"values,omitempty"`
	AgeMs     int64           `json:"age_ms,omitempty"`
	ByArrival bool            `json:"by_arrival,omitempty"`
	LeadMs    int64           `json:"lead_ms,omitempty"`
}

func valuesOf(t media.Telemetry) json.RawMessage {
	if t.JSON == "" {
		return json.RawMessage("null")
	}
	return json.RawMessage(t.JSON)
}

// telemetryBox returns nothing if no frame has any.
func telemetryBox(frames []Frame) []byte {
	if !slices.ContainsFunc(frames, func(f Frame) bool { return f.Telemetry.JSON != "" }) {
		return nil
	}
	return listBox(telemetryPrefix, store(frames))
}

func store(frames []Frame) []storedTelemetry {
	stored := make([]storedTelemetry, len(frames))
	for i, f := range frames {
		stored[i].ByArrival, stored[i].LeadMs = f.Telemetry.ByArrival, f.Lead.Milliseconds()
		if stored[i].AgeMs = f.Telemetry.Age.Milliseconds(); i == 0 || f.Telemetry.JSON != frames[i-1].Telemetry.JSON {
			stored[i].Values = valuesOf(f.Telemetry)
		}
	}
	return stored
}

// restore returns frames that have only their Telemetry and its Lead.
func restore(stored []storedTelemetry) []Frame {
	all, values := make([]Frame, len(stored)), "null"
	for i, s := range stored {
		if s.Values != nil {
			values = string(s.Values)
		}
		if values != "null" {
			all[i].Lead = time.Duration(s.LeadMs) * time.Millisecond
			all[i].Telemetry = media.Telemetry{JSON: values, Age: time.Duration(s.AgeMs) * time.Millisecond, ByArrival: s.ByArrival}
		}
	}
	return all
}

// Reading is the telemetry of a clip's frames, from one on until the next Reading's.
type Reading struct {
	FromMs    int64 `json:"from_ms"` // that frame's time in the file
	Measured  Time  `json:"measured,omitzero"`
	Stale     bool  `json:"stale"`
	ByArrival bool  `json:"by_arrival,omitempty"`
	// BeforeArrivalMs is set if it is matched by arrival, and that is stored. Measured is then when the values reached the agent: so long before that frame.
	BeforeArrivalMs int64           `json:"before_arrival_ms,omitempty"`
	Values          json.RawMessage `json:"values"`
}

// readingsOf returns those of a clip whose first frame is of that time.
func readingsOf(frames []Frame, start time.Time) (readings []Reading) {
	const rounding = 20 * time.Millisecond
	var last media.Telemetry
	var lastMeasured time.Duration
	for _, f := range slices.SortedStableFunc(slices.Values(frames), byTime) {
		t, at := f.Telemetry, f.At-frames[0].At
		measured := at - t.Age
		if f.Lead > 0 {
			measured = f.Received.Sub(start) - f.Lead
		}
		if t.JSON == last.JSON && (t.JSON == "" || t.Stale() == last.Stale() && t.ByArrival == last.ByArrival && (measured-lastMeasured).Abs() < rounding) {
			continue
		}
		r := Reading{FromMs: at.Milliseconds(), Stale: t.Stale(), ByArrival: t.ByArrival, BeforeArrivalMs: f.Lead.Milliseconds(), Values: valuesOf(t)}
		if last, lastMeasured = t, measured; t.JSON != "" {
			r.Measured = Time{start.Add(lastMeasured)}
		}
		readings = append(readings, r)
	}
	return readings
}

// Readings returns those of a clip's file, in order.
func Readings(clip io.ReadSeeker) []Reading {
	return noteOf(clip).Telemetry
}
