package wall

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// toStart is how long a picture may take to its first frame, from its relay's first answer or from the end of a pause.
const toStart = 1500 * time.Millisecond

// verdict is what a picture shows of the link.
type verdict uint8

const (
	excused  verdict = iota // nothing: it is paused, or room would not bring it
	starting                // nothing yet
	onTime
	behind
)

// Picture is one camera's place on a Wall. Set its Viewer before it is placed.
type Picture struct {
	Viewer *viewer.Viewer

	large, limited bool
	fits, highest  media.Layer

	progress  viewer.Progress
	verdict   verdict
	usual     time.Duration // its age with no queue
	measured  bool          // that is known
	resumedAt units.Instant // when it was last paused or excused
	queuedAt  units.Instant // when a quarter of its time to spare had last gone
}

// Highest returns the highest layer that its viewer is to ask for, or NoLayer if it is to pause.
func (p *Picture) Highest() media.Layer {
	if !p.limited {
		return media.MaxLayers - 1
	}
	return p.highest
}

// Paused reports whether it is to have no video, to leave room for the large picture.
func (p *Picture) Paused() bool { return p.Highest() == media.NoLayer }

// judge looks at its viewer. While it plays alone, any queue is other people's, and soon counts as usual.
func (p *Picture) judge(now units.Instant, alone bool) {
	const creep, creepAlone = Tick / 200, Tick / 5
	p.progress = p.Viewer.Progress(now)
	age := p.progress.Age
	switch {
	case p.Paused() || p.progress.Excused:
		p.verdict, p.resumedAt = excused, now
		return
	case !p.progress.Begun || now.Add(-age) < p.resumedAt.Add(-media.Deadline):
		p.verdict = starting
		if now.Sub(p.resumedAt) > toStart+p.progress.Grace {
			p.verdict = behind
		}
		return
	case !p.measured:
		p.usual, p.measured = age, true
	case alone && age < media.Deadline:
		p.usual += creepAlone
	default:
		p.usual += creep
	}
	p.usual = min(p.usual, age)
	queued, spare := age-p.usual, media.Deadline+p.progress.Grace-p.usual
	if queued > spare/4 {
		p.queuedAt = now
	}
	p.verdict = onTime
	if queued > spare/2 {
		p.verdict = behind
	}
}
