package statedir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// sample is on operators' disks, so every later release must read it.
var sample = testkit.Must(os.ReadFile("testdata/version-1.json"))

// The program of commit 5e48cfb0 wrote this sample, with a field that has since gone.
func TestAFileThatNamesItsOwnInodeOpensWhole(t *testing.T) {
	state, err := load(holding(t, testkit.Must(os.ReadFile("testdata/version-1-identity.json"))))
	if _, found := state.List.Find(revocation.Name, "ada"); err != nil || !found || !state.Founded {
		t.Errorf("it has %+v: %v", state, err)
	}
}

func holding(t *testing.T, text []byte) string {
	path := t.TempDir()
	os.WriteFile(filepath.Join(path, File), text, 0o600)
	return path
}

func load(path string) (denylist.State, error) {
	d, state, err := Open(path)
	if err == nil {
		d.Close()
	}
	return state, err
}

func TestVersion1OpensWhole(t *testing.T) {
	s := testkit.Must(load(holding(t, sample)))
	if !s.Founded || len(s.Members) != 1 || !s.List.RevokesStreamKey("drone-1-10stzw8es") ||
		!s.List.Revokes(token.Pass{ID: "Q3ZJ5YB7KD2M"}) || !s.List.Revokes(token.Pass{ID: "any", Subject: "Zoë"}) {
		t.Errorf("got %+v, with %v", s, s.List.Entries())
	}
}

func TestADamagedOrLaterFileNeverPassesForAShorterList(t *testing.T) {
	for text, want := range map[string]string{
		"":                             "damaged",
		"{}":                           "damaged",
		string(sample[:len(sample)/2]): "damaged",
		strings.Replace(string(sample), "Q3ZJ", "Q3ZK", 1):               "damaged",
		strings.Replace(string(sample), `"version":1`, `"version":2`, 1): "later release",
	} {
		if _, err := load(holding(t, []byte(text))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30q: %v, want %q", text, err, want)
		}
	}
}

func TestDamageBesideTheListMakesUpNoMemberOrEdge(t *testing.T) {
	d, state, _ := Open(holding(t, sample))
	state.Edges = []token.Pass{{Grant: token.Grant{Edge: "ship"}}}
	if err := d.Save(state); err != nil {
		t.Fatal(err)
	}
	d.Close()
	for _, word := range []string{string(state.Members[0]), "ship"} {
		damaged := bytes.Replace(testkit.Must(os.ReadFile(d.file.Path)), []byte(word), []byte(word[:len(word)-1]+"X"), 1)
		if got := testkit.Must(load(holding(t, damaged))); !got.Equal(denylist.State{List: state.List}) {
			t.Errorf("with %s damaged: %+v", word, got)
		}
	}
}

func TestABackupThatIsCopiedInSlowlyIsMergedOnceItIsWhole(t *testing.T) {
	d, empty, _ := Open(t.TempDir())
	defer d.Close()
	copying := testkit.Must(os.Create(d.file.Path))
	defer copying.Close()
	var found *revocation.List
	for _, part := range [][]byte{nil, sample[:50], sample[50:]} {
		copying.Write(part)
		found = testkit.Must(d.Keep(empty))
	}
	if saved := testkit.Must(d.read()); found == nil || found.Len() != 3 || saved.List.Len() != 3 {
		t.Errorf("it has saved %v", saved.List.Entries())
	}
}

func TestATornWriteOrAFullDiskLosesNothing(t *testing.T) {
	path := holding(t, sample)
	next := filepath.Join(path, File+".new")
	os.WriteFile(next, bytes.Repeat(sample[:99], 99), 0o600)
	d, state, err := Open(path)
	if err != nil || state.List.Len() != 3 {
		t.Fatalf("after a torn write: %v", err)
	}
	state.List = state.List.Merge(revocation.Of(revocation.Entry{Kind: revocation.Name, ID: "<bob>"}))
	if err := d.Save(state); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat("/dev/full"); err == nil {
		os.Symlink("/dev/full", next)
		if d.Save(denylist.State{List: revocation.Of()}) == nil {
			t.Error("a full disk confirmed a save")
		}
	}
	d.Close()
	if again := testkit.Must(load(path)); !again.Equal(state) {
		t.Errorf("got %v", again.List.Entries())
	}
}

func TestTwoRelaysCannotShareADirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "not", "there")
	d, state, err := Open(path)
	if err != nil || state.Founded {
		t.Fatalf("%+v, %v", state, err)
	}
	defer d.Close()
	if _, err := load(path); err == nil || !strings.Contains(err.Error(), "another relay") {
		t.Errorf("the second: %v", err)
	}
}

func TestAFileThatIsReplacedOrDeletedMeanwhileLosesNothing(t *testing.T) {
	ada, bob := revocation.Entry{Kind: revocation.Name, ID: "ada"}, revocation.Entry{Kind: revocation.Name, ID: "bob", At: 1}
	keep := func(dir string, e revocation.Entry, meanwhile func(file string) error) (found *revocation.List) {
		d, _, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		state := denylist.State{List: revocation.Of(e)}
		testkit.Must(d.Keep(state))
		if err := meanwhile(filepath.Join(dir, File)); err != nil {
			t.Fatal(err)
		}
		return testkit.Must(d.Keep(state))
	}
	backup := filepath.Join(t.TempDir(), "backup")
	keep(t.TempDir(), bob, func(file string) error { return os.Rename(file, backup) })
	for rule, tc := range map[string]struct {
		meanwhile func(string) error
		has       *revocation.List
	}{
		"deleted": {os.Remove, revocation.Of(ada)},
		"damaged": {func(file string) error { return os.WriteFile(file, []byte("{"), 0o600) }, revocation.Of(ada)},
		"restored": {func(file string) error {
			return errors.Join(os.Chtimes(backup, time.Unix(1, 0), time.Unix(1, 0)), os.Rename(backup, file))
		}, revocation.Of(ada, bob)},
	} {
		dir := t.TempDir()
		found := keep(dir, ada, tc.meanwhile)
		d, state, err := Open(dir)
		if err != nil || state.List.Digest() != tc.has.Digest() || revocation.Of(ada).Merge(found).Digest() != tc.has.Digest() {
			t.Fatalf("%s: it has %v, %v", rule, state.List, err)
		}
		d.Close()
	}
}
