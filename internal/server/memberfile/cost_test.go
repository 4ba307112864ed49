package memberfile

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
)

// fleetFile returns a File that has saved so many cameras, and a way to give it news.
func fleetFile(tb testing.TB, dir string, cameras int) (save func(cluster.CameraNews)) {
	known := &Known{At: time.Now()}
	f := New(dir, func(Known, bool) {}, func() *Known { return known })
	if err := f.Load(); err != nil {
		tb.Fatal(err)
	}
	save = func(news cluster.CameraNews) {
		known.Cameras = news
		if err := f.Save(); err != nil {
			tb.Fatal(err)
		}
	}
	all := map[string]bool{}
	for i := range cameras {
		all[fmt.Sprint("camera-", i)] = i%160 == 0
	}
	save(cluster.CameraNews{Live: all, Whole: true})
	return save
}

// comeAndGo has one camera do so.
func comeAndGo(save func(cluster.CameraNews)) {
	save(cluster.CameraNews{Live: map[string]bool{"drone": false}})
	save(cluster.CameraNews{Gone: []string{"drone"}})
}

func TestTheFileHasWhatAllTheNewsAddsUpTo(t *testing.T) {
	dir := t.TempDir()
	save := fleetFile(t, dir, 2)
	for _, step := range []struct {
		news cluster.CameraNews
		want map[string]bool
	}{
		{cluster.CameraNews{}, map[string]bool{"camera-0": true, "camera-1": false}},
		{cluster.CameraNews{Live: map[string]bool{"camera-1": true, `"<é`: false}}, map[string]bool{"camera-0": true, "camera-1": true, `"<é`: false}},
		{cluster.CameraNews{Gone: []string{"camera-0", "never"}}, map[string]bool{"camera-1": true, `"<é`: false}},
		{cluster.CameraNews{Live: map[string]bool{"camera-1": true}, Whole: true}, map[string]bool{"camera-1": true}},
		{cluster.CameraNews{Gone: []string{"camera-1"}}, nil},
	} {
		save(step.news)
		var got map[string]bool
		err := New(dir, func(k Known, _ bool) { got = k.Cameras.Live }, nil).Load()
		if err != nil || !maps.Equal(got, step.want) {
			t.Errorf("after %+v it has %v, and not %v; error %v", step.news, got, step.want, err)
		}
	}
}

func TestACameraThatComesHasNoOtherEncodedAgain(t *testing.T) {
	allocations := func(cameras int) float64 {
		save := fleetFile(t, t.TempDir(), cameras)
		return testing.AllocsPerRun(2, func() { comeAndGo(save) })
	}
	if small, large := allocations(100), allocations(5000); large > small+100 {
		t.Errorf("it makes %.0f allocations among 100 cameras, and %.0f among 5,000", small, large)
	}
}

// BenchmarkSaveTwice is what a relay of a large fleet pays in a second in which cameras come and go.
func BenchmarkSaveTwice(b *testing.B) {
	save := fleetFile(b, b.TempDir(), 10_000)
	for b.Loop() {
		comeAndGo(save)
	}
}
