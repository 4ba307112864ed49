// Package deploy has only the tests of the files beside them.
package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// leastValues are as in the guide.
const leastValues = `
image: {relay: registry.example.com/steadycast:1, gateway: registry.example.com/steadycast-gateway:1}
publicKeys: a key
acme: {directory: "https://ca.example.com:14000/dir"}
relays:
  list:
    - {name: relay-1.example.com, address: 203.0.113.1}
    - {name: relay-2.example.com, address: 203.0.113.2}
    - {name: relay-3.example.com, address: 203.0.113.3}
  shared: {name: video.example.com, address: 203.0.113.10}
gateways:
  shared: {name: gateway.example.com, address: 203.0.113.20}
`

// helm runs a command on the chart, with more values on top of the least, and no cluster.
func helm(t *testing.T, command, values string) (string, error) {
	script := exec.Command("../scripts/helm-path")
	script.Stderr = os.Stderr
	dir := t.TempDir()
	c := exec.Command(strings.TrimSpace(string(testkit.Must(script.Output()))), strings.Fields(command)...)
	for i, text := range []string{leastValues, values} {
		file := filepath.Join(dir, []string{"least", "more"}[i])
		testkit.Must(0, os.WriteFile(file, []byte(text), 0o600))
		c.Args = append(c.Args, "--values", file)
	}
	c.Env = []string{"HOME=" + dir}
	out, err := c.CombinedOutput()
	return string(out), err
}

const render = "template site chart --kube-version 1.35.0"

func TestTheChartPassesHelmsLint(t *testing.T) {
	if out, err := helm(t, "lint chart --strict --kube-version 1.35.0", "{monitoringNamespace: monitoring, transcoders: {replicas: 2}}"); err != nil {
		t.Error(out)
	}
}

func TestMistakesInValuesAreNamed(t *testing.T) {
	// Helm reports all of a kind at once: first those of form, and then the rest.
	for _, tc := range []struct {
		command, values string
		want            []string
	}{
		{render, `{relay: {}, zone: eu, store: "https://id:key@s3.example.com/b", acme: {directory: letsencrypt}, gateways: {drainSeconds: 1h},
			relays: {list: [{name: "https://a.example.com", address: a.example.com}, {name: b.example.com}]}}`, []string{
			"'relay' not allowed", "/zone", "/store", "/acme/directory", "/gateways/drainSeconds", "/relays/list/0/name", "/relays/list/0/address", "missing property 'address'",
		}},
		{render, `{image: {relay: "", gateway: ""}, publicKeys: "", acme: {directory: ""}, relays: {list: [], settings: {share: true}}, gateways: {telemetry: true}}`, []string{
			"image.relay is missing", "image.gateway is missing", "publicKeys is missing", "relays need certificates", "relays.list is empty", "give store", "telemetry needs a certificate",
		}},
		{"template site chart --kube-version 1.34.0", `{publicKeys: BEGIN PRIVATE KEY, signIn: {clientID: pages}, gateways: {secretName: steadycast-relays, flags: {token: x, drain-for: 1h}},
			relays: {shared: {address: 203.0.113.1}, settings: {secret: x, open: true}}}`, []string{
			"has a private key", "signIn.groups together", "a Secret of their own", "203.0.113.1 is given twice", "before Kubernetes 1.35",
			"relays.settings.secret would be stored", "gateways.flags.token would be stored", "relays.settings.open is the chart's", "gateways.flags.drain-for is the chart's",
		}},
		{render, `{trustedRoots: BEGIN EC PRIVATE KEY, relays: {settings: {nats: ["nats://a.example.com", "nats://relay:password@b.example.com"]}}}`, []string{
			"trustedRoots has a private key", "relays.settings.nats would be stored",
		}},
	} {
		out, err := helm(t, tc.command, strings.ReplaceAll(tc.values, "\t", " "))
		for _, want := range tc.want {
			if err == nil || !strings.Contains(out, want) {
				t.Errorf("Helm does not say %q: %.2000s", want, out)
			}
		}
	}
}

func TestASiteWithItsOwnCertificatesAsksNoAuthority(t *testing.T) {
	out, err := helm(t, render, "{relays: {tlsSecretName: ours}, gateways: {tlsSecretName: theirs}}")
	if err != nil || strings.Contains(out, "ca.example.com") || strings.Contains(out, "port: 80,") || strings.Count(out, "/etc/steadycast-tls/tls.key") != 4 {
		t.Errorf("%v: %s", err, out)
	}
}

