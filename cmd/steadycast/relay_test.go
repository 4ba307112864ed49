package main

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestTheExampleConfigHasEverySettingAndLoads(t *testing.T) {
	example, err := os.ReadFile("../../deploy/steadycast.yaml")
	if err != nil {
		t.Fatal(err)
	}
	uncommented := regexp.MustCompile(`(?m)^#(\w)`).ReplaceAll(example, []byte("$1"))
	file := t.TempDir() + "/steadycast.yaml"
	if err := os.WriteFile(file, uncommented, 0o600); err != nil {
		t.Fatal(err)
	}
	parsed, err := kong.Must(&commands{}).Parse([]string{"relay", "--config", file})
	if err != nil {
		t.Fatal(err)
	}
	for _, flag := range parsed.Selected().Flags {
		if flag.Name != "config" && !regexp.MustCompile("(?m)^"+flag.Name+":").Match(uncommented) {
			t.Errorf("the example lacks %s", flag.Name)
		}
	}
}

func TestAnEmptyVariableIsOneThatIsNotSet(t *testing.T) {
	for _, name := range []string{"LISTEN", "UDP", "CAPACITY"} {
		t.Setenv("STEADYCAST_"+name, "")
	}
	t.Setenv("STEADYCAST_LOOPS", "2")
	var c commands
	_, err := kong.Must(&c).Parse([]string{"relay"})
	if r := c.Relay; err != nil || r.Listen != ":8080" || r.UDP != ":8189" || r.Capacity != 600 || r.Loops != 2 {
		t.Errorf("it listens on %q and %q, for %d viewers on %d loops: %v", r.Listen, r.UDP, r.Capacity, r.Loops, err)
	}
}

func TestARelayTakesNoValueForAnother(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	ended, end := context.WithCancel(t.Context())
	end()
	for flag, value := range map[string]string{"--listen": "", "--udp": "", "--capacity": "0", "--egress": "1000"} {
		var c commands
		if _, err := kong.Must(&c).Parse([]string{"relay", "--open", "--listen=127.0.0.1:0", "--udp=127.0.0.1:0", flag, value}); err != nil {
			t.Fatal(err)
		}
		if err := c.Relay.Run(ended); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("%s %q gave %v", flag, value, err)
		}
	}
}

func TestKeysThatAreGivenTwiceAreBothUsed(t *testing.T) {
	const url = "https://login.example.com/keys?for=a,b"
	list, one := t.TempDir()+"/list.yaml", t.TempDir()+"/one.yaml"
	os.WriteFile(list, []byte("keys:\n- a.pub\n- "+url), 0o600)
	os.WriteFile(one, []byte("keys: "+url), 0o600)
	for line, want := range map[string]string{"--keys a.pub --keys " + url: "a.pub " + url, "--config " + list: "a.pub " + url, "--config " + one: url} {
		var c commands
		if _, err := kong.Must(&c).Parse(strings.Fields("relay " + line)); err != nil || strings.Join(c.Relay.Keys, " ") != want {
			t.Errorf("%s gives %q: %v", line, c.Relay.Keys, err)
		}
	}
}

func TestARelayNeedsNoNameForACMEBesideItsURL(t *testing.T) {
	if _, err := kong.Must(&commands{}).Parse([]string{"relay", "--url", "https://relay.test", "--acme", "https://ca.test/dir"}); err != nil {
		t.Error(err)
	}
}
