package server_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/history"
	"github.com/steadycast/steadycast/internal/server/webhook"
	"github.com/steadycast/steadycast/lab/footage"
)

// mishaps are what a relay's disk may suffer while it is stopped. backup has it as it was at its first stop.
var mishaps = []struct {
	name string
	do   func(disk, backup string, luck *rand.Rand) error
}{
	{"its own", func(string, string, *rand.Rand) error { return nil }},
	{"an empty", func(disk, _ string, _ *rand.Rand) error { return os.RemoveAll(disk) }},
	{"an old", func(disk, backup string, _ *rand.Rand) error {
		return cmp.Or(os.RemoveAll(disk), os.CopyFS(disk, os.DirFS(backup)))
	}},
	{"a damaged", func(disk, _ string, luck *rand.Rand) (err error) {
		where, bit := luck.Float64(), luck.IntN(8)
		for _, file := range testkit.Must(filepath.Glob(filepath.Join(disk, "*/*/*/*/*.json*"))) {
			text := testkit.Must(os.ReadFile(file))
			text[int(where*float64(len(text)))] ^= 1 << bit
			err = cmp.Or(err, os.WriteFile(file, text, 0o600))
		}
		return err
	}},
}

// STEADYCAST_SALT gives another schedule.
func TestEventsAndHistoryStayTrueThroughRestartsWithAnyDisk(t *testing.T) {
	f, began := newFirm(t), time.Now()
	seed, _ := strconv.ParseUint(os.Getenv("STEADYCAST_SALT"), 10, 64)
	h, luck, disks := f.receiver(), rand.New(rand.NewPCG(seed, 48)), t.TempDir()
	var relays [3]relay
	var configs [len(relays)]server.Config
	var views [len(relays)]blinkers
	diskOf := func(i int) string { return filepath.Join(disks, fmt.Sprint(i)) }
	othersThan := func(i int) []relay { return slices.Delete(slices.Clone(relays[:]), i, i+1) }
	for i := range relays {
		configs[i] = h.Config
		c := &configs[i]
		c.Listen, c.BusListen, c.StateHome, c.Lab.HTTP = settledAddress(t), settledAddress(t), stateHome(diskOf(i)), &views[i]
		relays[i] = f.start(beside(*c, relays[:i]...))
	}
	f.awaitCluster()
	cameras := map[string]*client.Publisher{}
	toggle := func(name string) {
		if cameras[name] == nil {
			cameras[name] = f.publish(relays[0], name, footage.Pipeline())
			return
		}
		cameras[name].Close()
		cameras[name] = nil
	}
	toggle("drone")
	toggle("mast")
	v := f.watch(relays[0], "drone", client.WatchConfig{})
	h.await(t, "drone", webhook.Up)
	h.await(t, "mast", webhook.Up)
	v.awaitVideo()
	ended := time.Now()
	v.Close()
	for _, r := range relays {
		eventually(t, "each has a copy of all that time", func() bool {
			held := get[struct{ Holdings history.Holdings }](r.url+"/peer/history/held", f.secret.Credential("report", time.Now())).Holdings
			return !slices.ContainsFunc(relays[:], func(of relay) bool {
				times := held[of.Addrs().URL]
				return len(times) == 0 || times[len(times)-1].To < ended.UnixMilli()
			})
		})
	}

	for round := range 2 * len(mishaps) {
		i, mishap, how := luck.IntN(len(relays)), mishaps[round%len(mishaps)], []string{"closed", "drained"}[luck.IntN(2)]
		t.Logf("relay %d is %s, and comes back with %s disk", i, how, mishap.name)
		if luck.IntN(2) == 0 {
			toggle([]string{"drone", "mast"}[luck.IntN(2)])
		}
		h.locked(func() bool { h.failing = luck.IntN(2) == 0; return true })
		blind := &views[(i+1)%len(relays)]
		blind.hide(relays[luck.IntN(len(relays))])
		waysToStop[how](relays[i])
		backup := diskOf(i) + ".backup"
		if _, err := os.Stat(backup); err != nil && os.CopyFS(backup, os.DirFS(diskOf(i))) != nil || mishap.do(diskOf(i), backup, luck) != nil {
			t.Fatal("the disk could not be prepared")
		}
		relays[i] = f.whenReady(f.start(beside(configs[i], othersThan(i)...)))
		for _, r := range relays {
			answer := get[history.Answer](fmt.Sprintf("%s/api/viewings?from=%d&to=%d", r.url, ended.Add(-2*time.Second).UnixMilli(), ended.UnixMilli()), f.token(token.Everything))
			if answer.Complete && len(answer.Viewings) == 0 {
				t.Fatalf("%s says that nobody watched", r.url)
			}
		}
		blind.hide()
	}

	h.locked(func() bool { h.failing = false; return true })
	eventually(t, "the viewing is on record", func() bool { return len(f.past(relays[0], began).Viewings) > 0 })
	eventually(t, "the receiver has each camera's true state", func() bool {
		return h.locked(func() bool {
			for name, camera := range cameras {
				if state := h.latest(name); camera == nil && state != webhook.Down || camera != nil && state != webhook.Up {
					return false
				}
			}
			return true
		})
	})
}
