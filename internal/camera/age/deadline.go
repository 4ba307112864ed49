package age

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Deadline returns how old a picture may be for the most patient of its viewers. A nil Deadline is that of the live picture.
type Deadline func() time.Duration

// TooOld reports whether a picture that sets out at that age can reach no viewer in time.
func (d Deadline) TooOld(age time.Duration) bool {
	if !media.PastLive(age) {
		return false
	}
	return d == nil || media.PastLive(age-(d()-media.Deadline))
}

// Delayed reports whether somebody watches a delayed picture.
func (d Deadline) Delayed() bool {
	return d != nil && d() > media.Deadline
}
