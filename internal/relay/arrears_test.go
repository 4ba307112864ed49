package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/internal/wire"
)

// film returns the mark if a frame was taken for fresh.
func (p *pair) film(b *bench, e *rival, d, behind time.Duration) (fresh string) {
	for range d / (100 * ms) {
		e.seq++
		clock := media.Timestamp(uint32(e.mark) << 24).Add(time.Duration(b.now) - behind)
		b.Receive(b.now, b.now, e.id, append(wire.Header{PayloadType: 96, SSRC: 1, Seq: e.seq, Marker: true, Timestamp: clock}.Append(nil, session.Extensions{}), 0x10, 0, e.mark))
		track := &b.cameras["cam"].video.Tracks[media.Base]
		if last := track.At(track.Head() - 1); last != nil && b.now.Sub(last.Captured) < media.Deadline {
			fresh = string(e.mark)
		}
		p.shown(100*ms, nil, nil)
	}
	return fresh
}

// late returns an encoder at the first relay that has fallen 3 s behind.
func (p *pair) late() *rival {
	e := p.here.stockFrom("192.0.2.1", 'e')
	p.film(p.here, e, 5*time.Second, 0)
	p.shown(3*time.Second, nil, nil)
	p.film(p.here, e, 5*time.Second, 3*time.Second)
	return e
}

func TestAStockEncodersBacklogOutlivesItsRelay(t *testing.T) {
	for rule, caughtUp := range map[string]bool{"it is still behind": false, "it had caught up, and counts frames": true} {
		p := newPair()
		if e := p.late(); caughtUp {
			p.film(p.here, e, 5*time.Second, 0)
		}
		p.here.Relay = newBench(10).Relay
		p.shown(5*time.Second, nil, nil)
		lost, want := 3*time.Second, ""
		if caughtUp {
			lost, want = 5*time.Second, "e"
		}
		if got := p.film(p.there, p.there.stockFrom("192.0.2.1", 'e'), 10*time.Second, lost); got != want {
			t.Errorf("%s: %q passed for fresh, not %q", rule, got, want)
		}
	}
}

func TestARelayThatHasJustStartedIsToldOfABacklog(t *testing.T) {
	p := newPair()
	e := p.late()
	p.here.Closed(p.here.now, e.id, session.Refusal{})
	p.shown(5*time.Second, nil, nil)
	clear(p.there.ledger)
	again := p.there.stockFrom("192.0.2.1", 'e')
	p.shown(100*ms, nil, nil)
	if p.film(p.there, again, 10*time.Second, 3*time.Second) != "" {
		t.Error("late frames passed for fresh")
	}
}

func TestAStockEncoderIsLateThoughNoRelayRemembersIt(t *testing.T) {
	for rule, tc := range map[string]struct {
		away    time.Duration
		busDown bool
	}{
		"after a minute away":       {away: rememberFor + 5*time.Second},
		"on another, without a Bus": {away: 5 * time.Second, busDown: true},
	} {
		t.Run(rule, func(t *testing.T) {
			if testkit.KnownBug(t, `passed for fresh`) {
				return
			}
			p := newPair()
			p.busDown = tc.busDown
			e := p.late()
			p.here.Closed(p.here.now, e.id, session.Refusal{})
			p.shown(tc.away, nil, nil)
			if p.film(p.there, p.there.stockFrom("192.0.2.1", 'e'), 10*time.Second, 3*time.Second) != "" {
				t.Error("late frames passed for fresh")
			}
		})
	}
}
