package archiver

import (
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// proofreading checks the pictures of which the live decoder's verdict would be of no use. A segment's come all at once,
// so their piece may be finished before they are decoded. Those with no timestamps have been moved by then.
type proofreading struct {
	connection int
	reader     camera.UnitChecker
}

// pass returns the units, with a verdict after each that lacks a part and that others may be built on.
func (p *proofreading) pass(units []unit) (out []unit) {
	for _, u := range units {
		if u.Segmented || u.Untimed {
			if u.connection != p.connection {
				*p = proofreading{connection: u.connection}
			}
			u.damaged = p.reader.Broken(u.Unit)
		}
		if out = append(out, u); u.damaged && u.Segmented {
			out = append(out, unit{Unit: ingest.Unit{PTS: u.PTS}, verdict: true, connection: u.connection})
		}
	}
	return out
}
