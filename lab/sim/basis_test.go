package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/record"
)

// namedShell is the shell of a publisher whose token has a name.
type namedShell struct {
	session.Shell
	origin *media.Origin
}

func (s namedShell) Dial(relay session.Address, request session.Request) session.ID {
	request.Name, s.origin.Run = s.origin.Name, request.Run
	return s.Shell.Dial(relay, request)
}

// Relays have so few seats that some must pull the camera.
func TestEachFrameHasItsOwnPublishersBasisAndNameWhileRelaysFail(t *testing.T) {
	const second = time.Second
	for seed, fault := range []string{"kill", "drain", "pause", "isolate", "kill", "drain", "pause", "isolate"} {
		t.Run(fmt.Sprint(fault, seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, uint64(seed+1), fmt.Sprintf(`
duration: 10m
relays: 5
relay_capacity: 4
links:
  mast: {capacity: 8Mbps, delay: [5ms, 30ms]}
  van: {capacity: 10Mbps, delay: [5ms, 30ms], loss: {rate: 2%%}}
cameras:
  - {name: first, path: [mast], layers: [100kbps]}
  - {name: second, path: [mast], layers: [100kbps]}
  - {name: third, path: [mast], layers: [100kbps]}
viewers:
  - {name: crew, count: 6, path: [van], watch: {cameras: first}, join: {at: 9m}}
faults:
  - {at: 10s, do: %[1]s, relay: "camera:first-0", for: 4s}
  - {at: 20s, do: %[1]s, relay: busiest, for: 4s}
  - {at: 31s, do: %[1]s, relay: "camera:first-0", for: 4s}
`, fault))
			origins := []media.Origin{{Name: "lens", Basis: media.FromCapture}, {Name: "radio"}, {Name: "file", Basis: media.FromPlayback}}
			s.shells, s.bases = map[int]session.Shell{}, map[int]media.Basis{}
			for i := range origins {
				s.shells[i], s.bases[i] = namedShell{s.hosts[i], &origins[i]}, origins[i].Basis
			}
			var viewers []*viewer.Viewer
			frames, unknown := 0, 0
			for i, h := range s.hosts[len(origins):] {
				v := viewer.New(viewer.Config{
					Camera: "first-0", Relays: slices.Clone(s.addresses), Rand: rand.New(rand.NewPCG(uint64(seed), uint64(i))),
					Deliver: func(_ units.Instant, f media.Frame, _ viewer.Source) bool {
						want := origins[s.captured[record.Digest(f.Data)].Camera]
						switch frames++; f.Origin {
						case want:
						case media.Origin{}, media.Origin{Run: want.Run, Basis: want.Basis}:
							unknown++
						default:
							t.Errorf("at %v, a frame of %+v is labelled %+v", h.Now(), want, f.Origin)
						}
						return true
					},
				}, h)
				h.machine, viewers = v, append(viewers, v)
				h.touch()
			}
			expect := func(at time.Duration, shown int, rival, replaced bool) {
				s.until(at)
				for i, v := range viewers {
					if got := v.Stats(); got.Origin != origins[shown] || got.Rival.Sending != rival || (got.Rival.Name != "") != rival || got.Replaced != replaced {
						t.Errorf("at %v, viewer %d has %+v, and is told %q", at, i, got.Origin, got.Notice())
					}
				}
			}
			s.film(0)
			expect(10*second, 0, false, false)
			s.film(1)
			expect(19*second, 1, true, true)
			s.film(2)
			expect(28*second, 2, true, true)
			s.quit(1)
			s.unplug(2)
			expect(37*second, 0, false, true)
			expect(50*second, 0, false, false)
			if unknown > frames/500 || frames < 6*40*25 {
				t.Errorf("of %d frames, %d did not name their publisher", frames, unknown)
			}
		})
	}
}
