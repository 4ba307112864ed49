package selector

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// firstWait follows a layer's first failure, and grows with each further one.
	firstWait = 1500 * time.Millisecond
	// longestWait leaves time, after a real recovery, to be on target in 30 s.
	longestWait = 17 * time.Second
	// forgiveAfter is how long a layer must hold for one failure to be forgotten.
	forgiveAfter = time.Minute
	maxFailures  = 5
)

// memory keeps a layer that has failed from being tried again too soon.
//
// The wait is for a stretch of quiet, not for time to pass: any trouble starts
// it afresh. So a link that keeps faltering is not tried at all, while one that
// has recovered waits no longer than longestWait, whatever its past.
type memory struct {
	failures [media.MaxLayers]uint8
	trouble  units.Instant
	forgiven units.Instant
	spread   float64 // keeps viewers who failed together from retrying together
}

// fail records that l was being sent, and had to be given up.
func (m *memory) fail(now units.Instant, l media.Layer, random *rand.Rand) {
	for ; l < media.MaxLayers; l++ {
		m.failures[l] = min(m.failures[l]+1, maxFailures)
	}
	m.trouble, m.forgiven, m.spread = now, now, 0.2*random.Float64()
}

// hold records that l is being sent.
func (m *memory) hold(now units.Instant, l media.Layer) {
	if now.Sub(m.forgiven) < forgiveAfter {
		return
	}
	m.forgiven = now
	for ; l > media.Base; l-- {
		m.failures[l] -= min(m.failures[l], 1)
	}
}

// allows returns when l may be tried.
func (m *memory) allows(l media.Layer) units.Instant {
	if m.failures[l] == 0 {
		return 0
	}
	wait := min(firstWait<<(2*(m.failures[l]-1)), longestWait)
	return m.trouble.Add(time.Duration(float64(wait) * (1 - m.spread)))
}
