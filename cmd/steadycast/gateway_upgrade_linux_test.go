package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/gateways"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// unit plays systemd's part for the gateway's unit: it runs its commands under its filter, and follows its main process.
type unit struct {
	*airfield
	filtered site
	main     atomic.Int64
}

func (a *airfield) installUnit() *unit {
	u := &unit{airfield: a, filtered: a.under("steadycast-gateway.service")}
	socket := testkit.Must(net.ListenPacket("unixgram", filepath.Join(a.dir, "notify")))
	u.filtered.env = append(u.filtered.env, "NOTIFY_SOCKET="+socket.LocalAddr().String())
	a.write("token", []byte("any"))
	var known []*os.Process // which cannot be mistaken for later ones with their numbers
	var listening sync.WaitGroup
	listening.Go(func() {
		for said := make([]byte, 100); ; {
			n, _, err := socket.ReadFrom(said)
			if err != nil {
				return
			}
			var pid int
			testkit.Must(fmt.Sscanf(string(said[:n]), "MAINPID=%d\n", &pid))
			if parent := parentOf(int64(pid)); parent != os.Getpid() && parentOf(int64(parent)) == os.Getpid() {
				a.Errorf("the main process is still a child of ExecReload, so systemd would not wait for it at a stop")
			}
			known = append(known, testkit.Must(os.FindProcess(pid)))
			u.main.Store(int64(pid))
		}
	})
	a.Cleanup(func() {
		socket.Close()
		listening.Wait()
		for _, p := range known {
			p.Kill()
		}
	})
	return u
}

func (u *unit) exec(key, moreFlags string, moreEnv ...string) *gatewayProcess {
	line := regexp.MustCompile(`(?m)^` + key + `=-?/usr/local/bin/(.*)`).FindSubmatch(testkit.Must(os.ReadFile("../../deploy/steadycast-gateway.service")))[1]
	s := u.filtered
	s.env = slices.Concat(s.env, moreEnv)
	return u.launch(s, strings.NewReplacer("/etc/steadycast/gateway.token", "token", "$FLAGS", u.flags+" "+moreFlags).Replace(string(line)))
}

// reload returns the exit status of ExecReload, and its log, which the new process goes on writing.
func (u *unit) reload(moreFlags string, moreEnv ...string) (int, *gatewayProcess) {
	p := u.exec("ExecReload", moreFlags, moreEnv...)
	u.until("the reload has ended", p.hasEnded)
	return p.ProcessState.ExitCode(), p
}

// parentOf returns 0 for a process that has gone.
func parentOf(pid int64) (parent int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "PPid:")
	fmt.Sscan(rest, &parent)
	return parent
}

func isRunning(pid int64) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ")
}

// keepCalling uses every port again and again until it is told to stop, and fails the test for any refusal.
func (a *airfield) keepCalling(posted *flight) (stop func()) {
	calling, cancel := context.WithCancel(a.Context())
	var callers sync.WaitGroup
	repeat := func(what string, try func() error) {
		callers.Go(func() {
			n := 0
			for ; calling.Err() == nil; n++ {
				if err := try(); err != nil && calling.Err() == nil {
					a.Errorf("%s failed at %s: %v", what, time.Now().Format(time.StampMilli), err)
				}
				time.Sleep(50 * time.Millisecond)
			}
			a.Logf("%s was tried %d times", what, n)
		})
	}
	for _, protocol := range []string{"rtmp", "srt"} {
		key := a.keyFor("caller-" + protocol)
		call := func() error {
			link, err := a.dial(protocol, key, nil)
			if err == nil {
				link.hangUp()
			}
			return err
		}
		a.until("there is a place for a caller", func() bool { return call() == nil })
		repeat(protocol, call)
	}
	expect := func(want int, method, url, body string) func() error {
		return func() error {
			status, text := a.ask(method, url, posted.key, body)
			if status != want && !strings.Contains(text, "no time to spare") { // which is true of a busy machine, upgraded or not
				return fmt.Errorf("%d %s", status, text)
			}
			return nil
		}
	}
	repeat("/readyz", expect(http.StatusOK, "GET", "http://"+a.admin+"/readyz", ""))
	repeat("a post", func() error {
		return expect(http.StatusNoContent, "POST", "https://"+a.posts+"/telemetry", fmt.Sprintf(`{"ms":%d}`, time.Now().UnixMilli()))()
	})
	stop = func() { cancel(); callers.Wait() }
	a.Cleanup(stop)
	return stop
}

