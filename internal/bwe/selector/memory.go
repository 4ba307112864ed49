package selector

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// firstWait follows a layer's first failure, and grows with each further one.
	firstWait = 3000 * time.Millisecond
	// longestWait leaves time, after a real recovery, to be on target in 30 s.
	longestWait = 17 * time.Second
	// forgiveAfter is how long a layer must hold to have been worth taking. What
	// ends it after that is something new, and most often over in a moment.
	forgiveAfter = 18 * time.Second
	maxFailures  = 5
)

// memory keeps a layer that has failed from being tried again too soon.
//
// The wait is for a stretch of quiet, not for time to pass: any trouble starts
// it afresh. So a link that keeps faltering is not tried at all, while one that
// has recovered waits no longer than longestWait, whatever its past.
type memory struct {
	failures [media.MaxLayers]uint8
	below    [media.MaxLayers]units.Instant // when a lower layer was last sent
	lasted   [media.MaxLayers]time.Duration // before it last failed
	trouble  units.Instant
	failed   units.Instant // when a layer last did
	lowest   media.Layer   // that failed then
	spread   float64       // keeps viewers who failed together from retrying together
}

// recall returns a memory of failures on another relay. That relay may have been their cause,
// and a viewer is owed its layer within 10 s of a move, so no more than firstWait is left to wait.
func recall(now units.Instant, failures [media.MaxLayers]uint8) memory {
	var m memory
	for l := range failures {
		m.failures[l], m.below[l] = min(failures[l], maxFailures), now
	}
	m.trouble = now.Add(firstWait - wait(slices.Max(m.failures[:])))
	return m
}

// troubled starts every wait afresh.
func (m *memory) troubled(now units.Instant) { m.trouble = now }

// fail records that l was being sent, and had to be given up.
func (m *memory) fail(now units.Instant, l media.Layer, random *rand.Rand) {
	// A fall in two steps is one failure of the upper layer.
	last := media.Layer(media.MaxLayers)
	if now.Sub(m.failed) < firstWait && l < m.lowest {
		last = m.lowest
	}
	m.failed, m.lowest = now, l
	for ; l < last; l++ {
		m.failures[l], m.lasted[l] = min(m.failures[l]+1, maxFailures), now.Sub(m.below[l])
	}
	m.trouble, m.spread = now, 0.2*random.Float64()
}

// hold records that sent is being sent.
func (m *memory) hold(now units.Instant, sent media.Layer) {
	for l := range m.below {
		if media.Layer(l) > sent {
			m.below[l] = now
		} else if now.Sub(m.below[l]) >= forgiveAfter {
			m.failures[l] = 0
		}
	}
}

// allows returns when l may be tried.
func (m *memory) allows(l media.Layer) units.Instant {
	if m.failures[l] == 0 {
		return 0
	}
	return m.trouble.Add(time.Duration(float64(wait(m.failures[l])) * (1 - m.spread)))
}

// wait returns the stretch of quiet that follows so many failures.
func wait(failures uint8) time.Duration {
	return min(firstWait<<(2*(max(failures, 1)-1)), longestWait)
}
