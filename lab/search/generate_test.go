package search

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// A fault test and the journal's figures rest on what these seeds give.
func TestASeedOfASearchAlwaysGivesTheSamePlan(t *testing.T) {
	for scope, want := range map[Scope]string{
		{}:                              "c922d32bba82707b",
		{Shared: true}:                  "b0da7534fa8afd4b",
		{Faults: true}:                  "1b9060cb868099bc",
		{Shared: true, Faults: true}:    "f5e06b66b240d9cc",
		{Cluster: true}:                 "7c774ecaf669ad39",
		{Uplinks: true}:                 "93afeb38e00549d4",
		{Encoders: true}:                "f92b4daa37155267",
		{Crowds: true}:                  "b2215ef453b7c1e2",
		{Crowds: true, Told: Addresses}: "fce6ccfab07fbcbd",
		{Crowds: true, Told: Capacity}:  "b27b40b3cbd00598",
	} {
		if got := digest(func(seed uint64) Plan { return Generate(seed, scope) }); got != want {
			t.Errorf("%+v: the plans hash to %s, and not %s", scope, got, want)
		}
	}
}

func digest(plan func(seed uint64) Plan) string {
	hash := sha256.New()
	for seed := range uint64(500) {
		p := plan(seed)
		fmt.Fprintln(hash, p, p.Labels)
	}
	return fmt.Sprintf("%.8x", hash.Sum(nil))
}
