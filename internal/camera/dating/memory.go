package dating

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// Memory is what a Dater in another process needs, to know a source that calls again with the same backlog or encoder.
// Processes of two releases exchange it as JSON.
type Memory struct {
	// Arrived is when the last picture did. Its holder must send that by a clock which both processes have.
	Arrived time.Time `json:"-"`
	age.Mark
	Late bool `json:"late"`
	// These are as in a verify.Opening.
	SPS       []byte `json:"sps"`
	Held      int    `json:"held"`
	Reordered int    `json:"reordered"`
}

// Newer returns the one of the later picture. Either may be nil.
func Newer(a, b *Memory) *Memory {
	if a == nil || b != nil && b.Arrived.After(a.Arrived) {
		return b
	}
	return a
}

// Memory must follow a Date.
func (d *Dater) Memory() *Memory {
	m := &Memory{Late: d.Measured().Late(), SPS: []byte(d.encoder.SPS), Held: d.encoder.Held, Reordered: d.encoder.Reordered}
	m.Mark, m.Arrived = d.meter.Mark()
	return m
}

// Recall forgets all else, and goes on as if the last connection had been that of a Memory.
func (d *Dater) Recall(m *Memory) {
	*d = Dater{Config: d.Config, encoder: verify.Opening{SPS: string(m.SPS), Said: m.Held > 0, Held: m.Held, Reordered: m.Reordered}}
	d.meter.Resume(m.Mark, m.Arrived)
}
