package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	timeOfDay = "15:04:05.000"
	// Of each artifact that is a log, so many lines are printed.
	lastLines = 40
)

// event is a line of go test -json. See go doc test2json.
type event struct {
	Time                  time.Time
	Action, Package, Test string
	Output, Path          string
}

// test is a top-level test that has not ended, with its subtests.
type test struct {
	began     time.Time
	output    bytes.Buffer
	artifacts []string
}

// reporter follows the events of go test.
type reporter struct {
	dir     string
	host    *host
	out     io.Writer
	running map[string]map[string]*test // by package and name
}

func newReporter(dir string, host *host, out io.Writer) *reporter {
	return &reporter{dir, host, out, map[string]map[string]*test{}}
}

func (r *reporter) read(events io.Reader) error {
	for decoder := json.NewDecoder(events); ; {
		var e event
		if err := decoder.Decode(&e); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := r.take(e); err != nil {
			return err
		}
	}
}

func (r *reporter) take(e event) error {
	if e.Test == "" {
		return r.takeOfPackage(e)
	}
	name, _, isSubtest := strings.Cut(e.Test, "/")
	if r.running[e.Package] == nil {
		r.running[e.Package] = map[string]*test{}
	}
	if e.Action == "run" && !isSubtest {
		r.running[e.Package][name] = &test{began: e.Time}
	}
	t := r.running[e.Package][name]
	switch {
	case t == nil: // such as a race that is found after the test has ended
		fmt.Fprint(r.out, e.Output)
	case e.Action == "output":
		fmt.Fprintf(&t.output, "%s %s", e.Time.Format(timeOfDay), e.Output)
	case e.Action == "artifacts":
		t.artifacts = append(t.artifacts, e.Path)
	case isSubtest:
	case e.Action == "cont":
		t.began = e.Time
	case slices.Contains([]string{"pass", "skip", "fail"}, e.Action):
		return r.end(e, name)
	}
	return nil
}

// takeOfPackage also ends the tests that a panic or a time-out has cut short.
func (r *reporter) takeOfPackage(e event) (err error) {
	if e.Output != "PASS\n" {
		fmt.Fprint(r.out, e.Output)
	}
	if e.Action == "fail" {
		for _, name := range slices.Sorted(maps.Keys(r.running[e.Package])) {
			err = errors.Join(err, r.end(e, name))
		}
	}
	return err
}

func (r *reporter) end(e event, name string) error {
	t := r.running[e.Package][name]
	delete(r.running[e.Package], name)
	err := r.noteTime(e.Time.Sub(t.began), e.Package, name)
	if e.Action == "fail" {
		return errors.Join(err, r.explain(t, e, name))
	}
	for _, dir := range t.artifacts {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}

func (r *reporter) noteTime(took time.Duration, pkg, name string) error {
	times, err := os.OpenFile(filepath.Join(r.dir, "times"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(times, "%6.1f s  %s.%s\n", took.Seconds(), path.Base(pkg), name)
	return errors.Join(err, times.Close())
}

// explain prints all that is known of a failure at one go, since lanes share their output, and saves it.
func (r *reporter) explain(t *test, e event, name string) error {
	for _, dir := range t.artifacts {
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		for _, log := range logs {
			text, _ := os.ReadFile(log)
			lines := slices.Collect(bytes.Lines(text))
			fmt.Fprintf(&t.output, "The end of %s:\n%s", log, bytes.Join(lines[max(0, len(lines)-lastLines):], nil))
		}
	}
	t.output.WriteString(r.host.account(t.began, e.Time))
	saved := filepath.Join(r.dir, path.Base(e.Package)+"."+name+".log")
	fmt.Fprintf(r.out, "--- FAIL: %s, saved as %s\n%s", name, saved, &t.output)
	return os.WriteFile(saved, t.output.Bytes(), 0o644)
}
