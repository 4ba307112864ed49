package transport

import (
	"cmp"
	"slices"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

const (
	// A page that has moved is heard from within so many records.
	strayWindow = 32
	// mostSuspects bounds the challenges that one record draws.
	mostSuspects = 3
)

// recordNumber returns the sequence number of a datagram's first DTLS record, if that holds application data.
func recordNumber(data []byte) (n uint64, ok bool) {
	var header recordlayer.Header
	ok = header.Unmarshal(data) == nil && header.ContentType == protocol.ContentTypeApplicationData
	return header.SequenceNumber, ok
}

// seekStray looks for the page that DTLS from an unknown address may come from. A page's
// reports are not SRTP, which the loop could authenticate, and its browser's next ICE
// check may be seconds away. So the sessions whose records this one would follow
// are challenged there. That is only a guess, and nothing changes unless one answers.
func (e *Endpoint) seekStray(from route, data []byte) {
	n, ok := recordNumber(data)
	if !ok || from.link != e.port || !e.searches.allows(e.now) {
		return
	}
	defer e.searches.spend(e.now)
	var suspects []*peer
	for _, p := range e.peers {
		if p.Tunnel.Agreed && p.state == open && p.caller == nil && n-p.lastRecord-1 < strayWindow {
			suspects = append(suspects, p)
		}
	}
	slices.SortFunc(suspects, func(a, b *peer) int { return cmp.Compare(b.lastRecord, a.lastRecord) })
	suspects = suspects[:min(len(suspects), mostSuspects)]
	for _, p := range suspects {
		path := e.pathOf(p, from)
		delete(e.routes, from) // it may be another suspect's
		if path.credit += amplification * len(data) / len(suspects); e.now.Sub(path.checked) >= challengeInterval {
			e.check(path)
		}
	}
}
