package check_test

import (
	"reflect"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// stream feeds a checker from several threads, a second at a time, as a
// parallel simulator does. Everyone gets the base layer, in packets of a frame,
// and every path loses one a second, which is about the most to remember.
func stream(resolved *scenario.Scenario, threads, packets int) *check.Checker {
	const fps = 30
	checker := check.New(resolved)
	each := func(n int, do func(i int)) {
		var wg sync.WaitGroup
		for thread := range threads {
			wg.Go(func() {
				for i := thread; i < n; i += threads {
					do(i)
				}
			})
		}
		wg.Wait()
	}
	for second := range uint32(resolved.Duration / s) {
		frames := func(yield func(uint32, time.Duration) bool) {
			for n := second * fps; n < (second+1)*fps && yield(n, time.Duration(n)*s/fps); n++ {
			}
		}
		each(len(resolved.Cameras), func(camera int) {
			for n, at := range frames {
				checker.Capture(record.Capture{At: at, Camera: camera, Stamp: n, Keyframe: n%fps == 0, Size: 1250, Digest: n})
			}
			checker.Drop(record.Drop{At: time.Duration(second) * s, Viewer: record.NoViewer, Camera: camera, To: record.NoRelay, Random: true})
		})
		each(len(resolved.Viewers), func(viewer int) {
			join := resolved.Viewers[viewer].Watches[0]
			if first := uint32(join.At / s); second == first {
				checker.Watch(record.Watch{At: join.At, Viewer: viewer, Camera: join.Camera})
			} else if second > first {
				for n, at := range frames {
					for range packets {
						checker.Send(record.Send{At: at + 10*ms, Viewer: viewer, Camera: join.Camera, Stamp: n, Size: 100})
					}
					if n%fps == 0 {
						checker.Drop(record.Drop{At: at, Viewer: viewer, Camera: record.NoCamera, Random: true})
					}
					checker.Deliver(record.Delivery{At: at + 20*ms, Viewer: viewer, Stamp: n, Size: 1250, Digest: n})
				}
			}
		})
	}
	return checker
}

func TestTheVerdictDoesNotDependOnThreads(t *testing.T) {
	t.Parallel()
	resolved := script{viewers: 24, duration: 40 * s, link: "shared: true, capacity: 50Mbps"}.resolve(t)
	alone, together := stream(resolved, 1, 2).Finish(), stream(resolved, 8, 2).Finish()
	if alone.Promises["decodable"].Checked == 0 || !reflect.DeepEqual(alone, together) {
		t.Errorf("one thread found\n%+v\nand eight\n%+v", alone.Figures, together.Figures)
	}
}

// BenchmarkFleet judges a made-up record of the whole fleet.
func BenchmarkFleet(b *testing.B) {
	const packets = 13 // as in a frame of the top layer
	resolved, err := scenario.Load("../../scenarios/harrowgate.yaml", scenario.Options{})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		checker := stream(resolved, runtime.GOMAXPROCS(0), packets)
		streamed := time.Now()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		result := checker.Finish()
		b.ReportMetric(float64(result.Promises["fresh"].Checked), "events")
		b.ReportMetric(float64(memory.HeapInuse)/1e6, "heap-MB")
		b.ReportMetric(time.Since(streamed).Seconds(), "finish-s")
	}
}
