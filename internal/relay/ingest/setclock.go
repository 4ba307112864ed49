package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// resetting finds that an encoder's time of day has been set. ffmpeg works its reports' timestamps out from that, and
// not its frames'. So its reports would own up to a delay of as much for ever, or deny one that they had shown.
//
// A real change of delay moves the frames' arrivals. This moves only the reports: by their time of day and their timestamps alike.
type resetting struct {
	by    time.Duration // the reports' offsets have moved, as of the last
	known bool
	norm  reportedOffsets
	last  reportedOffsets
}

// reportedOffsets are a report's arrival less its time of day, its offset beyond the quickest frame's, and how much of each is from settings.
type reportedOffsets struct{ day, beyond, set time.Duration }

// observe takes a report, and the frames' backlog as it came.
func (r *resetting) observe(day, beyond, behind time.Duration) {
	if behind > sudden { // a pause of our own that paid this off would look the same
		r.known, r.last = false, reportedOffsets{}
		return
	}
	now := reportedOffsets{day, beyond, r.norm.set}
	if moved := day - r.norm.day; r.known && moved.Abs() > sudden && (beyond-r.norm.beyond-moved).Abs() <= backlog.Noise {
		now.set += moved
	}
	// One report may have been held up, or have come before the frames that move with it.
	if max((day-r.last.day).Abs(), (beyond-r.last.beyond).Abs()) <= backlog.Noise {
		r.known, r.norm = true, now
	}
	r.by, r.last = now.set, now
}
