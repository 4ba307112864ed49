package mjpeg

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

// The picture has a thumbnail, a stuffed byte, a restart, and bytes that look like a boundary.
const (
	unended = "\xff\xd8\xff\xe1\x00\x08\xff\xd8\xff\xd9\x00\x00\xff\xda\x00\x02scan\xff\x00\r\n--c\r\n\xff\xd0more"
	picture = unended + "\xff\xd9"
)

func read(from io.Reader) (pictures []Picture, lost int) {
	for r := NewReader(from, 1000); ; {
		switch p, err := r.Next(); err {
		case nil:
			pictures = append(pictures, p)
		case ErrNotJPEG, ErrTooLarge:
			lost++
		default:
			return pictures, lost
		}
	}
}

var sized = fmt.Sprintf("--b\r\nContent-Type: image/jpeg\r\nContent-Length: %d\r\n\r\n%s", len(picture), picture)

// Each stream ends with its last picture's last byte, so that picture is not given if anything more is waited for.
func TestEachPictureIsGivenAsItsLastByteComes(t *testing.T) {
	for name, part := range map[string]string{
		"by the book":          "\r\n" + sized,
		"no length":            "\r\n--b\r\nContent-Type: image/jpeg\r\n\r\n" + picture,
		"a length of 0":        "\r\n--b\r\nContent-Length: 0\r\n\r\n" + picture,
		"no break before":      sized,
		"bare newlines":        "\n--b\ncontent-type:image/jpeg\n\n" + picture,
		"no headers":           "\r\n--b\r\n" + picture,
		"no dashes":            "\r\nboundary\r\nContent-Type: image/jpeg\r\n\r\n" + picture,
		"odd lines":            "\r\n\r\n--b\r\nMotion detected\r\nContent-type: image/jpg\r\n\r\n\r\n" + picture,
		"bare":                 picture,
		"bare, with padding":   "\x00\x00\xff\xff" + picture,
		"between sound":        "\r\n--b\r\nContent-Type: audio/basic\r\nContent-Length: 5\r\n\r\n\xff\xd8\xff--\r\n" + sized,
		"between events":       "\r\n--b\r\nContent-Type: text/plain\r\n\r\nmotion\r\n" + sized,
		"between empty parts":  "\r\n--b\r\nContent-Type: image/jpeg\r\nContent-Length: 0\r\n\r\n\r\n" + sized,
		"called text":          strings.Replace("\r\n"+sized, "image/jpeg", "text/plain", 1),
		"of no stated picture": "\r\n--b\r\nContent-Type: application/octet-stream\r\n\r\n" + picture,
	} {
		for _, cut := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader} {
			got, lost := read(cut(strings.NewReader(strings.Repeat(part, 3))))
			if len(got) != 3 || lost > 0 || slices.ContainsFunc(got, func(p Picture) bool { return string(p.JPEG) != picture || p.Unmarked }) {
				t.Errorf("%s: it gives %+v, and loses %d", name, got, lost)
			}
		}
	}
}

func TestAPictureWithNoEndAndNoLengthIsKnownToHaveWaitedForTheNext(t *testing.T) {
	got, _ := read(strings.NewReader("--b\r\n\r\n" + unended + "\r\n--b\r\nX-Timestamp: 12.5\r\n\r\n" + picture))
	if len(got) != 2 || string(got[0].JPEG) != unended || !got[0].Unmarked || got[1].Stamp != 12500*time.Millisecond {
		t.Errorf("it gives %+v", got)
	}
}

func TestAPartThatCannotBeReadIsToldOfAndCostsNoOther(t *testing.T) {
	for name, part := range map[string]string{
		"PNG":                   "--b\r\nContent-Type: image/png\r\nContent-Length: 4\r\n\r\n\x89PNG\r\n",
		"a JPEG with no start":  "--b\r\nContent-Type: image/jpeg\r\n\r\nscan\xff\xd9\r\n",
		"too large":             "--b\r\n\r\n" + unended + strings.Repeat("x", 2000) + "\xff\xd9\r\n",
		"too large, and stated": "--b\r\nContent-Length: 9999\r\n\r\n" + unended + strings.Repeat("x", 2000) + "\r\n",
	} {
		if got, lost := read(iotest.OneByteReader(strings.NewReader(sized + "\r\n" + part + sized))); len(got) != 2 || lost != 1 {
			t.Errorf("%s: it gives %d, and loses %d", name, len(got), lost)
		}
	}
}

func TestAWrongLengthCostsNoPicture(t *testing.T) {
	for _, boundary := range []string{"--b", "boundary"} {
		for length := range 3 * len(sized) {
			part := fmt.Sprintf("%s\r\nContent-Length: %d\r\n\r\n%s\r\n", boundary, length, picture)
			got, lost := read(strings.NewReader(strings.Repeat(part, 9)))
			damaged := func(p Picture) bool { return !strings.HasPrefix(string(p.JPEG), picture) }
			if len(got) < 8 || lost > 0 || slices.ContainsFunc(got, damaged) { // the last may be waiting for its length
				t.Errorf("with %q and a length of %d for %d, it gives %d and loses %d", boundary, length, len(picture), len(got), lost)
			}
		}
	}
}

func TestWhatFollowsAPictureWithinItsLengthIsNoOther(t *testing.T) {
	for _, body := range []string{picture + picture, picture + strings.Repeat("\x00", 50), unended} {
		part := fmt.Sprintf("--b\r\nContent-Length: %d\r\n\r\n%s\r\n", len(body), body)
		got, lost := read(strings.NewReader(strings.Repeat(part, 3)))
		if len(got) != 3 || lost > 0 || slices.ContainsFunc(got, func(p Picture) bool { return string(p.JPEG) != body || p.Unmarked }) {
			t.Errorf("of %q it gives %+v, and loses %d", body, got, lost)
		}
	}
}

func TestOnlySecondsAreTakenForATimestamp(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"1799404812.040000": 1799404812040 * time.Millisecond, "7.5": 7500 * time.Millisecond,
		"1799404812040": 0, "1799404812040.5": 0, "9999999999.5": 0, "0.000000": 0, "noon": 0,
	} {
		if got, _ := read(strings.NewReader("--b\r\nX-Timestamp: " + text + "\r\n\r\n" + picture)); len(got) != 1 || got[0].Stamp != want {
			t.Errorf("%s gives %+v", text, got)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sized + "\r\n--b\r\n\r\n" + unended + "--b\n" + picture)
	f.Fuzz(func(t *testing.T, stream string) {
		got, _ := read(strings.NewReader(stream))
		for _, p := range got {
			if len(p.JPEG) == 0 || len(p.JPEG) > 1000 || !strings.Contains(stream, string(p.JPEG)) {
				t.Errorf("it gives %q", p.JPEG)
			}
		}
	})
}
