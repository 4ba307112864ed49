package recording

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestTwoRecordingsNeverShareAFile(t *testing.T) {
	name := filepath.Join(t.TempDir(), "flight.mkv")
	waiting := testkit.Must(Create(name))
	if _, err := Create(name); err == nil || !strings.Contains(err.Error(), "another name") {
		t.Errorf("a second, while the first has no picture yet, got %v", err)
	}
	waiting.Close()
	again, err := Create(name)
	if err != nil {
		t.Fatalf("one that got no picture is in the way of the next: %v", err)
	}
	again.Write([]byte("video"))
	again.Close()
	if kept, _ := os.ReadFile(name); string(kept) != "video" {
		t.Errorf("the file holds %q", kept)
	}
}

func TestADeviceIsWrittenToAndKept(t *testing.T) {
	if err := testkit.Must(Create(os.DevNull)).Close(); err != nil {
		t.Error(err)
	}
}

func TestARecordingGoesOnInAnotherFileWhenTheCodecChanges(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/flight-2.mkv", []byte("earlier"), 0o600); err != nil {
		t.Fatal(err)
	}
	files := testkit.Must(Create(dir + "/flight.mkv"))
	r := StartInParts(files, func() error { _, err := files.Next(); return err })
	for _, f := range []client.Frame{frame(0, 0, true), frame(40, 40, false), slicedFrame(1000, 1), slicedFrame(1050, 1)} {
		r.Add(f)
	}
	if _, err := r.Close(); err != nil || files.Close() != nil {
		t.Fatal(err)
	}
	read := func(name string) []byte { return testkit.Must(os.ReadFile(filepath.Join(dir, name))) }
	if before, after := times(t, read("flight.mkv")), times(t, read("flight-3.mkv")); !slices.Equal(before, []int64{0, 40}) || !slices.Equal(after, []int64{0, 50}) {
		t.Errorf("the files have frames at %v and %v", before, after)
	}
	if earlier := read("flight-2.mkv"); string(earlier) != "earlier" {
		t.Errorf("an earlier file now holds %q", earlier)
	}
}

func TestARecordingToAPipeOutlivesAChangeOfCodec(t *testing.T) {
	if testkit.KnownBug(t, `a file holds only one`) {
		return
	}
	r := Start(io.Discard)
	r.Add(frame(0, 0, true))
	r.Add(slicedFrame(1000, 1))
	if _, err := r.Close(); err != nil {
		t.Error(err)
	}
}
