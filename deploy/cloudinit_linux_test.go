package deploy

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

type userData struct {
	Packages []string
	Files    []struct{ Path, Permissions, Content string } `json:"write_files"`
	Commands [][]string                                    `json:"runcmd"`
}

// fillIn packs a release, and returns the file as an operator would fill it in.
func (s *site) fillIn() string {
	s.write("release/steadycast", launcher)
	sum := s.sh("tar -czf %[1]s/release.tar.gz -C .. deploy/steadycast.service deploy/steadycast-gateway.service -C %[1]s/release steadycast; sha256sum <%[1]s/release.tar.gz", s.dir)
	return strings.NewReplacer(
		"RELEASE_URL=\n", "RELEASE_URL=http://"+services+"/release.tar.gz?signed&until=never\n", "RELEASE_SHA256=\n", "RELEASE_SHA256="+sum[:64]+"  release.tar.gz\n", "ACME=\n", "ACME="+s.ca.Directory+"\n",
		"# Here goes the public key from `steadycast token keygen`.", strings.ReplaceAll(string(s.signer.PublicPEM()), "\n", "\n      "),
		"# Replace this line with the gateways' token.", s.gatewayToken,
		"STEADYCAST_SECRET=\n", "STEADYCAST_SECRET="+string(s.relaySecret)+"\n", "GATEWAY_SECRET=\n", "GATEWAY_SECRET="+string(s.gatewaySecret)+"\n",
		"#AWS_ACCESS_KEY_ID=", "AWS_ACCESS_KEY_ID="+s3test.ID, "#AWS_SECRET_ACCESS_KEY=", "AWS_SECRET_ACCESS_KEY="+s3test.Secret,
		"#store:", "store:", "https://s3.example.com/video", storeURL, "#FLAGS=", "FLAGS=--layers 180p:300kbps ", "#oidc", "oidc", "#inspectors", "inspectors",
		"203.0.113.22\n", "203.0.113.22\n      transcoder-1.example.com transcoder eu/a 203.0.113.31\n",
	).Replace(string(testkit.Must(os.ReadFile("cloud-init.yaml"))))
}

// boot does as cloud-init would. What needs a real machine only notes its arguments in /run/asked.
func (m *machine) boot(file string) (said string, err error) {
	var data userData
	testkit.Must(0, yaml.UnmarshalWithOptions([]byte(file), &data, yaml.Strict()))
	for _, f := range data.Files {
		m.put(strings.TrimPrefix(f.Path, "/usr"), f.Content, os.FileMode(testkit.Must(strconv.ParseUint(cmp.Or(f.Permissions, "0644"), 8, 32))))
	}
	for _, command := range []string{"systemctl", "sysctl", "apt-get", "useradd", "chgrp", "sleep"} {
		m.put("/local/sbin/"+command, "#!/bin/sh\necho "+command+` "$@" >>/run/asked`, 0o755)
	}
	out, err := m.command(nil, data.Commands[0]...).CombinedOutput()
	return string(out), err
}

// service returns what systemd would run for the unit that the machine has started.
func (m *machine) service() *program {
	unit := regexp.MustCompile(`systemctl enable (\S+)\nsystemctl reload-or-restart`).FindStringSubmatch(m.read("/run/asked"))[1]
	path, p := "/etc/systemd/system/"+unit+".service", &program{machine: m}
	text := strings.NewReplacer("%S", "/var/lib", "%t", "/run").Replace(m.read(path) + m.read(path+".d/site.conf"))
	capabilities, command := "-all", ""
	for line := range strings.Lines(text) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		switch value = strings.TrimLeft(value, "-+"); key {
		case "Environment":
			p.env = append(p.env, value)
		case "EnvironmentFile":
			p.env = append(p.env, regexp.MustCompile(`(?m)^\w+=.*`).FindAllString(m.read(value), -1)...)
		case "AmbientCapabilities":
			capabilities += ",+" + strings.ToLower(strings.TrimPrefix(value, "CAP_"))
		case "TimeoutStopSec":
			p.grace = testkit.Must(time.ParseDuration(strings.Replace(value+"s", "mins", "m", 1)))
		case "ExecStart":
			command = value
		}
	}
	for _, variable := range slices.Backward(p.env) { // the last one counts
		if flags, found := strings.CutPrefix(variable, "FLAGS="); found {
			command = strings.Replace(command, "$FLAGS", flags, 1)
		}
	}
	p.args = append([]string{"setpriv", "--bounding-set=" + capabilities}, strings.Fields(command)...)
	return p
}

