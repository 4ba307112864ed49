package testkit

import (
	"fmt"
	"os"
	"testing"
)

// Unjudged skips a test that a busy host has spoilt. A package that passes prints
// nothing, so it is also added to the file that STEADYCAST_UNJUDGED names, which make test shows.
func Unjudged(t *testing.T, why any) {
	t.Helper()
	if file, err := os.OpenFile(os.Getenv("STEADYCAST_UNJUDGED"), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		defer file.Close()
		fmt.Fprintf(file, "NOT JUDGED: %s: %v\n", t.Name(), why)
	}
	t.Skip(why)
}
