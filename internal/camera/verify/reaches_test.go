package verify

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// x264Headers returns those of four intervals of 60 pictures, with one more keyframe so far into the last.
func x264Headers(t *testing.T, options string, into int) (all []slice) {
	flv := testkit.Must(exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(`-f lavfi -i testsrc2=s=64x48:r=30,fade=out:150:100 -frames:v 240
		-c:v libx264 -tune zerolatency -threads 1 -g 60 -sc_threshold 0 -force_key_frames expr:eq(n,%d) %s -f flv -`, 180+into, options))...).Output())
	stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(bytes.NewReader(flv))))
	var h headers
	for u, err := stream.Read(); err == nil; u, err = stream.Read() {
		s, _ := h.read("h264", u.Data, u.Key)
		all = append(all, s)
	}
	return all
}

// lossesAmong returns the pictures before which one is found, if those that are named come a frame later.
func lossesAmong(all []slice, gaps ...int) (found []int) {
	var m missing
	for n, s := range all {
		step := time.Duration(frameTime)
		if slices.Contains(gaps, n) {
			step *= 2
		}
		if m.suspects("h264", s, s.IDR, step) {
			found = append(found, n)
		}
	}
	return found
}

func TestAListOfSeveralReferencesTellsAPauseFromALostKeyframe(t *testing.T) {
	t.Parallel()
	for n, options := range []string{"", "-preset faster", "-preset slow", "-profile:v baseline", "-preset ultrafast -refs 2"} {
		into := 17 + 16*(n%3)
		all, key := x264Headers(t, options, into), 180+into
		for paused := 122; paused < 179; paused++ {
			if found := lossesAmong(all, paused); found != nil {
				t.Errorf("%q: a first pause before picture %d passes for a loss before %v", options, paused, found)
			}
		}
		if found := lossesAmong(all, 121); !slices.Equal(found, []int{121}) { // which lists one reference after either keyframe
			t.Errorf("%q: with a pause just after a keyframe, losses are found before %v", options, found)
		}
		all = slices.Delete(all, key, key+1)
		if found := lossesAmong(all, 4, 64, 124, 184, key); !slices.Equal(found, []int{key}) {
			t.Errorf("%q skips pictures and loses keyframe %d: losses are found before %v", options, key, found)
		}
		if found := lossesAmong(all); !slices.Equal(found, []int{key}) {
			t.Errorf("%q loses keyframe %d with no gap: losses are found before %v", options, key, found)
		}
	}
}

// So both are doubted.
func TestWithOneReferenceAPauseAndALostKeyframeHaveTheSameHeaders(t *testing.T) {
	t.Parallel()
	const into, key = 17, 197
	paused, lost := x264Headers(t, "-preset veryfast", 0), slices.Delete(x264Headers(t, "-preset veryfast", into), key, key+1)
	if a, b := fmt.Sprint(paused[:len(lost)]), fmt.Sprint(lost); a != b {
		t.Errorf("they can be told apart:\n%s\n%s", a, b)
	}
}

func TestNoListOfAWholeStreamPassesForALoss(t *testing.T) {
	t.Parallel()
	for _, options := range []string{
		"-bf 3", "-bf 5 -refs 6 -b-pyramid strict", "-bf 2 -b-pyramid none -x264-params open-gop=1", "-flags +ildct -bf 2",
		"-refs 16", "-intra-refresh 1", "-x264-params keyint=200:min-keyint=100:scenecut=100", "-bf 3 -bluray-compat 1",
	} {
		if found := lossesAmong(x264Headers(t, options, 17)); found != nil {
			t.Errorf("%q: losses are found before %v", options, found)
		}
	}
}

func TestAFullListThatMakesRoomForCopiesIsNoLoss(t *testing.T) {
	var all []slice
	for n := range 60 {
		all = append(all, numberedSlice("h264", n))
		all[n].Reach = min(n, 15-n/46)
	}
	if found := lossesAmong(all); found != nil {
		t.Errorf("losses are found before %v", found)
	}
}
