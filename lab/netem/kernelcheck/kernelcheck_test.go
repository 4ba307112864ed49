package main

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestTheShaperDropsAndDelaysEachPacketAsTBFDid(t *testing.T) {
	runs, err := load[shaping]("testdata/tbf.jsonl")
	if err != nil || len(runs) != len(shapings()) {
		t.Fatalf("%d runs, %v; run scripts/netem-check", len(runs), err)
	}
	for _, s := range runs {
		// The kernel's timer is a tenth of a millisecond late, and now and then much more.
		if a := s.replay(); a.disputed > 0 || quantile(a.errors, 0.95) > 0.25 {
			t.Errorf("%s: %d packets dropped by one alone; departures %.2f ms apart", s.Load, a.disputed, quantile(a.errors, 0.95))
		}
	}
}

func TestEachFlavourLoadsALinkAsTheKernelsDid(t *testing.T) {
	runs, err := load[download]("testdata/tcp.jsonl")
	if err != nil || len(runs) != len(downloads()) {
		t.Fatalf("%d runs, %v; run scripts/netem-check", len(runs), err)
	}
	for _, d := range runs {
		t.Run(fmt.Sprintf("%d of %s beside %v on %s", d.Flows, d.Flavour, d.Video, d.Link), func(t *testing.T) {
			t.Parallel()
			model, err := d.model()
			if err != nil {
				t.Fatal(err)
			}
			near := func(what string, got, want, share, slack float64) {
				if math.Abs(got-want) > share*want+slack {
					t.Errorf("%s is %.2f, and the kernel's was %.2f", what, got, want)
				}
			}
			kernel := d.Kernel
			near("the rate", model.Mbps, kernel.Mbps, 0.02, 0.4)
			near("fairness", model.Fairness, kernel.Fairness, 0, 0.05)
			// Several BBR flows lose what their windows hold beyond the buffer. The model's
			// windows are a little small, and so that remainder is far too small.
			if d.Flavour != "bbr" || d.Flows == 1 || model.Loss > kernel.Loss {
				near("loss", model.Loss, kernel.Loss, 0.2, 0.1)
			}
			near("the median queue", model.Queue[1], kernel.Queue[1], 0.15, 12)
			near("the queue's peak", model.Queue[2], kernel.Queue[2], 0.15, 8)
			if d.Flavour != "bbr" && !strings.Contains(d.Link, "loss") { // else there is no sawtooth
				near("the period", model.Period, kernel.Period, 0.25, 1.5)
			}
		})
	}
}

func TestSeveralBBRFlowsLoseAsMuchAsTheKernelsDid(t *testing.T) {
	if testkit.KnownBug(t, `loss is [\d.]+, and the kernel's was`) {
		return
	}
	for _, d := range testkit.Must(load[download]("testdata/tcp.jsonl")) {
		if d.Flavour != "bbr" || d.Flows == 1 {
			continue
		}
		if model := testkit.Must(d.model()); math.Abs(model.Loss-d.Kernel.Loss) > 0.65*d.Kernel.Loss+0.1 {
			t.Fatalf("%d flows on %s: loss is %.2f, and the kernel's was %.2f", d.Flows, d.Link, model.Loss, d.Kernel.Loss)
		}
	}
}
