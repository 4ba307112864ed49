package feed

import "testing"

func TestAProofCarriesThePathsLossesRoughly(t *testing.T) {
	old, next := guard{losses: losses{packets: 5000, runs: 50, lost: 100}}, guard{}
	rest := next.resume(old.save([]byte("link")))
	if runs, burst := next.runs/next.packets, next.lost/next.runs; string(rest) != "link" || runs < 0.007 || runs > 0.014 || burst != 2 {
		t.Errorf("1%% in twos came back as %.2f%% in runs of %.1f, after %q", 100*runs, burst, rest)
	}
}
