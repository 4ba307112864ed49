package media

import "time"

const (
	// MaxTelemetry is the most bytes in a Telemetry's JSON.
	MaxTelemetry = 1024
	// TelemetryLasts is the Age beyond which it is stale. It allows for one lost reading, at one a second.
	TelemetryLasts = 2500 * time.Millisecond
)

// Telemetry is what was known of a camera when it took a picture, such as its position. It is zero if nothing was.
type Telemetry struct {
	// JSON is an object of numbers, strings and booleans.
	JSON string
	// Age is how long before the picture those were measured.
	Age time.Duration
	// ByArrival says that some had no timestamp on the video's clock, and were matched with the picture only by when they came.
	// They lead it by any delay of the source's that is not known.
	ByArrival bool
}

// Stale reports whether the values are too old to describe the picture.
func (t Telemetry) Stale() bool { return t.Age > TelemetryLasts }
