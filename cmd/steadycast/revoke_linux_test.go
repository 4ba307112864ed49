package main

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAConfirmedRevocationOutlivesKillsPausesAndOldOrEmptyDisks(t *testing.T) {
	if ranCommand() {
		return
	}
	t.Parallel()
	urls := []string{"http://" + unusedAddress(), "http://" + unusedAddress(), "http://" + unusedAddress()}
	s := site{t, t.TempDir(), []string{"STEADYCAST_RELAY=" + urls[0], "STEADYCAST_SECRET=ABCDEFGHIJKLMNOPQRSTUVWXYZ", "GORACE=atexit_sleep_ms=0"}}
	s.run(0, "steadycast token keygen")
	sign := func(name string) string {
		return strings.TrimSpace(s.run(0, "steadycast token --watch * --name %s", name))
	}
	ada, bob, eve := sign("ada"), sign("bob"), sign("eve")

	var relays [3]*exec.Cmd
	start := func(which ...int) {
		for _, i := range which {
			relays[i] = s.start("steadycast relay --listen %s --udp 127.0.0.1:0 --keys steadycast.pub --state-dir state-%d --peers %s --log-level warn",
				strings.TrimPrefix(urls[i], "http://"), i, strings.Join(urls, ","))
		}
	}
	kill := func(which ...int) {
		for _, i := range which {
			relays[i].Process.Kill()
			relays[i].Wait()
		}
	}
	status := func(i int, bearer string) int {
		response, err := (&http.Client{Timeout: 5 * time.Second}).Get(urls[i] + "/api/relays?token=" + bearer)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	until := testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until
	await := func(bearer string, want int, which ...int) {
		t.Helper()
		for _, i := range which {
			until(t, fmt.Sprintf("relay %d answers %d", i, want), func() bool { return status(i, bearer) == want })
		}
	}

	start(0, 1, 2)
	await(eve, http.StatusOK, 0, 1, 2)
	until(t, "there is a state to back up", func() bool { return s.command(`grep -qs "founded":true state-2/revocations.json`).Run() == nil })
	s.run(0, "cp state-2/revocations.json backup")
	until(t, "every relay confirms", func() bool { return s.command("steadycast token revoke --name eve").Run() == nil })
	kill(0, 1, 2)

	var probing sync.WaitGroup
	over := make(chan struct{})
	stopProbing := sync.OnceFunc(func() { close(over); probing.Wait() })
	defer stopProbing()
	for i := range relays {
		probing.Go(func() {
			for status(i, eve) != http.StatusOK {
				select {
				case <-over:
					return
				case <-time.After(20 * time.Millisecond):
				}
			}
			t.Errorf("relay %d let a revoked token in", i)
		})
	}
	s.run(0, "cp backup state-2/revocations.json")
	s.run(0, "rm -r state-1")
	start(2, 1, 0)
	await(ada, http.StatusOK, 0, 1, 2)
	await(sign("eve"), http.StatusOK, 0, 1, 2)

	relays[2].Process.Signal(syscall.SIGSTOP)
	if said := s.run(3, "steadycast token revoke %s", bob); !strings.Contains(said, urls[2]+" was not reached") {
		t.Errorf("with a relay paused, it said: %s", said)
	}
	relays[2].Process.Signal(syscall.SIGCONT)
	await(bob, http.StatusUnauthorized, 0, 1, 2)
	until(t, "the relay that woke has saved it", func() bool { return s.command(`grep -qs "kind":"token" state-2/revocations.json`).Run() == nil })

	kill(0, 1, 2)
	s.run(0, "rm -r state-0 state-1")
	start(0, 1)
	until(t, "two empty relays say why they wait", func() bool { return strings.Count(s.run(0, "cat log"), "/start-empty") >= 2 })
	await(ada, http.StatusServiceUnavailable, 0, 1)
	stopProbing()
	s.write("state-0/start-empty", nil)
	await(ada, http.StatusOK, 0, 1)
	start(2)
	await(eve, http.StatusUnauthorized, 0, 1, 2)
	until(t, "the check confirms", func() bool { return s.command("steadycast token revoke --check %s", bob).Run() == nil })
	until(t, "an ID of either kind is revoked", func() bool { return s.command("steadycast token revoke --id order-100004711").Run() == nil })
	if said := s.run(0, "steadycast token revoked"); !strings.Contains(said, `"eve"`) || strings.Count(said, "order-100004711") != 2 {
		t.Errorf("the list: %s", said)
	}
}
