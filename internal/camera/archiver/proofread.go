package archiver

import (
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// proofreading checks the pictures of which the live decoder's verdict would be of no use. A segment's come all at once,
// so their piece may be finished before they are decoded. Those with no timestamps have been moved by then.
type proofreading struct {
	connection int
	reader     verify.UnitChecker
}

// pass returns the units. A JPEG that lacks a part is marked, and any other picture is followed by a verdict, since later ones may be built on it.
func (p *proofreading) pass(units []unit) (out []unit) {
	for _, u := range units {
		broken := (u.Segmented || u.Untimed && !u.Transcoded) && p.broken(u)
		u.damaged = u.damaged || broken && u.Untimed
		if out = append(out, u); broken && u.Segmented {
			out = append(out, unit{Unit: ingest.Unit{PTS: u.PTS}, verdict: true, connection: u.connection})
		}
	}
	return out
}

func (p *proofreading) broken(u unit) bool {
	if u.connection != p.connection {
		*p = proofreading{connection: u.connection}
	}
	return p.reader.Broken(u.Unit)
}
