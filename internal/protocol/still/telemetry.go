package still

import (
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf16"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/values"
)

// Telemetry is a frame's media.Telemetry.
type Telemetry struct {
	Values    json.RawMessage `json:"values"`
	AgeMs     int64           `json:"age_ms"`
	Stale     bool            `json:"stale"`
	ByArrival bool            `json:"by_arrival,omitempty"`
}

// TelemetryOf returns nil if there is none, or it is malformed.
func TelemetryOf(t media.Telemetry) *Telemetry {
	object, err := values.Compact([]byte(t.JSON), media.MaxTelemetry)
	if err != nil {
		return nil
	}
	return &Telemetry{json.RawMessage(object), t.Age.Milliseconds(), t.Stale(), t.ByArrival}
}

// inASCII escapes what a header cannot carry in some JSON.
func inASCII(text string) string {
	var ascii strings.Builder
	for _, unit := range utf16.Encode([]rune(text)) {
		if unit <= '~' {
			ascii.WriteByte(byte(unit))
		} else {
			fmt.Fprintf(&ascii, `\u%04x`, unit)
		}
	}
	return ascii.String()
}
