package server_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/history"
	"github.com/steadycast/steadycast/internal/server/webhook"
)

// mishaps are what a relay's disk may suffer while it is stopped. backup has it as it was before the first fault.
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

// restart stops a machine, lets a mishap befall its disk, and starts it again.
func (m *machine) restart(how syscall.Signal, mishap func(disk, backup string, luck *rand.Rand) error, luck *rand.Rand) {
	m.stop(how)
	if err := mishap(m.Disk, m.Disk+".backup", luck); err != nil {
		m.firm.Fatal(err)
	}
	m.start()
}

// backUp copies a machine's disk while it runs.
func (m *machine) backUp() {
	eventually(m.firm.T, "a backup is made", func() bool { // it fails if a file is renamed meanwhile
		return cmp.Or(os.RemoveAll(m.Disk+".backup"), os.CopyFS(m.Disk+".backup", os.DirFS(m.Disk))) == nil
	})
}

// troubles are what one relay suffers while another restarts.
var troubles = []struct {
	name string
	set  func(m *machine, on bool)
}{
	{"cut off", func(m *machine, on bool) { m.cut.Store(on) }},
	{"paused", func(m *machine, on bool) {
		m.signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[on])
	}},
}

// keepAsking questions every machine until stop is called.
func (tr *truth) keepAsking(machines []*machine, since time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(tr.Context())
	var asking sync.WaitGroup
	for _, m := range machines {
		asking.Go(func() {
			for tick := time.Tick(400 * time.Millisecond); ctx.Err() == nil; <-tick {
				tr.question(m, since)
			}
		})
	}
	stop = func() { cancel(); asking.Wait() }
	tr.Cleanup(stop)
	return stop
}

// STEADYCAST_SALT gives another schedule.
func TestAnswersAndEventsStayTrueThroughRestartsWithAnyDisk(t *testing.T) {
	if servedAsMachine(t) {
		return
	}
	f := alone(t)
	seed, _ := strconv.ParseUint(os.Getenv("STEADYCAST_SALT"), 10, 64)
	h, luck, tr := f.receiver(), rand.New(rand.NewPCG(seed, 48)), &truth{firm: f, cameras: []string{"drone", "mast", "crane"}}
	machines, began := f.machines(3, h), time.Now()
	stopAsking := tr.keepAsking(machines, began)
	for i, camera := range tr.cameras {
		tr.toggle(camera, machines[i])
	}
	for _, camera := range tr.cameras {
		h.await(t, camera, webhook.Up)
	}
	calm := time.Now()
	for _, m := range machines {
		m.backUp()
		eventually(t, "each has a copy of all that time", func() bool {
			var held struct{ Holdings history.Holdings }
			m.ask("GET", "/peer/history/held", f.secret.Credential("report", time.Now()), "", &held)
			return !slices.ContainsFunc(machines, func(of *machine) bool {
				times := held.Holdings[session.Address(of.url)]
				return len(times) == 0 || times[len(times)-1].To < calm.UnixMilli()
			})
		})
	}

	first := luck.IntN(len(troubles))
	for round, at := range luck.Perm(len(mishaps)) {
		order, trouble, lasts := luck.Perm(len(machines)), troubles[(first+round)%len(troubles)], time.Duration(4+luck.IntN(11))*time.Second
		restarted, troubled, how := machines[order[0]], machines[order[1]], []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[luck.IntN(2)]
		tr.toggle(tr.cameras[1+luck.IntN(2)], machines[order[2]]) // the first stays on
		h.locked(func() bool { h.failing = luck.IntN(2) == 0; return true })
		t.Logf("%s: %s is %s for %v, and %s is %v and comes back with %s disk", clock(time.Now()), troubled.url, trouble.name, lasts, restarted.url, how, mishaps[at].name)
		trouble.set(troubled, true)
		over := make(chan struct{})
		time.AfterFunc(lasts, func() { trouble.set(troubled, false); close(over) })
		time.Sleep(time.Duration(luck.Int64N(int64(lasts / 2))))
		restarted.restart(how, mishaps[at].do, luck)
		<-over
		restarted.awaitReady()
		eventually(t, "the picture is back", func() bool {
			return tr.watched(tr.cameras[0], time.Now().Add(-2*time.Second), time.Now().Add(-steady), steady)
		})
	}
	t.Logf("%s: all are killed, and come back with their own disks", clock(time.Now()))
	for _, m := range machines {
		m.stop(syscall.SIGKILL)
	}
	for _, m := range machines {
		m.start()
	}
	if tr.flying("mast") != nil {
		tr.toggle("mast", nil)
	}

	h.locked(func() bool { h.failing = false; return true })
	for _, m := range machines {
		bearer := f.token(token.Everything)
		eventually(t, m.url+" is sure again", func() bool {
			var list struct{ Complete bool }
			m.ask("GET", "/api/cameras", bearer, "", &list)
			return list.Complete && m.ask("POST", "/whep/mast?insist=1", bearer, offer("player"), nil) == http.StatusNotFound
		})
		eventually(t, m.url+" has the viewings of before the first fault", func() bool {
			var answer history.Answer
			m.ask("GET", fmt.Sprintf("/api/viewings?name=tester&from=%d&to=%d", calm.Add(-time.Second).UnixMilli(), calm.UnixMilli()), bearer, "", &answer)
			return answer.Complete && answer.Total == len(tr.cameras)
		})
	}
	eventually(t, "the receiver has each camera's true state", func() bool {
		return h.locked(func() bool {
			return !slices.ContainsFunc(tr.cameras, func(camera string) bool {
				return h.latest(camera) != map[bool]webhook.Type{true: webhook.Up, false: webhook.Down}[tr.flying(camera) != nil]
			})
		})
	})
	stopAsking()
	h.locked(func() bool {
		for _, e := range h.events {
			tr.noteEvent(e)
		}
		return true
	})
	tr.judge()
}
