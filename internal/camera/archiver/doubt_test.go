package archiver

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

func TestADoubtNeverHidesALossNorPassesForOne(t *testing.T) {
	flaw := func(cause archive.Cause, from, to int) archive.Flaw {
		return archive.Flaw{Cause: cause, From: time.Duration(from) * second, To: time.Duration(to) * second}
	}
	const open = int(archive.MaxPieceLength / second)
	for _, tc := range []struct {
		rule       string
		told, want []archive.Flaw
	}{
		{"a doubt stays one", []archive.Flaw{flaw(archive.Doubt, 1, 0), flaw(archive.Doubt, 2, 0)}, []archive.Flaw{flaw(archive.Doubt, 1, open)}},
		{"a loss ends a doubt", []archive.Flaw{flaw(archive.Doubt, 1, 0), flaw(archive.Loss, 2, 0)}, []archive.Flaw{flaw(archive.Doubt, 1, 2), flaw(archive.Loss, 2, open)}},
		{"an earlier loss replaces it", []archive.Flaw{flaw(archive.Doubt, 2, 0), flaw(archive.Loss, 1, 0)}, []archive.Flaw{flaw(archive.Loss, 1, open)}},
		{"a doubt does not end a loss", []archive.Flaw{flaw(archive.Loss, 1, 0), flaw(archive.Doubt, 2, 0)}, []archive.Flaw{flaw(archive.Loss, 1, open)}},
	} {
		var d draft
		for _, f := range tc.told {
			d.damage(f.From, f.Cause)
		}
		if got := append(d.past, d.loss()); !slices.Equal(got, tc.want) {
			t.Errorf("%s: it has %v", tc.rule, got)
		}
	}
}
