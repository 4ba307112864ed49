package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAStoredCopyMatchesOnlyItsVeryBytes(t *testing.T) {
	data, store := bytes.Repeat([]byte("frame"), streamBuffer), Dir(t.TempDir())
	p := Piece{Size: int64(len(data))}
	path := store.Path("drone-1", p.Key())
	os.MkdirAll(filepath.Dir(path), 0o700)
	os.WriteFile(path, data, 0o600)
	for what, ours := range map[string][]byte{"same": data, "shorter": data[:len(data)-1], "other end": append(bytes.Clone(data[:len(data)-1]), 0)} {
		if same, err := Matches(t.Context(), store, "drone-1", p, section(ours)); same != (what == "same") || err != nil {
			t.Errorf("%s: %v, %v", what, same, err)
		}
	}
}
