// Kernelcheck sets the link model beside the real thing: its shaper beside Linux's
// tbf, and its Reno, CUBIC and BBR beside Linux's. It needs a network namespace of
// its own, which scripts/netem-check makes.
//
// What the kernel did is kept in testdata, where the tests hold the model to it.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
)

func main() {
	dir := flag.String("dir", "lab/netem/kernelcheck/testdata", "where the kernel's figures are kept")
	// Measuring holds the model to this kernel, a gain that has no figure. It is off because it needs a namespace, and
	// replaces what the tests go by. Turn it on, by scripts/netem-check, for a new kernel or a new case. See
	// journal/decisions/lab/links-beside-the-kernel.md.
	measure := flag.Bool("measure", false, "measure the kernel first, and replace those figures")
	flag.Parse()
	log.SetFlags(0)
	err := errors.Join(
		compare(filepath.Join(*dir, "tbf.jsonl"), *measure, measureShapers, printShapers),
		compare(filepath.Join(*dir, "tcp.jsonl"), *measure, measureDownloads, printDownloads),
	)
	if err != nil {
		log.Fatal(err)
	}
}

func compare[T any](file string, afresh bool, measure func() ([]T, error), show func([]T) error) error {
	if afresh {
		runs, err := measure()
		if err != nil {
			return err
		}
		if err := save(file, runs); err != nil {
			return err
		}
	}
	runs, err := load[T](file)
	if err != nil {
		return err
	}
	return show(runs)
}

func save[T any](file string, runs []T) error {
	var text []byte
	for _, run := range runs {
		line, err := json.Marshal(run)
		if err != nil {
			return err
		}
		text = fmt.Appendf(text, "%s\n", line)
	}
	return os.WriteFile(file, text, 0o644)
}

func load[T any](file string) (runs []T, err error) {
	f, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for lines := json.NewDecoder(f); lines.More(); {
		var run T
		if err := lines.Decode(&run); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		runs = append(runs, run)
	}
	return runs, nil
}
