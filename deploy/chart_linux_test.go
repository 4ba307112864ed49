package deploy

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// object has the fields of a ConfigMap, a StatefulSet, a Deployment and a Service that decide what runs.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Replicas int
		Template struct {
			Metadata struct{ Labels map[string]string }
			Spec     podSpec
		}
		LoadBalancerIP string `json:"loadBalancerIP"`
		EvenIfNotReady bool   `json:"publishNotReadyAddresses"`
		Selector       map[string]any
		Ports          []struct {
			Port     int
			Protocol string
			Target   string `json:"targetPort"`
		}
	}
}

type podSpec struct {
	GraceSeconds int `json:"terminationGracePeriodSeconds"`
	Containers   []struct {
		Command, Args []string
		EnvFrom       []struct {
			Secret struct{ Name string } `json:"secretRef"`
		} `json:"envFrom"`
		Env []struct {
			Name, Value string
			From        struct {
				Field struct {
					Path string `json:"fieldPath"`
				} `json:"fieldRef"`
			} `json:"valueFrom"`
		}
		Ports []struct {
			Name   string
			Number int `json:"containerPort"`
		}
		Readiness probe `json:"readinessProbe"`
		Liveness  probe `json:"livenessProbe"`
		Mounts    []struct {
			Name     string
			Path     string `json:"mountPath"`
			ReadOnly bool   `json:"readOnly"`
		} `json:"volumeMounts"`
	}
	Volumes []struct {
		Name      string
		ConfigMap projection `json:"configMap"`
		Secret    projection
	}
}

type probe struct {
	Get struct{ Path, Port string } `json:"httpGet"`
}

type projection struct {
	Name       string
	SecretName string `json:"secretName"`
	Items      []struct{ Key, Path string }
}

// kubelet runs pods and Services as processes and NAT.
type kubelet struct {
	*site
	data map[string]map[string]string // of ConfigMaps and Secrets
	pods []pod
}

type pod struct {
	*program
	labels map[string]string
	ports  map[string]int
	alive  string // the URL of its liveness probe
}

// newPod has no capability, and can write only to its volumes. The node of the first is in zone eu/a, of the second in eu/b, and so on.
func (k *kubelet) newPod(set object, ordinal int) pod {
	name, spec := fmt.Sprintf("%s-%d", set.Metadata.Name, ordinal), set.Spec.Template.Spec
	container := spec.Containers[0]
	var writable []string
	for _, mount := range container.Mounts {
		if !mount.ReadOnly {
			writable = append(writable, mount.Path)
		}
	}
	p := pod{program: &program{machine: k.newMachine(name, writable...)}, labels: maps.Clone(set.Spec.Template.Metadata.Labels), ports: map[string]int{}}
	p.labels["statefulset.kubernetes.io/pod-name"], p.grace = name, time.Duration(spec.GraceSeconds)*time.Second
	p.put(map[string]string{"relay": "/steadycast", "gateway": "/local/bin/steadycast"}[container.Args[0]], launcher, 0o755) // as the Dockerfile has it
	for _, mount := range container.Mounts {
		for _, v := range spec.Volumes {
			if v.Name == mount.Name {
				k.project(p.machine, mount.Path, v.ConfigMap)
				k.project(p.machine, mount.Path, v.Secret)
			}
		}
	}

	env := maps.Clone(k.data[container.EnvFrom[0].Secret.Name])
	expand := func(text string) string {
		return regexp.MustCompile(`\$\(\w+\)`).ReplaceAllStringFunc(text, func(ref string) string { return cmp.Or(env[strings.Trim(ref, "$()")], ref) })
	}
	fields := map[string]string{
		"metadata.name": name, "metadata.labels['topology.kubernetes.io/region']": "eu", "metadata.labels['topology.kubernetes.io/zone']": string(rune('a' + ordinal)),
	}
	for _, v := range container.Env {
		env[v.Name] = cmp.Or(fields[v.From.Field.Path], expand(v.Value))
	}
	for name, value := range env {
		p.env = append(p.env, name+"="+value)
	}
	p.args = []string{"setpriv", "--bounding-set=-all"}
	for _, arg := range slices.Concat(container.Command, container.Args) {
		p.args = append(p.args, expand(arg))
	}

	for _, port := range container.Ports {
		p.ports[port.Name] = port.Number
	}
	url := func(of probe) string {
		return fmt.Sprintf("http://%s:%d%s", p.address, p.ports[of.Get.Port], of.Get.Path)
	}
	p.ready, p.alive = url(container.Readiness), url(container.Liveness)
	return p
}

