package client

import (
	"errors"
	"fmt"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/values"
)

// Telemetry is what was known of a camera when it took a picture, such as its position. Its JSON is an object of numbers,
// strings and booleans, in at most 1,024 bytes, or is empty. Its Age is how long before the picture they were measured, and from 2.5 s it is Stale.
type Telemetry = media.Telemetry

// checked returns telemetry as it is sent.
func checked(t Telemetry) (_ Telemetry, err error) {
	if t.JSON == "" {
		return Telemetry{}, nil
	} else if t.Age < 0 {
		return Telemetry{}, errors.New("the frame's Telemetry has a negative Age; give each frame what was measured before it")
	} else if t.JSON, err = values.Compact([]byte(t.JSON), media.MaxTelemetry); err != nil {
		return Telemetry{}, fmt.Errorf("the frame's Telemetry: %w", err)
	}
	return t, nil
}
