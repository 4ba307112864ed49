package camera

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestASourceWithNoTimestampsIsShownAtItsOwnRate(t *testing.T) {
	t.Parallel()
	var link longLink
	near := freeAddress()
	i := inspect(t, Source{Name: "http://" + link.tcp(t, near)}, newDrone(), "-c:v mjpeg -pix_fmt yuvj420p -threads 1 -listen 1 -f mpjpeg http://"+near)
	defer i.judge()
	i.awaitPicture()
	link.set(time.Second)
	eventually(t, "a backlog still shows", func() bool { return i.delay().Backlog >= media.Deadline })
	link.set(0)
	i.awaitPicture()
}

// arrivals returns 4 s of pictures, each late by up to jitter.
func arrivals(rate float64, jitter time.Duration, luck *rand.Rand) (pictures []picture) {
	for n := 0.0; n < 4*rate; n++ {
		late := time.Duration(luck.Float64() * luck.Float64() * float64(jitter))
		pictures = append(pictures, picture{arrived: time.Unix(0, int64(n/rate*1e9)).Add(late)})
	}
	return pictures
}

func TestOnlyAUsualRateIsTakenForACameras(t *testing.T) {
	for seed := range uint64(20) {
		for rate, want := range map[float64]float64{30: 30, 29.97: 30, 25: 25, 24: 24, 15: 15, 10: 10, 13.3: 0, 29.5: 0, 14.8: 0} {
			if got, ok := usualRate(arrivals(rate, 20*time.Millisecond, rand.New(rand.NewPCG(seed, 0)))); ok != (want > 0) || ok && got != want {
				t.Errorf("seed %d: %v a second is taken for %v (%v)", seed, rate, got, ok)
			}
		}
	}
}

// With no timestamps, a picture that was left out looks like a longer link, and a camera's own pace like a link's.
func TestASourceWithNoTimestampsNeedNotKeepAUsualRate(t *testing.T) {
	if testkit.KnownBug(t, `it is dark`) {
		return
	}
	if _, ok := usualRate(arrivals(13.3, 0, rand.New(rand.NewPCG(0, 0)))); !ok {
		t.Error("at a rate of its own, it is dark")
	}
	var meter age.Meter
	for n := range time.Duration(1000) {
		meter.Date(time.Unix(1, 0).Add((n+n/90)*frameTime), n*frameTime, media.SourceDelay{})
	}
	if meter.Delay().Late() {
		t.Error("having left a picture out every 3 s, it is dark")
	}
}

// The camera takes 30 pictures a second, and its link carries just 15.
func TestALinkThatCarriesJustAUsualRateIsNotTakenForTheCamera(t *testing.T) {
	if testkit.KnownBug(t, `its backlog passes for fresh`) {
		return
	}
	if _, ok := usualRate(arrivals(15, 0, rand.New(rand.NewPCG(0, 0)))); ok {
		t.Error("its backlog passes for fresh")
	}
}

// The link's delay wanders by 150 ms for 8 s, and is then calm.
func TestARateThatARoughLinkHidIsFoundOnceItIsCalm(t *testing.T) {
	for rate, want := range map[float64]bool{30: true, 15: true, assumedRate: false, 13.3: false} {
		var r recount
		var found time.Duration
		for n := 0.0; n < 30*rate && found == 0; n++ {
			at := n / rate
			at += 0.075 * (1 - math.Cos(min(at, 8)*math.Pi/2))
			if r.found(time.Unix(1, int64(at*1e9))) {
				found = time.Duration(at * 1e9)
			}
		}
		if (found > 0) != want || want && found < 18*time.Second {
			t.Errorf("%v a second is found after %v", rate, found)
		}
	}
}
