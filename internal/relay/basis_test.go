package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// The second relay cannot tell the late encoder from one that has restarted, and is on time.
func TestNoAgeIsStatedThatWasNotProved(t *testing.T) {
	for rule, leave := range map[string]func(*testing.T, *pair){
		"after a minute away": func(_ *testing.T, p *pair) {
			e := p.late()
			p.here.Closed(p.here.now, e.id, session.Refusal{})
			p.shown(rememberFor+5*time.Second, nil, nil)
		},
		"on a relay that reaches the last by nothing": func(_ *testing.T, p *pair) {
			p.busDown = true
			e := p.late()
			p.here.Closed(p.here.now, e.id, session.Refusal{})
			p.shown(5*time.Second, nil, nil)
		},
		"after word that took as long as it was behind": func(t *testing.T, p *pair) { p.leaveWithWordThatTakes(t, 3*time.Second) },
	} {
		for _, behind := range []time.Duration{3 * time.Second, 0} {
			p := newPair()
			leave(t, p)
			e, fresh := p.there.stockFrom("192.0.2.1", 'e'), 0
			for range 100 {
				video, truth := &p.there.cameras["cam"].video, p.there.now
				if p.film(p.there, e, 100*ms, behind) == "" {
					continue
				}
				if fresh++; video.Basis == media.FromCapture {
					truth = truth.Add(-behind)
				}
				if track := &video.Tracks[media.Base]; track.At(track.Head()-1).Captured > truth {
					t.Fatalf("%s, %v behind: an age from %v is understated", rule, behind, video.Basis)
				}
			}
			if behind == 0 && fresh < 90 {
				t.Errorf("%s: %d frames of a healthy encoder's 100 were shown", rule, fresh)
			}
		}
	}
}

func TestWordOfABacklogThatComesAtOnceKeepsItsEncoderDark(t *testing.T) {
	p := newPair()
	p.leaveWithWordThatTakes(t, 0)
	if p.film(p.there, p.there.stockFrom("192.0.2.1", 'e'), 10*time.Second, 3*time.Second) != "" {
		t.Error("late frames passed for fresh")
	}
}

// leaveWithWordThatTakes has an encoder fall 3 s behind and leave. The other relay hears of that only so much later.
func (p *pair) leaveWithWordThatTakes(t *testing.T, took time.Duration) {
	p.busDown = true
	e := p.late()
	var held [][]byte
	p.here.bus = heldBus{p.here.bus, &held}
	p.film(p.here, e, time.Second, 3*time.Second)
	p.here.Closed(p.here.now, e.id, session.Refusal{})
	p.shown(took, nil, nil)
	for _, message := range held {
		p.there.Heard(p.there.now, rivalsSubject, message)
	}
	if len(p.there.ledger["cam"]) == 0 {
		t.Fatal("no word came")
	}
	p.shown(3*time.Second, nil, nil)
}
