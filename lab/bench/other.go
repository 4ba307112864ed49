//go:build !linux

package bench

import (
	"errors"
	"time"
)

var errNeedsLinux = errors.New("the bench reads /proc and measures UDP segmentation offload, so it runs on Linux only")

func apart(int, func() error) (func(), error) { return nil, errNeedsLinux }
func measureFloor() (time.Duration, error)    { return 0, errNeedsLinux }
func readUsage(int) (usage, error)            { return usage{}, errNeedsLinux }
