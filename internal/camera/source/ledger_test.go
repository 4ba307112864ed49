package source

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// keyframesOf returns a ledger's replay of so many.
func keyframesOf(pictures int) (l *ledger, losses *int) {
	r, format := &Replay{keeps: true}, new(container.Format)
	for range pictures {
		r.Add(Unit{Unit: ingest.Unit{Key: true, Format: format}}, false)
	}
	losses = new(int)
	return &ledger{replay: r, lost: func(error) { *losses++ }}, losses
}

func TestDecodersThatAreKilledInQuickSuccessionCostNoPicture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for every, want := range map[time.Duration]int{200 * time.Millisecond: 16, 20 * time.Second: 2} {
			l, losses := keyframesOf(10)
			replaced := 0
			for ; l.failed(1) && *losses == 0 && replaced < 99; time.Sleep(every) {
				replaced++
			}
			if replaced != want || l.replay.keptFrom() != 2 {
				t.Errorf("at one each %v, %d are replaced before it goes on from unit %d", every, replaced, l.replay.keptFrom())
			}
		}
	})
}

func TestABFrameThatAnEndedDecoderOvertookIsToldOfAsALoss(t *testing.T) {
	for rule, tc := range map[string]struct {
		first, second, want []int // units, in the order of showing
		losses              int
	}{
		"it was killed":       {[]int{1, 3}, []int{1, 3, 4, 2, 5}, []int{1, 3, 4, 2, 5}, 0},
		"it was asked to end": {[]int{1, 2}, []int{1, 3, 4, 2, 5}, []int{1, 2, 5}, 1},
	} {
		l, losses := keyframesOf(5)
		var got []int
		for _, pictures := range [][]int{tc.first, tc.second} {
			l.begin(l.replay.units[0], 1, time.Time{})
			got = append(got, slices.DeleteFunc(pictures, func(nth int) bool { return !l.Admits(Unit{Nth: nth}) })...)
		}
		if !slices.Equal(got, tc.want) || *losses != tc.losses {
			t.Errorf("%s: %v are recorded, with %d losses", rule, got, *losses)
		}
	}
}

func TestASourceWaitsOnceItsUndecodedPicturesHaveNoMoreRoom(t *testing.T) {
	r, picture := &Replay{keeps: true}, make([]byte, 1<<20)
	for n := 0; !r.full() && n < 1000; n++ {
		r.Add(Unit{Unit: ingest.Unit{Key: true, Data: picture, Format: new(container.Format), Arrived: time.Unix(int64(n), 0)}}, false)
	}
	if r.dropped > 0 || r.bytes != mostOwedBytes+len(picture) {
		t.Errorf("it has dropped %d, and keeps %d bytes", r.dropped, r.bytes)
	}
}

func TestARecordedConnectionIsKeptWhileOnlyItsSoundGoesOn(t *testing.T) {
	const soundTag = "\x08\x00\x00\x03\x00\x08\x00\x00\x00\x00\x00\x3e\x00\x00\x00\x00\x00\x0e"
	flv := encodedBy("-f flv")
	synctest.Test(t, func(t *testing.T) {
		from, sender := io.Pipe()
		go sender.Write(flv)
		source := recorded(Source{Name: "http://camera.example/video"})
		c := testkit.Must(source.takePipe(t.Context(), source.config(), from))
		for range 60 {
			time.Sleep(time.Second)
			io.WriteString(sender, soundTag)
		}
		kept := !c.over()
		if time.Sleep(ConnectPatience); !kept || !c.over() {
			t.Errorf("it was kept: %v, and has ended in silence: %v", kept, c.over())
		}
	})
}

func recorded(s Source) dialer {
	return dialer{Source: s, Options: Options{Recorder: struct{ Observer }{}}}
}

func TestAPipesFirstPictureIsWaitedForSoLongAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, sender := io.Pipe()
		go sender.Write([]byte{0x47})
		source, began := recorded(Source{Name: "rist://@127.0.0.1:5000"}), time.Now()
		_, err := source.takePipe(t.Context(), source.config(), from)
		if waited := time.Since(began); err == nil || waited < ConnectPatience*3/4 || waited > ConnectPatience*3/2 {
			t.Errorf("after %v it gives %v", waited, err)
		}
	})
}
