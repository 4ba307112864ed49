package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestATokenThatCannotBeWrittenIsAnError(t *testing.T) {
	name := filepath.Join(t.TempDir(), "steadycast")
	if err := (&keygenCommand{Name: name}).Run(); err != nil {
		t.Fatal(err)
	}
	sign := &signCommand{Key: name + ".key", Watch: []string{"*"}, For: time.Hour}
	if err := sign.Run(); err != nil {
		t.Fatal(err)
	}
	stdout := os.Stdout
	defer func() { os.Stdout = stdout }()
	os.Stdout = testkit.Must(os.Open(os.DevNull)) // for reading only
	if sign.Run() == nil || (secretCommand{}).Run() == nil {
		t.Error("it reports success")
	}
}
