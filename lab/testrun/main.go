// Command testrun runs go test for tests that go by the real clock, so that one which fails says why.
//
//	testrun DIR ARGUMENT...
//
// It passes the arguments to go test, and prints a line for each package. Of a test that fails it prints
// the output, which includes its programs' logs, and how the host fared meanwhile. It saves both under
// DIR, with the test's artifacts. It adds each test's duration to DIR/times.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

func main() {
	if len(os.Args) < 3 {
		fmt.Fprintln(os.Stderr, "usage: testrun DIR ARGUMENT...")
		os.Exit(2)
	}
	if err := run(os.Args[1], os.Args[2:]); err != nil {
		if _, failed := errors.AsType[*exec.ExitError](err); !failed {
			fmt.Fprintln(os.Stderr, "testrun:", err)
		}
		os.Exit(1)
	}
}

func run(dir string, arguments []string) error {
	dir, err := filepath.Abs(dir) // each package's tests run in its own directory
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	host := new(host)
	go host.watch(ctx)

	test := exec.Command("go", slices.Concat([]string{"test", "-json", "-artifacts", "-outputdir", dir}, arguments)...)
	test.Stderr = os.Stderr
	events, err := test.StdoutPipe()
	if err != nil {
		return err
	}
	if err := test.Start(); err != nil {
		return err
	}
	reported := newReporter(dir, host, os.Stdout).read(events)
	events.Close()
	return errors.Join(reported, test.Wait())
}
