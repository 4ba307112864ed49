package camera

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestALateSourceReachesOnlyThoseWhoChoseADelayedPicture(t *testing.T) {
	rtmp, srt := "rtmp://"+freeAddress()+"/live/drone", "srt://"+freeAddress()
	for _, tc := range []struct {
		name, output, remedy string
		source               source.Source
		least                time.Duration
	}{
		{"a declared radio", "-f flv " + rtmp, "lower --source-delay", source.Source{Name: rtmp, Listen: true, Delay: time.Second}, time.Second},
		{"SRT's latency", "-f mpegts " + srt + "?latency=500000", "lower SRT's latency", source.Source{Name: srt, Listen: true}, 500 * time.Millisecond},
	} {
		t.Run(tc.name, func(t *testing.T) {
			i := inspect(t, tc.source, newDrone(), tc.output)
			var frames atomic.Int64
			delayed := testkit.Must(client.Watch(client.WatchConfig{Relays: []string{i.relay}, Camera: "drone", Delay: 10 * time.Second, OnFrame: func(f client.Frame) {
				if age := time.Since(f.Reached); !f.Delayed || age < tc.least {
					t.Errorf("a frame is said to be %v old, and Delayed is %v", age, f.Delayed)
				}
				frames.Add(1)
			}}))
			defer delayed.Close()
			eventually(t, "the delayed picture moves", func() bool { return frames.Load() >= 45 })
			if i.awaitBlame(tc.remedy); len(i.frames()) > 0 {
				t.Errorf("the live viewer was given %d frames", len(i.frames()))
			}
			if delay := delayed.Stats().Delay; delay != 3*time.Second {
				t.Errorf("the relay's limit is 3 s, and it granted %v", delay)
			}
		})
	}
}
