//go:build unix

package server_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
)

// A named pipe that nobody has open hangs whoever opens it, as a dead mount does.
func TestACacheThatIsOfNoUseHarmsNothing(t *testing.T) {
	hang := func(t *testing.T, file string) {
		if err := syscall.Mkfifo(file, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for fault, spoil := range map[string]func(t *testing.T, file string){
		"a read hangs":  hang,
		"a write hangs": func(t *testing.T, file string) { hang(t, file+".new") },
		"it is full":    func(_ *testing.T, file string) { os.Symlink("/dev/full", file+".new") },
		"it cannot be made": func(_ *testing.T, file string) {
			os.Remove(filepath.Dir(file))
			os.WriteFile(filepath.Dir(file), nil, 0o400)
		},
	} {
		t.Run(fault, func(t *testing.T) {
			f, cache := newFirm(t), testkit.Must(os.MkdirTemp("", "cache"))
			defer os.RemoveAll(cache) // a writer that is let go may still be at work in it
			first := f.start(server.Config{})
			first.Close()
			file := filepath.Join(cache, fmt.Sprintf("encoders-%.8x.json", sha256.Sum256([]byte(first.Addrs().URL))))
			spoil(t, file)
			letGo := func() {
				for _, name := range []string{file, file + ".new"} {
					if pipe, err := os.OpenFile(name, os.O_RDWR, 0); err == nil {
						os.Remove(name)
						pipe.Close()
					}
				}
			}
			defer letGo()
			patience := time.AfterFunc(30*time.Second, letGo)

			r := f.start(server.Config{Listen: first.Addrs().HTTP, CacheDir: cache})
			eventually(t, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
			bareEncoder{offer: "ffmpeg", path: "/whip/drone", payloadType: 106, layers: []int{0}}.publish(f, r)
			f.awaitListed(r, "drone")
			bareEncoder{offer: "dock", path: "/whip/drone", payloadType: 125, layers: []int{1}}.publish(f, r)
			time.Sleep(2 * time.Second) // for a write
			f.watch(r, "drone", client.WatchConfig{}).awaitVideo()
			if r.Close(); !patience.Stop() {
				t.Error("the relay waited for its cache")
			}
		})
	}
}

func TestACacheThatIsSlowToReadStillGivesTheOrderOfTwoEncoders(t *testing.T) {
	restartUnderTwoStockEncoders(t, func(file string) func() {
		text := testkit.Must(os.ReadFile(file))
		if os.Remove(file) != nil || syscall.Mkfifo(file, 0o600) != nil {
			t.Fatal("no pipe could take the file's place")
		}
		return func() { os.WriteFile(file, text, 0o600) }
	})
}
