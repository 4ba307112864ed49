package main

import (
	"os"
	"regexp"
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
