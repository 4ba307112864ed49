//go:build unix

package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/server/statedir"
)

func TestAGatewayStartsWithoutItsDiskAndSavesRevokedKeysOnceItCan(t *testing.T) {
	until := testkit.Poll{Every: 20 * time.Millisecond, Patience: time.Minute}.Until
	for fault, cause := range map[string]func(file string) (mend func()){
		"it comes late": func(file string) func() {
			os.Remove(filepath.Dir(file))
			os.WriteFile(filepath.Dir(file), nil, 0o600)
			return func() { os.Remove(filepath.Dir(file)) }
		},
		"it stalls": func(file string) func() {
			syscall.Mkfifo(file, 0o600)
			return func() {
				defer testkit.Must(os.OpenFile(file, os.O_WRONLY, 0)).Close()
				os.Remove(file)
			}
		},
		"its list is damaged": func(file string) func() {
			os.WriteFile(file, []byte("{"), 0o600)
			return func() {}
		},
	} {
		t.Run(fault, func(t *testing.T) {
			c := serveGatewayCommand{Keep: recordFlags{Record: t.TempDir()}}
			file := filepath.Join(c.Keep.Record, ".state", statedir.File)
			os.Mkdir(filepath.Dir(file), 0o700)
			mend := cause(file)
			k := c.openRevokedKeys(t.Context(), slog.New(slog.DiscardHandler))
			t.Cleanup(func() {
				until(t, "it lets go", func() bool {
					dir, err := statedir.Lock(filepath.Dir(file))
					if err == nil {
						dir.Close()
					}
					return err == nil
				})
			})
			k.heard.Store(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "drone"}))
			mend()
			until(t, "it is saved", func() bool { return k.saved.Load().RevokesStreamKey("drone") })
			if text, err := os.ReadFile(file); !strings.Contains(string(text), "drone") {
				t.Errorf("the file has %q: %v", text, err)
			}
		})
	}
}

func TestAGatewayLetsGoOfADiskThatHasLeft(t *testing.T) {
	until := testkit.Poll{Every: 20 * time.Millisecond, Patience: time.Minute}.Until
	state, gone := filepath.Join(t.TempDir(), ".state"), filepath.Join(t.TempDir(), "gone")
	k := &revokedKeys{log: slog.New(slog.DiscardHandler)}
	k.saved.Store(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "drone"}))
	var running sync.WaitGroup
	running.Go(func() { k.keepSaved(t.Context(), state, func() {}) })
	t.Cleanup(running.Wait)
	saved := func() bool { _, err := os.Stat(filepath.Join(state, statedir.File)); return err == nil }
	until(t, "it is saved", saved)
	os.Rename(state, gone)
	until(t, "it lets go, and saves them on what is there now", func() bool {
		dir, err := statedir.Lock(gone)
		if err == nil {
			dir.Close()
		}
		return err == nil && saved()
	})
}
