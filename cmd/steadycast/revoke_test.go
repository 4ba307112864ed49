package main

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

func TestAnIDRevokesWhatItIsTheIDOf(t *testing.T) {
	for id, want := range map[string]revocation.Kind{
		"J3T3UD7GXNYN":                         revocation.Token,
		"3f2b8c1e-5d4a-4b6f-9e7d-1a2b3c4d5e6f": revocation.Token,
		"drone-1-1a7k3m9qx":                    revocation.StreamKey,
	} {
		if e, err := (&revokeCommand{ID: id}).entry(); err != nil || e.Kind != want || e.ID != id {
			t.Errorf("--id %s revokes %+v, with the error %v; want a %s", id, e, err, want)
		}
	}
}
