package keyframe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// A source's pictures reach the encoder some time after their capture: 200 ms by SRT at its usual latency, or with
// B-frames. So a request is answered by a picture that was captured before the request was made.
func TestASourceWithADelayKeepsToTheBudget(t *testing.T) {
	const frame = time.Second / 30
	for _, delay := range []time.Duration{0, 100 * ms, 200 * ms, 250 * ms} {
		for _, encoding := range []time.Duration{10 * ms, 60 * ms} {
			for _, need := range []Need{Urgent, Again} {
				var r Ration
				var made []units.Instant // captures
				var wanted bool
				var captured, ready units.Instant // of the keyframe in the encoder
				for now, next := start, start; now < start.Add(time.Minute); now = now.Add(ms) {
					if ready != 0 && now >= ready {
						r.Seen(captured, small, rate)
						made, ready = append(made, captured), 0
					}
					if ask, _ := r.Ask(now, need); ask {
						wanted = true
					}
					if now >= next {
						if next = next.Add(frame); wanted {
							wanted, captured, ready = false, now.Add(-delay), now.Add(encoding)
						}
					}
				}
				for i := 10; i < len(made); i++ {
					if span := made[i].Sub(made[i-10]); span < 5*time.Second {
						t.Errorf("delay %v, encoding %v, need %d: eleven keyframes in %v", delay, encoding, need, span)
						break
					}
				}
			}
		}
	}
}

// A stock encoder answers every request, and its answers wait in its uplink's queue.
func TestKeyframesThatAreStillOnTheirWayCountTowardTheBudget(t *testing.T) {
	const start = units.Instant(time.Hour)
	for queue := 100 * time.Millisecond; queue <= 8*time.Second; queue += 100 * time.Millisecond {
		r := Ration{Stock: true}
		var made []units.Instant
		for now, seen := start, 0; now < start.Add(20*time.Second); now = now.Add(10 * time.Millisecond) {
			if seen < len(made) && now.Sub(made[seen]) >= queue {
				r.Seen(made[seen], 0, 0)
				seen++
			}
			if ask, _ := r.Ask(now, Urgent); ask {
				made = append(made, now)
			}
			if n := len(made); n > budget && made[n-1].Sub(made[n-1-budget]) < window {
				t.Fatalf("behind %v, %d keyframes were made in %v", queue, budget+1, made[n-1].Sub(made[n-1-budget]))
			}
			if since := now.Sub(made[len(made)-1]); since > time.Second {
				t.Fatalf("behind %v, none was asked for in %v", queue, since)
			}
		}
	}
}
