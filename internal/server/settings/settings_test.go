package settings

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

type command struct {
	File     File `name:"config"`
	Listen   string
	Capacity int `default:"600" env:"TEST_CAPACITY"`
	Peers    []string
	TLSCert  string `name:"tls-cert"`
	Open     bool
	Format   string `enum:"text,json" default:"text"`
}

func load(t testing.TB, file string, args ...string) (command, error) {
	path := filepath.Join(t.TempDir(), "relay.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	var root struct {
		Relay command `cmd:""`
	}
	_, err := kong.Must(&root).Parse(append([]string{"relay", "--config", path}, args...))
	root.Relay.File = ""
	return root.Relay, err
}

func TestAFileSetsEveryKindOfFlag(t *testing.T) {
	got, err := load(t, "# hello\nlisten: :80\nopen: true # why not\ntls-cert:\npeers:\n  - http://a:1\n  - \"b,c\"\n")
	want := command{Listen: ":80", Capacity: 600, Peers: []string{"http://a:1", "b,c"}, Open: true, Format: "text"}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := load(t, "# nothing but a comment\n"); err != nil {
		t.Error(err)
	}
}

func TestAFlagWinsOverTheEnvironmentAndThatOverTheFile(t *testing.T) {
	fromFile, _ := load(t, "capacity: 1")
	t.Setenv("TEST_CAPACITY", "2")
	fromEnvironment, _ := load(t, "capacity: 1")
	fromFlag, _ := load(t, "capacity: 1", "--capacity=3")
	if got := [...]int{fromFile.Capacity, fromEnvironment.Capacity, fromFlag.Capacity}; got != [...]int{1, 2, 3} {
		t.Errorf("got %v", got)
	}
}

var mistakes = map[string]string{
	"open:\u00a0true\ncapacity: 5": `line 1 has a no-break space`,
	"open: true\ncapcity: 5":       `relay.yaml:2: there is no setting "capcity"; did you mean capacity?`,
	"\n\nTLS_CERT: a.pem":          `relay.yaml:3: there is no setting "TLS_CERT"; did you mean tls-cert?`,
	"capacity: lots":               `relay.yaml:1: capacity: expected a valid 64 bit int but got "lots"`,
	"open: perhaps":                `relay.yaml:1: open: bool value must be`,
	"format: xml":                  `relay.yaml:1: format: "xml" is not one of text, json`,
	"listen: [a, b]":               `relay.yaml:1: listen: this takes plain values`,
	"open: true\nopen: false":      `relay.yaml:2: mapping key "open" already defined`,
	"open: true\npeers: [a, b":     `relay.yaml:2:`,
	"peers:\n  - a\n  -\n  - b":    `relay.yaml:1: peers: one of its items is empty`,
	"just some words":              `relay.yaml:1: this is not a setting`,
	"config: and-another.yaml":     `relay.yaml:1: there is no setting "config"`,
	"peers:\n  - name: relay-2":    `relay.yaml:1: peers: this takes plain values`,
}

func TestAMistakeNamesItsLineAndTheFix(t *testing.T) {
	for file, want := range mistakes {
		if _, err := load(t, file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", file, err, want)
		}
	}
}

func TestAMistakeThatShowsLaterStillNamesItsLine(t *testing.T) {
	file := filepath.Join(t.TempDir(), "relay.yaml")
	if err := os.WriteFile(file, []byte("#keys: a.pub\nopen: true\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for mistake, want := range map[string]string{
		"--keys and --open clash": "--keys and --open clash (open is set at " + file + ":2)",
		"--udp is in use":         "--udp is in use",
	} {
		if got := File(file).Locate(errors.New(mistake)).Error(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for file := range mistakes {
		f.Add([]byte(file))
	}
	flags := kong.Must(&command{}).Model.Flags
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := parse(text, flags); err != nil && !strings.ContainsAny(err.Error()[:1], "0123456789") {
			t.Errorf("no line in: %v", err)
		}
	})
}

func TestAValueThatIsNoListKeepsItsCommas(t *testing.T) {
	if got, err := load(t, "tls-cert: a,b.pem"); err != nil || got.TLSCert != "a,b.pem" {
		t.Errorf("got %q, %v", got.TLSCert, err)
	}
}

func TestAListOnOneLineIsReadAsItsFlagIs(t *testing.T) {
	if got, err := load(t, "peers: a:1,b:2, c:3"); err != nil || !reflect.DeepEqual(got.Peers, []string{"a:1", "b:2", "c:3"}) {
		t.Errorf("got %q, %v", got.Peers, err)
	}
}

func TestAValueIsReadAsYAMLHasIt(t *testing.T) {
	for _, value := range []string{">-\n  a\n  b", "|-\n  a b", "&x a b", "!!str a b", "&x !!str >-\n  a b", "a\n  b", "*y"} {
		if got, err := load(t, "listen: &y a b\ntls-cert: "+value+"\npeers: [*y, c]\n"); err != nil || got.TLSCert != "a b" || got.Peers[0] != "a b" {
			t.Errorf("%q: got %+v, %v", value, got, err)
		}
	}
	for _, value := range []string{">\n  a\n", "|\n  a\n  b\n", "*nowhere", "!env HOME", "!!binary YQ==", "!!str null", "a\tb", "a\n---\ntls-cert: b"} {
		if got, err := load(t, "tls-cert: "+value); err == nil || !strings.Contains(err.Error(), ": tls-cert: ") {
			t.Errorf("%q: got %q, %v", value, got.TLSCert, err)
		}
	}
}

func TestNoSettingIsLostBehindAnEmptyDocument(t *testing.T) {
	for _, between := range []string{"---", "---\n---", "---\n# listen: :1\n---", "...", "...\n---\n...\n---\n\n--- # again"} {
		for _, file := range []string{"capacity: 5\n" + between + "\nlisten: a---b\n", between + "\ncapacity: 5\nlisten: a---b\n" + between} {
			if got, err := load(t, file); err != nil || got.Capacity != 5 || got.Listen != "a---b" {
				t.Errorf("%q: got %+v, %v", file, got, err)
			}
		}
	}
}
