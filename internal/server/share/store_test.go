package share

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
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

func TestAnObjectThatIsPutOnceIsNeverReplaced(t *testing.T) {
	s3test.UseKeys()
	for _, place := range []string{s3test.Start(t).URL, t.TempDir()} {
		store := In(testkit.Must(archive.OpenStore(place)))
		for _, by := range []string{"ada", "olga"} {
			if err := store.PutOnce(t.Context(), "f/revoked.json", []byte(by)); err != nil {
				t.Fatal(err)
			}
		}
		if got, keys := testkit.Must(store.Get(t.Context(), "f/revoked.json", 9)), testkit.Must(store.List(t.Context(), "f", "", 9)); string(got) != "ada" || len(keys) != 1 {
			t.Errorf("%s has %q, in %q", place, got, keys)
		}
	}
}

func TestASecondRevocationChangesNothing(t *testing.T) {
	store := newMemory()
	links := NewLinks(shellOf(store))
	id := testkit.Must(links.Make(t.Context(), ada(), anHour())).ID
	testkit.Must(links.Revoke(t.Context(), ada(), id))
	before := maps.Clone(store.objects)
	testkit.Must(links.Revoke(t.Context(), token.Pass{Subject: "olga", Grant: token.Grant{Operate: true}}, id))
	if !maps.EqualFunc(before, store.objects, bytes.Equal) {
		t.Errorf("the store has %s", store.objects)
	}
}

func TestADirectorysObjectsAreAsOpenToItsGroupAsItsFoldersAre(t *testing.T) {
	root := t.TempDir()
	testkit.Must(0, In(archive.Dir(root)).Put(t.Context(), "f/a", nil))
	folder := filepath.Join(root, archive.SharedFolder, "f")
	if got, want := testkit.Must(os.Stat(folder+"/a")).Mode().Perm(), testkit.Must(os.Stat(folder)).Mode().Perm()&0o666; got != want {
		t.Errorf("its mode is %v, and not %v", got, want)
	}
}

func TestANewRelayDoesNotMakeABareSharePassForTheStore(t *testing.T) {
	root := t.TempDir()
	old := In(archive.Dir(root))
	testkit.Must(0, old.Put(t.Context(), "f/before", nil))
	testkit.Must(0, os.Rename(filepath.Join(root, archive.SharedFolder), filepath.Join(t.TempDir(), "away")))
	In(archive.Dir(root)).Put(t.Context(), "f/meanwhile", nil)
	if keys, err := old.List(t.Context(), "f", "", 9); err == nil {
		t.Errorf("the bare share passes, with %q", keys)
	}
}

// Nothing tells a relay that has neither a note nor a peer that the bare place is no new store.
func TestWhatALoneRelayFirstSavesOnABareShareOutlastsTheSharesReturn(t *testing.T) {
	if testkit.KnownBug(t, `it is hidden`) {
		return
	}
	root, share := t.TempDir(), t.TempDir()
	testkit.Must(0, In(archive.Dir(share)).Put(t.Context(), "f/before", nil))
	lone := In(archive.Dir(root))
	if lone.Put(t.Context(), "f/meanwhile", nil) != nil {
		return
	}
	testkit.Must(0, os.Rename(filepath.Join(root, archive.SharedFolder), filepath.Join(t.TempDir(), "hidden")))
	testkit.Must(0, os.Rename(filepath.Join(share, archive.SharedFolder), filepath.Join(root, archive.SharedFolder)))
	if keys, err := lone.List(t.Context(), "f", "", 9); len(keys) != 2 {
		t.Errorf("it is hidden: %q, %v", keys, err)
	}
}

func TestAFolderThatAPeerMakesWhileItIsAskedIsNotMissing(t *testing.T) {
	folder := FolderIn(t.TempDir(), "")
	store := OnDisk(folder, func() error {
		return errors.Join(os.Mkdir(folder.Path, 0o700), errors.New("a peer has seen it"))
	})
	if _, err := store.List(t.Context(), "f", "", 9); err != nil {
		t.Error(err)
	}
}
