package main

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// allowedCalls is the variable that gives a command its unit's system calls.
const allowedCalls = "STEADYCAST_TEST_SYSCALLS"

// expandCalls replaces systemd's names for sets of system calls by what they hold.
func expandCalls(names ...string) (calls []string) {
	for _, name := range names {
		if !strings.HasPrefix(name, "@") {
			calls = append(calls, name)
			continue
		}
		set := testkit.Must(exec.Command("systemd-analyze", "syscall-filter", name).Output())
		calls = append(calls, expandCalls(strings.Fields(regexp.MustCompile(`#.*`).ReplaceAllString(string(set), ""))[1:]...)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(calls)))
}

// under returns a site whose commands are killed by any system call that a unit does not allow.
func (s site) under(unit string) site {
	filter := regexp.MustCompile(`(?m)^SystemCallFilter=(.*)`).FindSubmatch(testkit.Must(os.ReadFile("../../deploy/" + unit)))[1]
	s.env = append(slices.Clip(s.env), allowedCalls+"="+strings.Join(expandCalls(strings.Fields("@default "+string(filter))...), " "))
	return s
}

func allowOnly(calls []string) error {
	known := testkit.Must(arch.GetInfo("")).SyscallNames
	calls = slices.DeleteFunc(calls, func(name string) bool { _, ok := known[name]; return !ok })
	policy := seccomp.Policy{DefaultAction: seccomp.ActionKillProcess}
	for group := range slices.Chunk(calls, 100) { // a jump in BPF is short
		policy.Syscalls = append(policy.Syscalls, seccomp.SyscallGroup{Action: seccomp.ActionAllow, Names: group})
	}
	return seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: policy})
}

func TestTheProgramsRunUnderTheirUnitsSystemCallFilters(t *testing.T) {
	if calls := strings.Fields(os.Getenv(allowedCalls)); len(calls) > 0 {
		if err := allowOnly(calls); err != nil {
			t.Fatal(err)
		}
	}
	if ranCommand() {
		return
	}
	relay, door := unusedAddress(), unusedAddress()
	s := site{t, t.TempDir(), []string{"STEADYCAST_RELAY=http://" + relay, "STEADYCAST_GATEWAY_SECRET=ABCDEFGHIJKLMNOPQRSTUVWXYZ", "GORACE=atexit_sleep_ms=0"}}
	s.run(0, "ffmpeg -v error -f lavfi -i testsrc2=s=320x180:d=2 -c:v libx264 -g 15 -tune zerolatency flight.mp4")
	programs := []*exec.Cmd{
		s.under("steadycast-camera@.service").start("steadycast camera test --codec h264 --name drone-1 --layers 180p:300kbps --record camera"),
		s.under("steadycast-gateway.service").start("steadycast gateway --rtmp %s --srt 127.0.0.1:0 --layers 180p:300kbps --record gateway --drain-for 1s", door),
		s.under("steadycast.service").start("steadycast relay --open --listen %s --udp 127.0.0.1:0 --state-dir state", relay),
	}
	until := testkit.Poll{Every: 200 * time.Millisecond, Patience: time.Minute}.Until
	until(t, "the gateway listens", func() bool { return strings.Contains(s.run(0, "cat log"), "waiting for pilots") })
	s.start("ffmpeg -v quiet -re -stream_loop -1 -i flight.mp4 -c copy -f flv rtmp://%s/live/%s", door, s.run(0, "steadycast gateway key drone-2"))
	for _, what := range []string{"drone-1", "drone-2 --carrier websocket"} {
		until(t, "there is a picture of "+what, func() bool { return s.command("steadycast watch %s --for 3s", what).Run() == nil })
	}
	for _, program := range programs {
		program.Process.Signal(syscall.SIGTERM)
		if err := program.Wait(); err != nil {
			t.Errorf("%v: %v", program.Args[2:], err)
		}
	}
}