func TestOnlySettingsThatNeedARestartChangeThePods(t *testing.T) {
	const signIn = `signIn: {issuer: "https://login.example.com", clientID: pages, groups: {crew: {watch: [%]}}}` + "\n"
	pods := func(values string) string {
		out := testkit.Must(helm(t, render, values))
		return out[strings.Index(out, "kind: StatefulSet"):] // Helm puts them last
	}
	before := pods(strings.ReplaceAll(signIn, "%", "a"))
	if pods(strings.ReplaceAll(signIn, "%", "b")+"publicKeys: another key") != before {
		t.Error("a change of keys and groups restarts pods")
	}
	if pods(strings.ReplaceAll(signIn, "%", "a")+"relays: {settings: {capacity: 700}}") == before {
		t.Error("a change of capacity restarts no pod")
	}
}

func TestTheAdminPortsAreOpenOnlyToANamespaceThatIsNamed(t *testing.T) {
	for values, want := range map[string]int{"": 0, "monitoringNamespace: monitoring": 3} {
		out := testkit.Must(helm(t, render, "transcoders: {replicas: 1}\nrelays: {settings: {bus-listen: ':6222'}}\n"+values))
		if strings.Count(out, "kind: NetworkPolicy") != 3 || strings.Count(out, "ports: [{port: 9189}]") != want || !strings.Contains(out, "ports: [{port: 6222}]") {
			t.Errorf("with %q: %.3000s", values, out)
		}
	}
}

func TestOnlyTranscodersAreSparedTheAuthoritysBinding(t *testing.T) {
	out := testkit.Must(helm(t, render, "transcoders: {replicas: 1}"))
	deployment, _, _ := strings.Cut(out[strings.Index(out, "kind: Deployment"):], "\n---")
	if blank := `{name: STEADYCAST_ACME_EAB, value: ""}`; strings.Count(out, blank) != 1 || !strings.Contains(deployment, blank) {
		t.Error(deployment)
	}
}

func TestACameraThatHelmHasReadAsANumberIsRefused(t *testing.T) {
	out, err := helm(t, render, `signIn: {issuer: "https://login.example.com", clientID: pages, groups: {crew: {watch: [0012]}}}`)
	if err == nil || !strings.Contains(out, "/signIn/groups/crew/watch/0") {
		t.Errorf("%v: %.2000s", err, out)
	}
}

func TestNothingKillsARelayBeforeItsLongestStop(t *testing.T) {
	const longestStop = 25 + 3 + 6
	for file, setting := range map[string]string{"steadycast.service": "TimeoutStopSec=", "compose.yaml": "stop_grace_period: "} {
		var seconds int
		_, value, _ := strings.Cut(string(testkit.Must(os.ReadFile(file))), setting)
		if fmt.Sscanf(value, "%d", &seconds); seconds <= longestStop {
			t.Errorf("%s allows %d s", file, seconds)
		}
	}
}

func TestAGroupWhoseNameLooksLikeANumberKeepsThatName(t *testing.T) {
	out, err := helm(t, render, `signIn: {issuer: "https://login.example.com", clientID: pages, groups: {007: {operate: true}}}`)
	if err == nil && strings.Contains(out, `groups.yaml: "\"7\":`) {
		t.Error("the group 007 is now 7")
	}
	const signIn = "signIn:\n  issuer: https://login.example.com\n  clientID: pages\n  groups: "
	for _, name := range []string{"007", "0x1F", "1_000", "1.50", "1e30", "no", "On", ".Inf"} {
		if out, err := helm(t, render, signIn+"{"+name+": {operate: true}}"); err == nil || !strings.Contains(out, "give the groups as text") {
			t.Errorf("the group %s: %v: %.500s", name, err, out)
		}
	}
	for groups, want := range map[string]string{`{"007": {operate: true}}`: `"\"007\":`, "|\n    007: {operate: true}": `"007: {operate: true}`} {
		if out, err := helm(t, render, signIn+groups); err != nil || !strings.Contains(out, "groups.yaml: "+want) || strings.Contains(out, "arning") {
			t.Errorf("%s: %v: %.1500s", groups, err, out)
		}
	}
}
