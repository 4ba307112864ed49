package transport

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/budget"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// The machine bounds what it is handed. But whoever has a session can also send what never gets
// that far: forgeries, ICE checks, SCTP's own chunks. The sieve passes it all, since it comes from
// a known address. So an accepted session has a share of the loop, and what it sends beyond that
// is dropped unread and taken for a stranger's. The unit is about a microsecond.
const (
	datagramPrice = 1
	stunPerUnit   = 100 // bytes, which may all be attributes to decode
	recordPrice   = 10  // of an authentic one on a data channel, which may draw an answer
	checkPrice    = 20  // of a signed one, which does
	// loudFor is how long after its last excess an address is sifted like a stranger's.
	loudFor = time.Second
)

// shareLimit is four times the packets of the fastest camera, so that forgeries in a
// session's name cost it nothing until they are a danger to the others.
var shareLimit = budget.Limit{PerSecond: 40_000, Burst: 20_000}

// A connection is read no faster than this, in datagrams a second, which is far more than an honest
// far end sends. The rest wait in it, and cannot crowd others' out of the loop's inbox.
const (
	feedbackRate, feedbackBurst = 1200, 256
	videoRate, videoBurst       = 12_000, 1024
)

// readingPace returns the pace for one connection of an accepted session.
func readingPace(role session.Role) *rate.Limiter {
	if role == session.Watch {
		return rate.NewLimiter(feedbackRate, feedbackBurst)
	}
	return rate.NewLimiter(videoRate, videoBurst)
}

// share is what has lately come on some of a session's paths.
type share struct {
	spent     budget.Account
	loudUntil units.Instant
}

// shareOn returns the share that pays for a route. The one in use has its own, since anybody
// who has overheard a check can replay it from elsewhere. It is nil for a session that we dialled.
func (p *peer) shareOn(r link.Route) *share {
	switch {
	case p.caller != nil:
		return nil
	case p.Route == r, p.several.uses(r):
		return &p.inUse
	}
	return &p.aside
}

// takes reports whether anything is left, and if so charges a price. It goes by when the datagram
// arrived, so what has piled up while the loop was stalled counts as no burst.
func (s *share) takes(arrived units.Instant, price int) bool {
	if s != nil && !s.spent.Allows(arrived, shareLimit) {
		s.loudUntil = arrived.Add(loudFor)
		return false
	}
	s.charge(arrived, price)
	return true
}

func (s *share) charge(arrived units.Instant, price int) {
	if s != nil {
		s.spent.Spend(arrived, shareLimit, int64(price))
	}
}

func (s *share) loud(now units.Instant) bool { return s != nil && now < s.loudUntil }

// quietAddresses returns those on the port whose sessions keep within their shares.
func (e *engine) quietAddresses(now units.Instant) []netip.AddrPort {
	known := e.crew.port.othersQuiet(now, e.port)
	for r, path := range e.routes {
		if r.Link == e.port && !path.peer.shareOn(r).loud(now) {
			known = append(known, r.Addr)
		}
	}
	return known
}

func price(datagram []byte) int {
	switch {
	case len(datagram) == 0:
	case mayBeSTUN(datagram):
		return datagramPrice + len(datagram)/stunPerUnit
	case mayBeDTLS(datagram):
		return datagramPrice * max(recordsIn(datagram), 1) // each is decrypted by itself, and there may be a hundred
	}
	return datagramPrice
}

// recordsIn counts the headers of DTLS records, each of which ends in its record's length.
func recordsIn(datagram []byte) (records int) {
	for end := recordlayer.FixedHeaderSize; end <= len(datagram); records++ {
		end += int(binary.BigEndian.Uint16(datagram[end-2:])) + recordlayer.FixedHeaderSize
	}
	return records
}
