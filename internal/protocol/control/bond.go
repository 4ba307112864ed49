package control

import "time"

// Bond lets a viewer leave a relay before its lease is over.
//
// A lease must be long, to outlast reports that are late. But a relay whose
// reports are late can still talk to its neighbours, and a dead one cannot. So a
// relay pledges to use the last Credit of a viewer's leases only while the
// viewer's standby vouches for it. The standby need then wait out only the rest,
// and whatever it has vouched itself. A Bond is the number that the standby's
// relay gave to the session on which it vouches. Zero is none.
type Bond uint32

// Credit is the part of a lease that a Bond covers.
const Credit = 550 * time.Millisecond
