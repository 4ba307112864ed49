package publisher

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Deadline returns the greatest age at which a frame is of use to any viewer.
func (p *Publisher) Deadline() time.Duration { return media.Deadline + p.source.Grace() }

// slowness returns how long a request for a keyframe may stand behind frames that are written at that age.
// To repeat it meanwhile would make a keyframe for each time.
func slowness(age time.Duration) time.Duration {
	const most = 2 * time.Second
	if age < media.Deadline {
		return 0
	}
	return min(age, most)
}
