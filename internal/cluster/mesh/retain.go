package mesh

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// retained is what has lately been published. A peer is sent the last record of a subject if that went out while
// word of its subscription was on its way. Two relays that get a viewer of one address at the same moment
// would otherwise each miss the other's first tally.
type retained []published // oldest first

type published struct {
	subject digest
	record  []byte
	at      units.Instant // units.Never until the next Advance, since Publish is told no time
}

func (r *retained) keep(subject digest, record []byte) {
	*r = append(*r, published{subject, record, units.Never})
}

// date dates what is new, and drops what is older than life.
func (r *retained) date(now units.Instant, life time.Duration) {
	all := *r
	for i := len(all) - 1; i >= 0 && all[i].at == units.Never; i-- {
		all[i].at = now
	}
	for len(all) > 0 && now.Sub(all[0].at) > life {
		all[0], all = published{}, all[1:]
	}
	*r = all
}

// since returns a subject's last record, or nil if none was published after an instant.
func (r retained) since(subject digest, instant units.Instant) []byte {
	for i := len(r) - 1; i >= 0 && r[i].at >= instant; i-- {
		if r[i].subject == subject {
			return r[i].record
		}
	}
	return nil
}
