package failover

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A way back is empty once no Ping has waited emptyQueue there for emptyFor. A queue that then forms is new for newFor.
	emptyQueue, emptyFor, newFor = 15 * time.Millisecond, 5 * time.Second, time.Second
	// From farTrip, a Ping that waits for Queued to be sure is behind too much of the queue to save the lease.
	farTrip = 90 * time.Millisecond
)

// onset is when a queue formed on a way back that had been empty.
type onset struct{ began, last units.Instant }

// observe takes how long a Ping waited. If the relay held it, that is no upload, and a long lease would only slow the failover from it.
func (o *onset) observe(now units.Instant, queue time.Duration, held bool) {
	if queue < emptyQueue && o.last != 0 {
		return
	}
	if held {
		o.began = 0
	} else if o.last != 0 && now.Sub(o.last) > emptyFor {
		o.began = now
	}
	o.last = now
}

// UploadBegins reports whether a far viewer's way back, which was empty, has begun to fill as fast as TCP's slow start would fill it.
func (ls *Lines) UploadBegins(now units.Instant) bool {
	l := ls.Active
	return l.onset.began != 0 && now.Sub(l.onset.began) < newFor && ls.rtt.delay >= farTrip &&
		l.queue >= emptyQueue && (l.surges || l.Late(now) >= l.queue+longQueue/2)
}