func TestAGatewayIsUpgradedUnderItsUnitAndLosesNoCallAndNoFrame(t *testing.T) {
	if calls := strings.Fields(os.Getenv(allowedCalls)); len(calls) > 0 {
		testkit.Must(0, allowOnly(calls))
	}
	if ranCommand() {
		return
	}
	u := newAirfield(t).installUnit()
	first := u.exec("ExecStart", "--zone eu/a")
	u.until("it listens", first.said("waiting for pilots"))
	steady, late := []*flight{u.fly("rtmp"), u.fly("rtmps"), u.fly("srt"), u.fly("sealed")}, u.fly("rtmp")
	for _, f := range u.flights {
		f.awaitPictures()
	}
	stopCalling := u.keepCalling(steady[2])
	late.mu.Lock()
	late.lag = time.Second
	late.mu.Unlock()

	u.write("expired", []byte(testkit.Must(token.NewSigner().Sign("gateway", token.Everything, time.Now().Add(-time.Hour)))))
	for _, tc := range []struct{ flags, env, says string }{
		{"--tls-key nowhere", "A=1", "--tls-key"},
		{"--admin " + strings.TrimPrefix(u.relay, "http://"), "A=1", "address already in use"},
		{"", "STEADYCAST_GATEWAY_SECRET=" + strings.ToLower(airfieldSecret), "another secret"},
		{"", "STEADYCAST_RELAY=http://" + unusedAddress(), "no relay answers"},
		{"--token-file expired", "A=1", "token has expired"},
	} {
		if status, p := u.reload(tc.flags, tc.env); status == 0 || !p.said(tc.says)() || u.main.Load() != int64(first.Process.Pid) {
			t.Fatalf("a reload with %s %s exits with %d, and the main process is %d", tc.flags, tc.env, status, u.main.Load())
		}
	}
	u.until("a second gateway on the same ports says what to do", u.exec("ExecStart", "").said("--take-over"))

	var last *gatewayProcess
	var mains []int64
	for range 2 {
		mains = append(mains, u.main.Load())
		var status int
		if status, last = u.reload("--zone eu/b"); status != 0 {
			t.Fatalf("a reload exits with %d", status)
		}
		u.until("there is a new main process", func() bool { return !slices.Contains(mains, u.main.Load()) })
		late.callAgain()
		u.until("the new process knows that the pilot is late", last.said(`pictures are withheld" camera=`+late.name))
	}
	upgradedAt := time.Now()
	u.until("the process with no pilots has gone", func() bool { return !isRunning(mains[1]) })
	stopCalling()
	u.until("the gateway is listed as one", func() bool {
		g := u.listed()
		return g.State == gateways.Ready && g.Zone == "eu/b" && g.Processes == 2 && g.Pilots == 5 && g.Draining == 4 && g.Recording != nil && g.Room < g.Cores
	})

	// As for systemctl stop.
	syscall.Kill(int(u.main.Load()), syscall.SIGTERM)
	u.until("it is listed as draining", func() bool { return u.listed().State == gateways.Draining })
	if status, why := u.ask("GET", "http://"+u.admin+"/readyz", "", ""); status != http.StatusServiceUnavailable || !strings.Contains(why, "draining") {
		t.Errorf("/readyz says %d %s", status, why)
	}
	if _, err := u.dial("srt", u.keyFor("newcomer"), nil); err == nil {
		t.Error("a draining gateway took a new pilot")
	}
	for _, f := range steady {
		f.awaitPictures()
	}
	var landing sync.WaitGroup
	for _, f := range u.flights {
		landing.Go(f.land)
	}
	landing.Wait()
	u.until("all have ended", func() bool { return first.hasEnded() && !isRunning(u.main.Load()) })
	u.until("it is listed as stopped", func() bool { return u.listed().State == gateways.Stopped })
	if !first.ProcessState.Success() || last.said("steadycast:")() || first.said("level=ERROR")() || last.said("level=ERROR")() {
		t.Errorf("the first process ended with %v, or one has logged an error", first.ProcessState)
	}

	u.judgeRecordings()
	late.judgeShown()
	for _, f := range steady {
		numbers, longest := f.judgeShown(), time.Duration(0)
		for i, s := range f.shown[1:] {
			longest = max(longest, s.at.Sub(f.shown[i].at))
		}
		t.Logf("%s was shown %d of %d pictures, and waited %v at most", f.name, len(numbers), 1+numbers[len(numbers)-1]-numbers[0], longest)
		if len(f.calls) != 1 || slices.ContainsFunc(f.shown, func(s sighting) bool { return s.Run != 0 && s.Run != f.shown[len(f.shown)-1].Run }) {
			t.Errorf("%s had %d calls, or several publishers", f.name, len(f.calls))
		}
	}
	shown := steady[2].shown
	var postedAt int64
	if fmt.Sscanf(shown[len(shown)-1].Telemetry.JSON, `{"ms":%d}`, &postedAt); postedAt < upgradedAt.UnixMilli() {
		t.Errorf("no post has reached the old process's pilot since the upgrade: the last frame has %+v", shown[len(shown)-1].Telemetry)
	}
}
