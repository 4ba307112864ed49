package main

import (
	"fmt"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// run runs a command line, whose words hold no spaces.
func run(format string, args ...any) error {
	words := strings.Fields(fmt.Sprintf(format, args...))
	if said, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", words, err, said)
	}
	return nil
}

// sleepUntil is finer than Go's timers, which count in whole milliseconds.
func sleepUntil(t time.Time) {
	for time.Until(t) > 0 {
		left := unix.NsecToTimespec(max(0, time.Until(t).Nanoseconds()))
		_ = unix.Nanosleep(&left, nil) // a signal only makes it go round again
	}
}
