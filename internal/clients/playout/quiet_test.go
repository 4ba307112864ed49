package playout

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// sendQuietly gives packets that state their departure, and have queued for so long.
func (r *relay) sendQuietly(queue time.Duration, packets ...int) {
	for _, n := range packets {
		p := r.packet(n)
		r.transportSeq++
		h := wire.Header{
			PayloadType: 96, SSRC: 1, Seq: p.Seq, Marker: p.Marker, Timestamp: p.Timestamp, TransportSeq: r.transportSeq,
			Departure: wire.DepartureAt(r.now.Add(-queue)),
		}
		r.give(append(h.Append(nil, terms.Extensions), p.Payload...))
	}
}

func TestAQuietViewerReportsOnlyNewsBetweenItsPings(t *testing.T) {
	const next = 15 // the first packet after five frames
	for _, tc := range []struct {
		rule    string
		happens func(r *relay)
		reports int
	}{
		{"a frame on time is no news", func(r *relay) { r.sendQuietly(0, next, next+1, next+2) }, 0},
		{"nor is jitter", func(r *relay) { r.sendQuietly(15*ms, next, next+1, next+2) }, 0},
		{"nor is a frame's wait behind itself", func(r *relay) { r.sendQuietly(0, next); r.wait(30 * ms); r.sendQuietly(30*ms, next+1, next+2) }, 0},
		{"a queue is", func(r *relay) { r.sendQuietly(25*ms, next) }, 1},
		{"so is a link that slows within a frame", func(r *relay) { r.sendQuietly(0, next); r.wait(60 * ms); r.sendQuietly(60*ms, next+1) }, 1},
		{"and a loss", func(r *relay) { r.transportSeq++; r.sendQuietly(0, next+1) }, 1},
		{"and a packet that the relay wants to hear of", func(r *relay) { r.send(false, next) }, 1},
		{"a viewer that is no longer quiet reports what it has", func(r *relay) { r.Quiet = false; r.wait(0) }, 1},
	} {
		r := watching(0)
		r.Quiet = true
		for n := 0; n < next; n += 3 {
			r.sendQuietly(0, n, n+1, n+2)
			r.wait(frameTime)
		}
		if r.reports != 1 {
			t.Fatalf("%d reports, where only the first packet needs one", r.reports)
		}
		tc.happens(r)
		if r.reports-1 != tc.reports {
			t.Errorf("%s: %d reports", tc.rule, r.reports-1)
		}
		if withPing := r.AppendReport(r.now, nil); len(withPing) > 0 != (tc.reports == 0) {
			t.Errorf("%s: the next Ping takes %x", tc.rule, withPing)
		}
	}
}
