package share

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestADirectoryAndABucketListAlikeAndTakeNoWriteOutsideTheSharedFolder(t *testing.T) {
	s3test.UseKeys()
	bucket, directory := s3test.Start(t), t.TempDir()
	for root, place := range map[string]string{bucket.Dir: bucket.URL, directory: directory} {
		store := In(testkit.Must(archive.OpenStore(place)))
		for _, key := range []string{"f/2/b", "f/1/b", "f/3/a", "f/2/a", "g/1", "f/2/a", "../drone-1/v1/piece.mp4"} {
			if err := store.Put(t.Context(), key, []byte(key)); err != nil {
				t.Fatal(err)
			}
		}
		for after, want := range map[string][]string{"": {"1/b", "2/a", "2/b"}, "2/": {"2/a", "2/b", "3/a"}, "2/a": {"2/b", "3/a"}, "4": nil} {
			if got := testkit.Must(store.List(t.Context(), "f", after, 3)); !slices.Equal(got, want) {
				t.Errorf("%s, after %q: %q, want %q", place, after, got, want)
			}
		}
		if got, none := testkit.Must(store.Get(t.Context(), "f/2/a", 3)), testkit.Must(store.List(t.Context(), "h", "", 3)); string(got) != "f/2" || len(none) > 0 {
			t.Errorf("%s: an object begins %q, and a folder that is not there has %q", place, got, none)
		}
		if _, err := os.Stat(filepath.Join(root, "drone-1")); err == nil {
			t.Errorf("%s: a key led out of the shared folder", place)
		}
	}
}