func (k *kubelet) project(m *machine, folder string, from projection) {
	data := k.data[from.Name+from.SecretName]
	for _, item := range from.Items {
		m.put(folder+"/"+item.Path, data[item.Key], 0o644)
	}
	for key, content := range data {
		if len(from.Items) == 0 {
			m.put(folder+"/"+key, content, 0o644)
		}
	}
}

func (k *kubelet) expose(service object) {
	var chosen []*machine
	var ports map[string]int
	for _, p := range k.pods {
		differs := func(label string) bool { return p.labels[label] != service.Spec.Selector[label] }
		if !slices.ContainsFunc(slices.Collect(maps.Keys(service.Spec.Selector)), differs) {
			if chosen, ports = append(chosen, p.machine), p.ports; !service.Spec.EvenIfNotReady {
				k.awaitReady(p.program)
			}
		}
	}
	if service.Spec.LoadBalancerIP == "" { // it is headless
		for _, m := range chosen {
			k.name(service.Metadata.Name, m.address)
		}
		return
	}
	for _, port := range service.Spec.Ports {
		k.balance(service.Spec.LoadBalancerIP, strings.ToLower(cmp.Or(port.Protocol, "TCP")), port.Port, chosen, ports[port.Target])
	}
}

func TestASiteRunsFromWhatHelmRenders(t *testing.T) {
	s := newSite(t)
	if s == nil {
		return
	}
	manifests, err := helm(t, render, fmt.Sprintf(`{publicKeys: %q, trustedRoots: %q, store: %q, relays: {settings: {share: true}}, transcoders: {replicas: 1},
 signIn: {issuer: %q, clientID: pages, groups: {inspectors: {watch: [drone-*]}}}, gateways: {telemetry: true, flags: {layers: ["180p:300kbps"], pass-through: false}}}`,
		s.signer.PublicPEM(), s.ca.RootsPEM, storeURL, issuer))
	if err != nil {
		t.Fatal(manifests)
	}
	k := &kubelet{site: s, data: map[string]map[string]string{
		"steadycast-relays":   {"STEADYCAST_SECRET": string(s.relaySecret)},
		"steadycast-gateways": {"STEADYCAST_GATEWAY_SECRET": string(s.gatewaySecret), "STEADYCAST_TOKEN": s.gatewayToken},
	}}
	for _, secret := range k.data {
		secret["AWS_ACCESS_KEY_ID"], secret["AWS_SECRET_ACCESS_KEY"] = s3test.ID, s3test.Secret
	}
	for _, place := range regexp.MustCompile(`name: (\S+), address: ([\d.]+)`).FindAllStringSubmatch(leastValues, -1) {
		s.name(place[1], place[2])
	}
	var services []object
	for document := range strings.SplitSeq(manifests, "\n---\n") { // Helm puts ConfigMaps first
		var o object
		testkit.Must(0, yaml.Unmarshal([]byte(document), &o))
		for i := range o.Spec.Replicas {
			k.pods = append(k.pods, k.newPod(o, i))
		}
		if o.Kind == "ConfigMap" {
			k.data[o.Metadata.Name] = o.Data
		} else if o.Kind == "Service" {
			services = append(services, o)
		}
	}
	for _, service := range services {
		if service.Spec.EvenIfNotReady {
			k.expose(service)
		}
	}
	for _, p := range k.pods {
		p.start()
		s.add(p.program)
	}
	for _, service := range services {
		if !service.Spec.EvenIfNotReady {
			k.expose(service)
		}
	}
	for _, p := range k.pods {
		if s.call("GET", p.alive, "") == "" {
			t.Errorf("%s fails its liveness probe", p.hostname)
		}
	}
	s.use()
}
