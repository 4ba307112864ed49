package archive

import (
	"slices"
	"time"
)

// A fragment is followed by a skip box, before its checkpoint. It holds receivedPrefix, and then a JSON list with an entry
// for each frame: by how many milliseconds it arrived after the frame before, or for the first, after 1970.
const receivedPrefix = "steadycast arrivals 1 "

// receivedBox returns nothing unless each frame has its arrival.
func receivedBox(frames []Frame) []byte {
	if len(frames) == 0 || slices.ContainsFunc(frames, func(f Frame) bool { return f.Received.IsZero() }) {
		return nil
	}
	var last int64
	steps := make([]int64, len(frames))
	for i, f := range frames {
		steps[i], last = f.Received.UnixMilli()-last, f.Received.UnixMilli()
	}
	return listBox(receivedPrefix, steps)
}

func restoreReceived(steps []int64) (times []time.Time) {
	var ms int64
	for _, step := range steps {
		ms += step
		times = append(times, time.UnixMilli(ms).UTC())
	}
	return times
}

// Received is what a clip's last box says of when its frames reached the agent.
type Received struct {
	Version int `json:"version"`
	// Ms has, for each frame in the order of showing, how long after the clip's start that was. It is null for a frame that has no arrival stored.
	Ms       []*int64  `json:"received_ms"`
	Silences []Silence `json:"silences"`
}

// stateArrivals completes the label of a clip of some frames, of which one shows at the time asked for. It adds the same to what the clip says about itself.
// A clip that has no arrival stored says nothing of them, and so keeps its checksum.
func (l *Label) stateArrivals(about map[string]any, plan *Plan, frames []Frame, shown time.Duration) {
	var last time.Time
	received := Received{Version: 1}
	for _, f := range slices.SortedStableFunc(slices.Values(frames), byTime) {
		var ms *int64
		if !f.Received.IsZero() {
			ms, last = new(f.Received.Sub(l.Start.Time).Milliseconds()), later(last, f.Received)
		}
		if f.At == shown {
			l.FrameFilmedBy = Time{f.Received}
		}
		received.Ms = append(received.Ms, ms)
	}
	for _, p := range plan.pieces {
		l.Late = max(l.Late, p.Late)
	}
	if last.IsZero() {
		return
	}
	silences := silencesOf(plan.pieces, l.Start.Time, last.Add(-time.Millisecond))
	received.Silences = append([]Silence{}, plan.Within.cropListing(Listing{Silences: silences}).Silences...)
	about["estimated"], about["arrivals"] = Estimated(l.Basis), received
	if received.Ms[len(received.Ms)-1] != nil { // the others were filmed before it, whether or not their arrivals are stored
		l.FilmedBy = Time{last}
		about["filmed_by"] = l.FilmedBy
	}
}

// Estimated reports whether times of some basis are only estimates of when their frames were filmed.
func Estimated(basis string) bool { return basis != "capture" }
