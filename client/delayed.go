package client

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Deadline returns the greatest age at which a frame is of use: 400 ms, or more while somebody watches a
// delayed picture. A program that skips late pictures, to spare its encoder, should go by it.
func (p *Publisher) Deadline() time.Duration {
	var deadline time.Duration
	if p.do(func(units.Instant) { deadline = p.machine.Deadline() }) != nil {
		return media.Deadline
	}
	return deadline
}
