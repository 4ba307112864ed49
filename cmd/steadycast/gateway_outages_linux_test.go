package main

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// withoutDisk lets the running processes write no byte to any file, while something else happens.
func (f *faults) withoutDisk(meanwhile func()) {
	var usual unix.Rlimit
	testkit.Must(0, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	for _, p := range f.running() {
		unix.Prlimit(p.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}, nil) // it may just have ended
		defer func() {
			if !p.hasEnded() {
				unix.Prlimit(p.Process.Pid, unix.RLIMIT_FSIZE, &usual, nil)
			}
		}()
	}
	meanwhile()
}

func (f *faults) withoutStore(meanwhile func()) {
	f.s3.Kill()
	defer f.s3.Restart()
	meanwhile()
}

// clipped counts each picture in the clips of all that a directory lists.
func (f *flight) clipped(in archive.Dir) map[int]int {
	var l archive.Listing
	testkit.Must(0, json.Unmarshal([]byte(f.site.run(0, "steadycast recording list %s --json --in %s", f.name, in)), &l))
	counts, taken := map[int]int{}, map[string]bool{}
	for _, span := range l.Spans {
		if taken[span.Take] {
			continue
		}
		taken[span.Take] = true
		for line := range strings.Lines(f.site.run(0, "steadycast recording clip %s --in %s --take %s --from %s --to %s", f.name, in, span.Take, l.From, l.To)) {
			_, name, _ := strings.Cut(strings.TrimSpace(line), "  ")
			for _, label := range flightLabel.FindAllSubmatch(testkit.Must(os.ReadFile(filepath.Join(f.dir, name))), -1) {
				counts[testkit.Must(strconv.Atoi(string(label[2])))]++
			}
			os.Remove(filepath.Join(f.dir, name))
		}
	}
	return counts
}

func TestEachFrameIsInAClipOnceThoughTheDiskAndTheStoreFailAmidReloadsPausesAndRedials(t *testing.T) {
	if ranCommand() {
		return
	}
	f := &faults{airfield: newAirfield(t), random: rand.New(rand.NewPCG(*faultSeed, 68))}
	f.start("")
	rtmp, srt := f.fly("rtmp"), f.fly("srt")
	goOn := func() { rtmp.awaitPictures(); srt.awaitPictures() }
	outages := []func(func()){f.withoutDisk, f.withoutStore, func(meanwhile func()) { f.withoutDisk(func() { f.withoutStore(meanwhile) }) }}
	events := []func(){f.redial, func() { f.upgrade(); f.redial() }, func() { f.pause(f.newest(), f.redial) }}
	for range *faultRounds {
		for n, event := range f.random.Perm(len(events)) {
			goOn()
			t.Logf("outage %d, with event %d", n, event)
			outages[n](func() { goOn(); events[event](); goOn() })
		}
	}
	f.until("a process has written what waited for the disk", func() bool {
		return slices.ContainsFunc(f.serving, func(p *gatewayProcess) bool { return p.said("the recording is being written again")() })
	})
	rtmp.land()
	srt.land()
	last := f.newest()
	f.until("the older processes have drained", func() bool { return len(f.running()) == 1 })
	f.awaitUploads()
	last.Process.Signal(syscall.SIGTERM)
	f.until("the last has ended", last.hasEnded)
	for _, p := range f.serving {
		if p.ProcessState.ExitCode() != 0 {
			t.Errorf("process %d ended with %v", p.Process.Pid, p.ProcessState)
		}
	}
	f.judgeRecordings()
	for _, pilot := range f.flights {
		counts := pilot.clipped(f.store)
		for number := range pilot.filmed {
			if counts[number] != 1 {
				t.Errorf("picture %d of %s is in the store's clips %d times", number, pilot.name, counts[number])
			}
		}
	}
}