func TestASiteRunsFromTheCloudInitFile(t *testing.T) {
	s := newSite(t)
	if s == nil {
		return
	}
	file, behind := s.fillIn(), map[string][]*machine{}
	// The ports are those that the guide says to open.
	expose := func(role, address string, to ...*machine) {
		for _, port := range map[string][]int{"relay": {80, 443, 8189}, "gateway": {80, 1935, 7935}, "transcoder": {7935}}[role] {
			s.balance(address, "tcp", port, to, port)
		}
		for _, port := range map[string][]int{"relay": {8189}, "gateway": {9000}}[role] {
			s.balance(address, "udp", port, to, port)
		}
	}
	for _, row := range regexp.MustCompile(`(?m)^ +((\S+)\.example\.com) +(relay|gateway|transcoder) +\S+ +(\S+)$`).FindAllStringSubmatch(file, -1) {
		name, m, role, address := row[1], s.newMachine(row[2]), row[3], row[4]
		s.name(name, address)
		expose(role, address, m)
		behind[role] = append(behind[role], m)
		if said, err := m.boot(file); err != nil {
			t.Fatalf("%s: %v: %s", name, err, said)
		}
		p := m.service()
		p.env = append(p.env, "SSL_CERT_FILE=/etc/roots.pem")
		m.put("/etc/roots.pem", string(s.ca.RootsPEM), 0o644)
		p.ready = "https://" + name + "/readyz"
		s.add(p)
		if role != "relay" && m.read("/etc/steadycast/environment") != "" {
			t.Errorf("%s has kept the relays' secrets", name)
		}
	}
	for i, role := range []string{"relay", "gateway"} {
		address := fmt.Sprint("203.0.113.", 50+i)
		s.name([]string{relaysName, gatewaysName}[i], address)
		expose(role, address, behind[role]...)
	}
	for _, p := range s.programs() {
		p.start()
	}
	s.checkMistakes(file)
	s.awaitReady(s.relays...)
	s.use()
}

func (s *site) checkMistakes(file string) {
	m := s.newMachine("spare")
	for _, tc := range []struct{ machine, old, new, want string }{
		{"", "", "", "no row for spare"},
		{"relay-1", "relay    eu/b", "relay    eu", "write the row of relay-2.example.com as"},
		{"relay-1", "relay-2.example.com", "relay-1.example.org", "two names begin with relay-1"},
		{"relay-1", "RELEASE_SHA256=", "RELEASE_SHA256= #", "set RELEASE_URL and RELEASE_SHA256"},
		{"relay-1", "/release.tar.gz", "/hosts", "nothing was installed"},
		{"relay-1", string(s.relaySecret), "", "set STEADYCAST_SECRET"},
		{"relay-1", s.ca.Directory, "", "set ACME"},
		{"gateway-1", s.gatewayToken, "# none", "put the gateways' token"},
	} {
		said, err := m.boot(strings.NewReplacer("MACHINE=\n", "MACHINE="+tc.machine+"\n", tc.old, tc.new).Replace(file))
		if err == nil || !strings.Contains(said, tc.want) || m.read("/run/asked")+m.read("/local/bin/steadycast") != "" {
			s.Errorf("the set-up ended with %v, and does not say %q: %s", err, tc.want, said)
		}
	}
	testkit.Must(m.boot(strings.NewReplacer("MACHINE=\n", "MACHINE=relay-1\n", "  release.tar.gz\n", "\n").Replace(file))) // with the checksum alone
	m.put("/local/sbin/systemctl", "#!/bin/sh\n[ \"$2\" != is-active ]", 0o755)
	m.put("/local/sbin/journalctl", "#!/bin/sh\necho steadycast: a bad setting", 0o755)
	if said, err := m.command(nil, "steadycast-setup").CombinedOutput(); err == nil || !strings.Contains(string(said), "does not stay up: steadycast: a bad setting") {
		s.Errorf("with a relay that exits, the set-up ended with %v: %s", err, said)
	}
}
