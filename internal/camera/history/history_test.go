package history

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestHistoryKeepsAMinuteWithinItsMemory(t *testing.T) {
	for _, tc := range []struct {
		rule                string
		size, keyEvery, ago int
		kept                bool
	}{
		{"a frame that is a minute old has its keyframe", 100, 300, 1800, true},
		{"the group before is let go", 100, 300, 2101, false},
		{"memory ends it sooner", 1000, 30, 1100, false},
		{"but leaves the newest", 1000, 30, 900, true},
		{"a stream with one keyframe does not grow for ever", 1000, 1 << 30, 0, false},
	} {
		const count, most = 10_000, 1_000_000
		var r reel
		for n := range count {
			r.add(coded{key: n%tc.keyEvery == 0, at: time.Unix(0, int64(n)*1e9/30), data: make([]byte, tc.size)}, time.Minute, most)
		}
		if kept := r.upTo(func(c coded) bool { return c.serial == int64(count-tc.ago) }, 1) != nil; kept != tc.kept || len(r.frames)*tc.size > most {
			t.Errorf("%s: kept is %v, among %d frames", tc.rule, kept, len(r.frames))
		}
	}
}

func TestThereIsNoNewestStillOnceTheSourceHasGoneOnUndecoded(t *testing.T) {
	h, start := New(Config{Source: source.Source{Name: source.Called}}), time.Now().Add(-10*time.Second)
	h.Picture(source.Picture{Captured: start})
	for at := frameTime; at < 2*time.Second; at += frameTime {
		h.Unit(source.ID{Connection: 1, Ticks: container.Ticks(at)}, ingest.Unit{Key: true, Arrived: start.Add(at)})
		if newest, _ := h.find(time.Time{}); at < media.Deadline && newest.captured.IsZero() || at > time.Second && !newest.captured.IsZero() {
			t.Fatalf("%v on, the newest is of %v", at, newest.captured)
		}
	}
	if named, _ := h.find(start); named.captured.IsZero() {
		t.Error("it cannot be had by its time either")
	}
}

func TestTheNewestStillIsOfAFrameThatWasSent(t *testing.T) {
	h, start := New(Config{Source: source.Source{Name: source.Called}}), time.Now()
	for n := range time.Duration(10) {
		at := n * time.Second / 60
		h.Unit(source.ID{Connection: 1, Ticks: container.Ticks(at)}, ingest.Unit{Key: true, Arrived: start.Add(at)})
		if h.Picture(source.Picture{ID: source.ID{Connection: 1, Ticks: container.Ticks(at)}, Captured: start.Add(at)}); n%2 == 0 {
			h.Frame(client.Frame{Keyframe: true, Captured: start.Add(at)})
		}
		if newest, _ := h.find(time.Time{}); newest.captured.Sub(start) != (n-n%2)*time.Second/60 {
			t.Errorf("at %v, it is of %v", at, newest.captured.Sub(start))
		}
	}
}

func TestAStillOfAResumedFileIsSoughtAtItsPlaceInTheFile(t *testing.T) {
	t.Parallel()
	p := keptPicture{skipped: 15 * frameTime, id: source.ID{Connection: 1, Ticks: container.Ticks(6 * frameTime)}}
	if r, ok := new(fileLoop).recipe(t.Context(), source.Source{Name: clip(t, "clip.mp4", "")}, p); !ok || r.input[1] != "0.698000" {
		t.Error("picture 21 is sought by", r.input)
	}
}

func TestLittleIsKeptOfAnUnwatchedSourceWithNoKeyframes(t *testing.T) {
	h, data, began := &History{}, make([]byte, 1<<20), time.Now()
	for i := range 100 {
		h.Unit(source.ID{Connection: 1}, ingest.Unit{Key: i == 0, Data: data, Arrived: began.Add(time.Duration(i) * time.Second)})
	}
	if h.units.bytes > 16<<20 {
		t.Errorf("%d MB are kept", h.units.bytes>>20)
	}
}
