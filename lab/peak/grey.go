//go:build linux

package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A grey fault leaves the victim at work, but bad. Its run is watched for greyAfter, and everybody is to have a good picture from goodBy.
const greyAfter, goodBy = 25 * time.Second, 15 * time.Second

// greyFaults is how they are written, for the help and for errors.
const greyFaults = "loss:PERCENT, shape:MBPS, police:MBPS, flap:DOWN_SECONDS:UP_SECONDS, starve:SHARE_LEFT"

// parseFault returns the fault that --fault names.
func parseFault(ctx context.Context, text string) (fault, error) {
	if f, known := faults[text]; known {
		return f, nil
	}
	words, numbers := strings.Split(text, ":"), []float64{}
	for _, word := range words[1:] {
		n, err := strconv.ParseFloat(word, 64)
		if err != nil || !(n > 0) {
			return fault{}, fmt.Errorf("--fault %q: %q is not a number above zero", text, word)
		}
		numbers = append(numbers, n)
	}
	f := fault{grey: true}
	switch fmt.Sprint(words[0], len(numbers)) {
	case "loss1":
		lose := fmt.Sprintf("numgen random mod 1000 lt %.f drop", 10*numbers[0])
		f.inflict = func(*zones) error { return filterVictim(lose, lose) }
	case "police1":
		limit := fmt.Sprintf("limit rate over %.f kbytes/second drop", numbers[0]*1e6/8/1024)
		f.inflict = func(*zones) error { return filterVictim(limit, "accept") }
	case "shape1":
		f.inflict = func(*zones) error {
			return shell(fmt.Sprintf("tc -n relay%d qdisc add dev eth0 root tbf rate %vmbit burst 64k latency 50ms", victim, numbers[0]))
		}
	case "flap2":
		f.inflict = func(*zones) error { return flap(ctx, numbers[0], numbers[1]) }
	case "starve1":
		f.inflict = func(z *zones) error {
			z.cores[victim].leave(numbers[0] * z.cores[victim].left())
			return nil
		}
	default:
		return fault{}, fmt.Errorf("--fault %q is not kill, pause, cut, starve, none, %s", text, greyFaults)
	}
	return f, nil
}

// filterVictim applies a rule of nft to what the victim sends, and one to what it is sent. They see single packets, and not whole trains.
func filterVictim(from, toward string) error {
	return shell(fmt.Sprintf(`ip -n relay%[1]d link set eth0 gso_max_segs 1
nft 'table ip grey {
	chain from { type filter hook prerouting priority 0; iifname to%[1]d %[2]s; }
	chain toward { type filter hook postrouting priority 0; oifname to%[1]d %[3]s; }
}'`, victim, from, toward))
}

// flap cuts the victim off for down seconds in every down+up, until ctx ends.
func flap(ctx context.Context, down, up float64) error {
	if err := filterVictim("drop", "drop"); err != nil {
		return err
	}
	wait := func(seconds float64) bool {
		select {
		case <-time.After(time.Duration(seconds * float64(time.Second))):
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	go func() {
		for wait(down) && shell("nft delete table ip grey") == nil && wait(up) && filterVictim("drop", "drop") == nil {
		}
	}()
	return nil
}
