package statedir

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// sample is on operators' disks, so every later release must read it.
var sample = testkit.Must(os.ReadFile("testdata/version-1.json"))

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
