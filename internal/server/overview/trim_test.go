package overview

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

func TestTrimmedReportsGiveTheSameMostWatchedCameras(t *testing.T) {
	const n, relays = 10, 8
	askedAgain, trimmed := 0, 0
	for seed := range uint64(50) {
		random, whole := rand.New(rand.NewPCG(seed, 0)), make([]Report, relays)
		for i := range whole {
			whole[i].Relay.Address = session.Address(fmt.Sprint("relay-", i))
			for j := range random.IntN(2 + int(seed)) {
				c := relay.CameraState{Name: fmt.Sprint(i, "-", j), Ladder: media.Ladder{{Live: j != 3}}, Viewers: [3]int{random.IntN(1 + 100/(1+i*i))}}
				if j%7 == 1 {
					other := &whole[(i+1)%relays]
					c.Pulls, other.Sources = 1, append(other.Sources, relay.CameraState{Name: c.Name, Upstream: whole[i].Relay.Address, Viewers: [3]int{1: random.IntN(50)}})
				}
				whole[i].Sources = append(whole[i].Sources, c)
			}
		}
		reports := slices.Clone(whole)
		for i := range reports {
			reports[i].Trim(Share(n, relays))
			trimmed += reports[i].Omitted.Cameras
		}
		for _, i := range Lacking(reports, n) {
			reports[i] = whole[i]
			reports[i].Trim(n)
			askedAgain++
		}
		view := func(reports []Report) string {
			all, audiences := Merge(reports, 0), []int{}
			all.KeepCameras(n)
			for _, c := range all.Cameras {
				audiences = append(audiences, total(c.Viewers))
			}
			slices.Sort(audiences)
			live := slices.DeleteFunc(all.Cameras, func(c Camera) bool { return c.Relay == "" && total(c.Viewers) == 0 })
			return fmt.Sprint(audiences, len(live)+all.Omitted.Cameras, total(all.Omitted.Viewers))
		}
		if got, want := view(reports), view(whole); got != want {
			t.Errorf("seed %d: got %s, want %s", seed, got, want)
		}
	}
	if trimmed == 0 || askedAgain == 0 {
		t.Errorf("%d cameras were left out, and %d relays asked again", trimmed, askedAgain)
	}
}
