//go:build linux

package main

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// Each relay has a network namespace, joined by a veth pair to this one, where the clients are and which routes between them.

func relayIP(relay int) net.IP { return net.IPv4(10, 77, byte(relay), 2) }

func relayIPs() (all []net.IP) {
	for relay := range relays {
		all = append(all, relayIP(relay))
	}
	return all
}

func namespaceOf(relay int) string { return fmt.Sprint("/run/netns/relay", relay) }

func buildNetwork() error {
	script := `
mount -t tmpfs tmpfs /run
ip link set lo up
ip route add local 10.128.0.0/9 dev lo
sysctl -qw net.ipv4.ip_forward=1`
	for relay := range relays {
		script += strings.ReplaceAll(`
ip netns add relay#
ip link add name to# type veth peer name eth0 netns relay#
ip address add 10.77.#.1/24 dev to#
ip link set to# up
ip -n relay# link set eth0 addrgenmode none
ip -n relay# address add 10.77.#.2/24 dev eth0
ip -n relay# link set eth0 up
ip -n relay# link set lo up
ip -n relay# route add default via 10.77.#.1`, "#", fmt.Sprint(relay))
	}
	return shell(script)
}

func shell(script string) error {
	if said, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return nil
}

// fault is what may happen to the victim.
type fault struct {
	inflict func(*zones) error
	lasting bool // the victim is lost, so its clients must leave it
	grey    bool
}

// watched returns for how long a run goes on after the fault.
func (f fault) watched() time.Duration {
	if f.grey {
		return greyAfter
	}
	return after
}

var faults = map[string]fault{
	"kill":  {func(z *zones) error { return z.relays[victim].Signal(syscall.SIGKILL) }, true, false},
	"pause": {func(z *zones) error { return z.relays[victim].Signal(syscall.SIGSTOP) }, true, false},
	"cut": {func(*zones) error { // outside its own namespace, so that its writes succeed
		return shell(fmt.Sprintf(`nft 'table ip cut {
	chain from { type filter hook prerouting priority 0; iifname to%[1]d drop; }
	chain toward { type filter hook postrouting priority 0; oifname to%[1]d drop; }
}'`, victim))
	}, true, false},
	"starve": {func(z *zones) error {
		z.cores[victim].leave(0.4 * z.cores[victim].left())
		return nil
	}, false, false},
	"none": {func(*zones) error { return nil }, false, false},
}
