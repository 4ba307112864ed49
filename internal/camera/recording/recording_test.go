package recording

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/at-wat/ebml-go/mkvcore"

	"github.com/steadycast/steadycast/client"
)

// That real video decodes from these files is tested with a relay, in internal/server.

func frame(ms int, stampMs uint32, keyframe bool) client.Frame {
	return client.Frame{Reached: time.UnixMilli(int64(ms)), Timestamp: 90 * stampMs, Keyframe: keyframe, Data: make([]byte, 10)}
}

// times returns when each of a file's frames is shown, in milliseconds.
func times(t *testing.T, file []byte) (all []int64) {
	tracks, err := mkvcore.NewSimpleBlockReader(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	for {
		_, _, at, err := tracks[0].Read()
		if err != nil {
			return all
		}
		all = append(all, at)
	}
}

func TestTimeFollowsTheCameraExceptAcrossItsRestart(t *testing.T) {
	var file bytes.Buffer
	r := Start(&file)
	for _, f := range []client.Frame{
		frame(0, 500, true), frame(31, 540, false), // the estimate of the capture wobbles
		frame(60_040, 60_540, true), // longer than a block's own 16 bits
		frame(62_040, 7, true),      // the camera's clock began again
	} {
		r.Add(f)
	}
	r.Close()
	if got, want := times(t, file.Bytes()), []int64{0, 40, 60_040, 62_040}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAStuckDiskCostsFramesUpToAKeyframeAndNoWait(t *testing.T) {
	disk, file := io.Pipe()
	r := Start(file)
	n := 0
	add := func(keyframe bool) { r.Add(frame(40*n, uint32(40*n), keyframe)); n++ }
	for add(true); n < 2*backlog; {
		add(false)
	}
	saved := make(chan []byte)
	go func() { all, _ := io.ReadAll(disk); saved <- all }()
	for len(r.frames) > 0 {
		add(false)
	}
	add(true)
	dropped, _ := r.Close()
	file.Close()
	got := times(t, <-saved)
	if before := len(got) - 2; len(got)+dropped != n || got[before] != int64(40*before) || got[before+1] != int64(40*(n-1)) {
		t.Errorf("of %d frames %d were dropped, and the file ends %v", n, dropped, got[before:])
	}
}

func TestAFrameIsWrittenWithoutWaitingForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var file bytes.Buffer
		r := Start(&file)
		defer r.Close()
		var want []int64
		for ms := 0; ms < 1200; ms += 40 {
			before := file.Len()
			r.Add(frame(ms, uint32(ms), ms == 0))
			if synctest.Wait(); file.Len() == before {
				t.Fatalf("the frame of %d ms is held back", ms)
			}
			want = append(want, int64(ms))
		}
		if got := times(t, file.Bytes()); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
