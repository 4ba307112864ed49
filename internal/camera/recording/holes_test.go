package recording

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestEveryHoleOfTheLivePictureIsListed(t *testing.T) {
	at := func(ms int) time.Time { return time.UnixMilli(int64(ms)).UTC() }
	for _, tc := range []struct {
		rule   string
		frames []int
		end    int
		want   string
	}{
		{"a join is no hole", []int{900, 940, 980}, 1300, "no hole of over 200ms"},
		{"a freeze is one", []int{0, 40, 6040, 6080}, 6100, ": 1, of 6.0 s in all.\n  1970-01-01 00:00:00.0 for 6.0 s\n"},
		{"so is each of several in a row", []int{0, 40, 540, 1040, 1540}, 1600, ": 3, of 1.5 s"},
		{"a long wait for the first frame", []int{5000, 5040}, 5100, "for 5.0 s, before the first frame"},
		{"a picture that does not come back", []int{0, 100}, 4100, "00:00:00.1 for 4.0 s, after the last frame"},
		{"a slow camera's pace is none", []int{0, 500, 1000, 1500, 2500}, 2600, ": 1, of 1.0 s"},
		{"a freeze after the first frame", []int{0, 900, 940}, 1000, ": 1, of 0.9 s"},
		{"no picture at all", nil, 3000, "Nothing was saved"},
	} {
		h := NewHoles(at(0))
		for _, ms := range tc.frames {
			h.Add(at(ms))
		}
		var list strings.Builder
		if h.End(at(tc.end), 400*time.Millisecond, &list); !strings.Contains(list.String(), tc.want) {
			t.Errorf("%s: got %q, want %q in it", tc.rule, list.String(), tc.want)
		}
	}
}

func TestLoneKeyframesDoNotPassForASlowCamera(t *testing.T) {
	h := NewHoles(time.UnixMilli(0))
	h.AddKeyframe(time.UnixMilli(960))
	h.Add(time.Unix(1, 0))
	for second := range int64(60) {
		h.AddKeyframe(time.Unix(2+second, 0))
	}
	var list strings.Builder
	if h.End(time.Unix(61, 0), 0, &list); !strings.Contains(list.String(), ": 60, of 60.0 s") {
		t.Errorf("got %.80q", list.String())
	}
}

func TestAMinuteOfVideoOutlastsAStalledDisk(t *testing.T) {
	const frames, size = 60 * 60, 50_000 // 24 Mbps at 60 frames a second
	disk, file := io.Pipe()
	r := Start(file)
	data := make([]byte, size)
	for n := range frames {
		f := frame(16*n, uint32(16*n), n == 0)
		f.Data = data
		r.Add(f)
	}
	saved := make(chan int64)
	go func() { n, _ := io.Copy(io.Discard, disk); saved <- n }()
	dropped, err := r.Close()
	file.Close()
	if n := <-saved; dropped > 0 || err != nil || n < frames*size {
		t.Errorf("%d frames were dropped and %d bytes saved, with error %v", dropped, n, err)
	}
}
