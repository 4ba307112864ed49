//go:build linux

package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/cluster"
)

// fleet is the whole cluster, of which the first few relays are real.
type fleet struct {
	all     placement.Fleet
	ips     []net.IP
	reals   []session.Address
	running []*realRelay
}

func newFleet(o options) *fleet {
	f := new(fleet)
	for i := range o.relays {
		ip, weight := mockIP(i), 1
		if i < o.reals {
			ip, weight = net.IPv4(127, 1, 0, byte(1+i)), capacity(o)
		}
		address := session.Address(fmt.Sprintf("https://%s:8443", ip))
		f.ips, f.all = append(f.ips, ip), append(f.all, placement.Relay{Address: address, Zone: zoneOf(i, o.relays), Weight: weight})
	}
	f.reals = f.all[:o.reals].Addresses()
	return f
}

// capacity leaves the room of lab/drill/world.yaml, though with two real relays each has all the standbys of the other.
func capacity(o options) int { return 2*o.viewers + 80 }

func (f *fleet) start(ctx context.Context, o options, secret token.Secret, credentials *cluster.Credentials) error {
	var peers []string
	for _, r := range f.all {
		peers = append(peers, string(r.Address))
	}
	for i, address := range f.reals {
		ip := f.ips[i].String()
		r := &realRelay{admin: ip + ":9090"}
		r.Cmd = exec.Command("taskset", slices.Concat([]string{
			"-c", o.cores, o.binary, "relay", "--url=" + string(address), "--listen=" + ip + ":8443", "--udp=" + ip + ":8189", "--admin=" + r.admin,
			"--peers=" + strings.Join(peers, ","), "--zone=" + string(f.all[i].Zone),
			"--capacity=" + strconv.Itoa(capacity(o)), "--loops=" + strconv.Itoa(o.loops), "--log-level=warn",
		}, credentials.Flags)...)
		r.Env = append(os.Environ(), "STEADYCAST_SECRET="+string(secret), "SSL_CERT_FILE="+credentials.Certificate, "XDG_STATE_HOME="+o.dir, "XDG_CACHE_HOME="+o.dir)
		r.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		log, err := os.Create(filepath.Join(o.dir, fmt.Sprintf("relay-%d.log", i)))
		if err != nil {
			return err
		}
		defer log.Close()
		r.Stderr = log
		if err := r.Start(); err != nil {
			return err
		}
		f.running = append(f.running, r)
		go r.scrape(ctx, filepath.Join(o.dir, fmt.Sprintf("relay-%d.metrics", i)))
	}
	return nil
}

func (f *fleet) stop() {
	for _, r := range f.running {
		_ = r.Process.Kill() // which fails only if it has ended
		_ = r.Wait()
	}
}

func (f *fleet) pids() (pids []int) {
	for _, r := range f.running {
		pids = append(pids, r.Process.Pid)
	}
	return pids
}

func (f *fleet) checkAlive() error {
	for i, pid := range f.pids() {
		if stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)); len(stat) == 0 || strings.Contains(string(stat), ") Z ") {
			return fmt.Errorf("relay %d has ended; see its log", i)
		}
	}
	return nil
}

type realRelay struct {
	*exec.Cmd
	admin string
	mu    sync.Mutex
	seen  map[string]float64
}

// scrape keeps the relay's metrics, each under its full name and added up under its name alone.
func (r *realRelay) scrape(ctx context.Context, keep string) {
	for client := (http.Client{Timeout: 3 * time.Second}); ctx.Err() == nil; time.Sleep(time.Second) {
		response, err := client.Get("http://" + r.admin + "/metrics")
		if err != nil {
			continue
		}
		page, _ := io.ReadAll(response.Body)
		response.Body.Close()
		seen := map[string]float64{}
		for lines := bufio.NewScanner(strings.NewReader(string(page))); lines.Scan(); {
			if name, text, ok := strings.Cut(strings.TrimPrefix(lines.Text(), "steadycast_"), " "); ok && name != "#" {
				value, _ := strconv.ParseFloat(text, 64)
				seen[name] = value
				if bare, _, labelled := strings.Cut(name, "{"); labelled {
					seen[bare] += value
					if bare == "loop_busy_seconds_total" && value > 0 {
						seen["loops"]++
					}
				}
			}
		}
		if len(seen) > 50 {
			r.mu.Lock()
			r.seen = seen
			r.mu.Unlock()
			_ = os.WriteFile(keep, page, 0o644) // only for whoever looks afterwards
		}
	}
}

func cpuOf(pid int) float64 {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat))
	if len(fields) < 15 {
		return 0
	}
	user, _ := strconv.ParseFloat(fields[13], 64)
	system, _ := strconv.ParseFloat(fields[14], 64)
	return (user + system) / 100
}
