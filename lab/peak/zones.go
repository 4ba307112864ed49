//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/awake"
	"github.com/steadycast/steadycast/lab/cluster"
)

// zones is the relays, each in a zone and on a core of its own.
type zones struct {
	relays  cluster.Cluster
	cores   [relays]*core
	numbers []int // of those cores

	last   reading
	usual  [relays]float64 // the share of a whole core that each has used, smoothed
	latest [relays]float64 // in the last second
	slowed int             // how many times slowTo has been called
}

// reading is the kernel's counts at one time.
type reading struct {
	at          time.Time
	used, taken [relays]time.Duration
	stolen      time.Duration // from the survivors' cores together, by the machine's host
}

func urlOf(relay int) string { return fmt.Sprintf("https://%v:24443", relayIP(relay)) }

// startZones gives the relays the first cores, and keeps this process to the next three.
func startZones(ctx context.Context, o options, credentials *cluster.Credentials, dir string) (z *zones, err error) {
	allowed := awake.Allowed()
	if len(allowed) < relays+crowds {
		return nil, fmt.Errorf("it needs %d cores, and has %d", relays+crowds, len(allowed))
	}
	z = &zones{numbers: allowed[:relays+crowds]}
	ours := z.numbers[relays:]
	if err := shell(fmt.Sprintf("taskset -apc %d,%d,%d %d", ours[0], ours[1], ours[2], os.Getpid())); err != nil {
		return nil, err
	}
	if err := awake.Keep(ctx, z.numbers...); err != nil {
		return nil, err
	}
	if err := buildNetwork(); err != nil {
		return nil, err
	}
	var each []cluster.Options
	env := []string{"STEADYCAST_SECRET=" + string(token.NewSecret()), "SSL_CERT_FILE=" + credentials.Certificate, "XDG_STATE_HOME=" + dir, "XDG_CACHE_HOME=" + dir}
	for i := range relays {
		if z.cores[i], err = slowCore(ctx, z.numbers[i]); err != nil {
			return nil, err
		}
		each = append(each, cluster.Options{
			Command: []string{"taskset", "-c", strconv.Itoa(z.numbers[i]), "nice", "-n", "-10", "nsenter", "--net=" + namespaceOf(i), o.binary},
			Flags: slices.Concat(credentials.Flags, []string{
				"--url=" + urlOf(i), "--listen=:24443", "--udp=:24189", "--peers=" + urlOf((i+1)%relays) + "," + urlOf((i+2)%relays),
				fmt.Sprintf("--zone=eu/%c", 'a'+i), "--capacity=" + strconv.Itoa(o.viewers*5/3),
			}),
			Env: env, TLS: credentials.Client,
		})
	}
	z.relays, err = cluster.Join(ctx, each...)
	z.last = z.read()
	return z, err
}

func (z *zones) urls() (all []session.Address) {
	for _, r := range z.relays {
		all = append(all, r.URL)
	}
	return all
}

func (z *zones) read() (r reading) {
	r.at = time.Now()
	for i, relay := range z.relays {
		r.used[i], r.taken[i] = timeRun(relay.Pid), time.Duration(z.cores[i].spent.Load())
	}
	stat, _ := os.ReadFile("/proc/stat") // see proc_stat(5)
	for line := range strings.Lines(string(stat)) {
		var number, unused, ticks int
		n, _ := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &number, &unused, &unused, &unused, &unused, &unused, &unused, &unused, &ticks)
		if n == 9 && line[3] != ' ' && slices.Contains(z.numbers[:victim], number) {
			r.stolen += time.Duration(ticks) * time.Second / 100
		}
	}
	return r
}

// timeRun returns how long a process's threads have run. It is zero once the process has gone.
func timeRun(pid int) (sum time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, thread := range threads {
		var ran time.Duration
		text, _ := os.ReadFile(thread)
		_, _ = fmt.Sscan(string(text), &ran)
		sum += ran
	}
	return sum
}

// measure returns the loads since it was last called.
func (z *zones) measure() (s second) {
	now := z.read()
	elapsed := now.at.Sub(z.last.at)
	for i := range relays {
		used := max(now.used[i]-z.last.used[i], 0).Seconds()
		z.latest[i], s.load[i] = used/elapsed.Seconds(), used/(elapsed-now.taken[i]+z.last.taken[i]).Seconds()
	}
	s.stolen = (now.stolen - z.last.stolen).Seconds() / elapsed.Seconds() / victim
	z.last = now
	return s
}

// slowTo slows each relay's core, so that the relay uses a share of what is left.
func (z *zones) slowTo(load float64) {
	z.slowed++
	for i, c := range z.cores {
		z.usual[i] += (z.latest[i] - z.usual[i]) / float64(min(z.slowed, 4))
		c.leave(z.usual[i] / load)
	}
}
