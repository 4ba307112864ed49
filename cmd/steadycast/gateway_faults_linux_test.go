package main

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

var (
	faultSeed   = flag.Uint64("gateway-seed", 1, "the seed of a gateway's faults")
	faultRounds = flag.Int("gateway-rounds", 1, "how often each of those faults comes")
)

// faults are done to one gateway's processes.
type faults struct {
	*airfield
	random *rand.Rand
	// serving are the processes that have had the ports, the oldest first. Some may have ended.
	serving []*gatewayProcess
}

func (f *faults) running() []*gatewayProcess {
	return slices.DeleteFunc(slices.Clone(f.serving), (*gatewayProcess).hasEnded)
}

func (f *faults) newest() *gatewayProcess { return f.running()[len(f.running())-1] }

func (f *faults) any() *gatewayProcess {
	running := f.running()
	return running[f.random.IntN(len(running))]
}

func (f *faults) start(flags string) {
	p := f.launch(f.site, "steadycast gateway "+f.flags+" "+flags)
	f.until("a new process listens", p.said("waiting for pilots"))
	f.serving = append(f.serving, p)
}

func (f *faults) upgrade() { f.start("--take-over") }

func (f *faults) redial() { f.flights[f.random.IntN(len(f.flights))].callAgain() }

// kill loses what the process has not written yet, which is under a second. So its calls are owed all that they had sent a moment before.
func (f *faults) kill(p *gatewayProcess) {
	var cut []*flight
	for _, pilot := range f.flights {
		f.until("the logs have the calls of "+pilot.name, func() bool {
			pilot.mu.Lock()
			defer pilot.mu.Unlock()
			return slices.ContainsFunc(f.serving, func(p *gatewayProcess) bool { return p.has(pilot.calls[len(pilot.calls)-1]) })
		})
		var needed []int
		pilot.mu.Lock()
		for i, call := range pilot.calls {
			if p.has(call) && call.owed < 0 {
				call.owed, needed = len(call.sent), append(needed, call.sent...)
				if i == len(pilot.calls)-1 {
					cut = append(cut, pilot)
				}
			}
		}
		pilot.mu.Unlock()
		f.until("the disk has what "+pilot.name+" has sent", func() bool {
			recorded := pilot.recorded(f.disk, false)
			return !slices.ContainsFunc(needed, func(n int) bool { return !recorded[n] })
		})
	}
	p.Process.Kill()
	<-p.ended
	if !f.isServed() {
		f.start("--take-over") // as a service manager would
	}
	for _, pilot := range cut { // SRT would take 5 s to notice
		pilot.callAgain()
	}
}

// isServed reports whether a process takes new pilots. One that was about to exit, or has had SIGTERM, does not.
func (f *faults) isServed() bool {
	status, _ := f.ask("GET", "http://"+f.admin+"/readyz", "", "")
	return status == 200
}

// pause stops a process while something else happens, or else for a moment. SRT hangs up after 5 s.
func (f *faults) pause(p *gatewayProcess, meanwhile func()) {
	p.Process.Signal(syscall.SIGSTOP)
	var waking sync.WaitGroup
	length := time.Duration(300+f.random.IntN(2200)) * time.Millisecond
	waking.Go(func() {
		time.Sleep(length)
		p.Process.Signal(syscall.SIGCONT)
	})
	meanwhile()
	waking.Wait()
}

func TestUpgradesKillsAndPausesOfAGatewayShowNoWrongPictureOrAgeAndLoseNoRecordedFrame(t *testing.T) {
	if ranCommand() {
		return
	}
	f := &faults{airfield: newAirfield(t), random: rand.New(rand.NewPCG(*faultSeed, 57))}
	f.start("")
	for _, protocol := range []string{"rtmp", "rtmps", "srt", "sealed"} {
		f.fly(protocol)
	}
	type fault struct {
		name string
		do   func()
	}
	all := slices.Repeat([]fault{
		{"an upgrade, and a pilot calls again", func() { f.upgrade(); f.redial() }},
		{"SIGTERM, and then a new process", func() {
			old := f.newest()
			old.Process.Signal(syscall.SIGTERM)
			f.until("it drains", old.said(`msg="draining;`))
			f.start("")
		}},
		{"an upgrade whose process is killed", func() { f.upgrade(); f.redial(); f.kill(f.newest()) }},
		{"an upgrade, and the oldest process is killed", func() { f.upgrade(); f.redial(); f.kill(f.running()[0]) }},
		{"an upgrade, and a pilot calls again while the oldest process is paused", func() { f.upgrade(); f.pause(f.running()[0], f.redial) }},
		{"an upgrade while any process is paused", func() { f.pause(f.any(), f.upgrade) }},
		{"a pilot calls again while the newest process is paused", func() { f.pause(f.newest(), f.redial) }},
		{"any process is killed", func() { f.kill(f.any()) }},
	}, *faultRounds)
	f.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, fault := range append(all, fault{"the end", func() {}}) {
		var watching sync.WaitGroup
		for _, pilot := range f.flights {
			watching.Go(pilot.awaitPictures)
		}
		if watching.Wait(); t.Failed() {
			return
		}
		f.until("there is room for another process", func() bool { return len(f.running()) < 7 })
		t.Logf("%s: %s, with %d processes", time.Now().Format(time.StampMilli), fault.name, len(f.running()))
		fault.do()
	}
	var landing sync.WaitGroup
	for _, pilot := range f.flights {
		landing.Go(pilot.land)
	}
	landing.Wait()
	last := f.newest()
	f.until("the older processes have drained", func() bool { return len(f.running()) == 1 })
	f.awaitUploads()
	last.Process.Signal(syscall.SIGTERM)
	f.until("the last has ended", last.hasEnded)
	for _, p := range f.serving {
		if p.ProcessState.ExitCode() > 0 {
			t.Errorf("process %d ended with %v", p.Process.Pid, p.ProcessState)
		}
	}
	f.judgeRecordings()
	for _, pilot := range f.flights {
		_, owed := pilot.lacking(f.disk, false)
		t.Logf("%s made %d calls, was shown %d pictures, and has all %d that it is owed", pilot.name, len(pilot.calls), len(pilot.judgeShown()), owed)
	}
	t.Logf("%d calls failed", f.refusals.Load())
}
