package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAChangedFileCountsOnceItHasSettled(t *testing.T) {
	const gone = "gone"
	for _, tc := range []struct {
		rule        string
		everySecond []string
		want        string
	}{
		{"a change does not count at first sight", []string{"new"}, "old"},
		{"but at the second", []string{"new", "new"}, "new"},
		{"a file may be empty while it is rewritten", []string{"", "", ""}, "old"},
		{"each time", []string{"", "", "old", "", ""}, "old"},
		{"one that stays so is meant to be", []string{"", "", "", ""}, ""},
		{"one that cannot be read is never taken for empty", []string{gone, gone, gone, gone, gone, ""}, "old"},
	} {
		path, now := filepath.Join(t.TempDir(), "file"), time.Now()
		os.WriteFile(path, []byte("old"), 0o600)
		w := testkit.Must(watch(func(files [][]byte) (string, error) { return string(files[0]), nil }, path))
		for _, content := range tc.everySecond {
			if os.WriteFile(path, []byte(content), 0o600); content == gone {
				os.Remove(path)
			}
			now = now.Add(time.Second)
			w.reload(now, slog.New(slog.DiscardHandler))
		}
		if got := w.current(); got != tc.want {
			t.Errorf("%s: the value is %q, want %q", tc.rule, got, tc.want)
		}
	}
}

func TestAKeySetThatParsesWithdrawsWhateverItLacks(t *testing.T) {
	for _, left := range []string{`{"kty": "RSA", "use": "enc"}`, `{"kty": "RSA"}`} {
		path := filepath.Join(t.TempDir(), "keys")
		os.WriteFile(path, token.NewSigner().PublicPEM(), 0o600)
		w := testkit.Must(watchKeys(path))
		os.WriteFile(path, []byte(`{"keys": [`+left+`]}`), 0o600)
		w.reload(time.Now(), slog.New(slog.DiscardHandler))
		w.reload(time.Now().Add(time.Second), slog.New(slog.DiscardHandler))
		if len(w.current()) > 0 || !w.broken() {
			t.Errorf("with only %s, %d keys are trusted; broken: %v", left, len(w.current()), w.broken())
		}
	}
}
