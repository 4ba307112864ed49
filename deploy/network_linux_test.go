package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/orphan"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// services is the address of the authority, the store and the release.
const services = "203.0.113.100"

// network is this test's own namespace, which routes between machines, and translates their public addresses as a cloud does.
// Only probes and transcoding may call a private address, so video flows only if the public ones are right.
type network struct {
	*testing.T
	dir      string
	hosts    string // the file
	machines int
}

func newNetwork(t *testing.T) *network {
	n := &network{T: t, dir: t.TempDir()}
	n.hosts = n.write("hosts", "127.0.0.1 localhost\n"+services+" ca.example.com s3.example.com login.example.com\n")
	n.sh(`mount --bind %s /etc/hosts
		ip link set lo up; ip link add out type veth peer name nowhere; ip link set out up; ip link set nowhere up
		ip address add %s/32 dev out; ip route add 203.0.113.0/24 dev out; echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table ip site; add chain site public; add chain site private
			add chain site came { type nat hook prerouting priority -100; jump public; }
			add chain site left { type nat hook output priority -100; jump public; }
			add chain site back { type nat hook postrouting priority 100; }
			add chain site passing { type filter hook forward priority 0; jump private; }
			add chain site own { type filter hook output priority 0; jump private; }
			add rule site private ct status dnat accept; add rule site private ct direction reply accept; add rule site private tcp dport { 7935, 9189 } accept
			add rule site private ip daddr 10.0.0.0/16 drop; add rule site private ip daddr 203.0.113.0/26 reject with tcp reset'`, n.hosts, services)
	return n
}

func (n *network) sh(script string, a ...any) string {
	n.Helper()
	out, err := exec.Command("sh", "-euc", fmt.Sprintf(script, a...)).CombinedOutput()
	if err != nil {
		n.Fatalf("%s: %v: %s", fmt.Sprintf(script, a...), err, out)
	}
	return strings.TrimSpace(string(out))
}

func (n *network) write(name, content string) string {
	return writeFile(n.T, filepath.Join(n.dir, name), content, 0o755)
}

func writeFile(t *testing.T, path, content string, mode os.FileMode) string {
	os.MkdirAll(filepath.Dir(path), 0o755)
	if err := os.WriteFile(path, []byte(content), mode); err != nil {
		t.Fatal(err)
	}
	return path
}

func (n *network) name(name, address string) { n.sh("echo %s %s >>%s", address, name, n.hosts) }

// balance gives the calls to one port of a public address to some machines in turn.
func (n *network) balance(address, protocol string, port int, to []*machine, toPort int) {
	var turns []string
	for i, m := range to {
		turns = append(turns, fmt.Sprintf("%d : %s", i, m.address))
	}
	n.sh("nft 'add rule site public ip daddr %s %s dport %d dnat to numgen inc mod %d map { %s } : %d'", address, protocol, port, len(to), strings.Join(turns, ", "), toPort)
}

// machine has a network, a host name and a root of its own. It shares only this one's programs, which it cannot change.
type machine struct {
	*network
	hostname, address, root string
	holder                  int // a process in its namespaces
}

// newMachine has the program at /build/steadycast. Each of its writable folders is made; if there are any, the rest is read-only.
func (n *network) newMachine(hostname string, writable ...string) *machine {
	n.machines++
	m := &machine{network: n, hostname: hostname, address: fmt.Sprintf("10.0.%d.2", n.machines), root: filepath.Join(n.dir, hostname)}
	m.put("/etc/passwd", "root:x:0:0::/root:/bin/sh\n", 0o644)
	m.put("/etc/group", "root:x:0:\n", 0o644)
	m.put("/etc/hosts", "", 0o644)
	holder := exec.CommandContext(n.Context(), "unshare", "--net", "--mount", "--uts", "sh", "-euc", `
		cd "$1"; echo "$2" >/proc/sys/kernel/hostname; hosts=$3; shift 3
		mount --bind . .; cd "$PWD"; mkdir -p build tmp run var/lib local/bin local/sbin
		for shared in /usr /bin /sbin /lib /lib64 /opt /dev /proc /sys /etc/alternatives; do
			if [ -L $shared ]; then cp -P $shared .$shared; elif [ -d $shared ]; then mkdir .$shared; mount --rbind $shared .$shared; fi
		done
		mount -o remount,bind,ro usr; mount --bind local/bin usr/local/bin; mount --bind local/sbin usr/local/sbin
		cp /etc/ld.so.cache etc/; mount --bind "$hosts" etc/hosts; mount --bind ../build build
		for folder; do mkdir -p ".$folder"; mount --bind ".$folder" ".$folder"; done
		[ $# = 0 ] || mount -o remount,bind,ro .
		echo ready; exec sleep 1h`, "-", m.root, hostname, n.hosts)
	holder.Args, holder.Stderr = append(holder.Args, writable...), n.Output()
	holder.SysProcAttr = testkit.Must(orphan.Prevent(n.Context()))
	said := testkit.Must(holder.StdoutPipe())
	testkit.Must(0, holder.Start())
	n.Cleanup(func() { holder.Wait() })
	testkit.Must(said.Read(make([]byte, 1)))
	m.holder = holder.Process.Pid
	n.sh(`ip link add m%[1]d type veth peer name eth0 netns %[2]d; ip address add 10.0.%[1]d.1/24 dev m%[1]d; ip link set m%[1]d up
		nsenter -t %[2]d -n sh -euc 'ip link set lo up; ip link set eth0 up; ip address add %[3]s/24 dev eth0; ip route add default via 10.0.%[1]d.1'
		nft add rule site back ip saddr %[3]s ip daddr %[3]s masquerade`, n.machines, m.holder, m.address)
	return m
}

func (m *machine) put(path, content string, mode os.FileMode) {
	writeFile(m.T, m.root+path, content, mode)
}

func (m *machine) read(path string) string {
	content, _ := os.ReadFile(m.root + path) // one that is missing is empty
	return string(content)
}

// command has only the variables that it is given.
func (m *machine) command(env []string, args ...string) *exec.Cmd {
	enter := []string{"-t", fmt.Sprint(m.holder), "--net", "--mount", "--uts", testkit.Must(exec.LookPath("chroot")), m.root}
	c := exec.CommandContext(m.Context(), "nsenter", slices.Concat(enter, args)...)
	c.Env = append([]string{"PATH=/usr/local/sbin:/usr/local/bin:" + os.Getenv("PATH")}, env...)
	c.SysProcAttr = testkit.Must(orphan.Prevent(m.Context()))
	return c
}
