package health

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestAShortageOfCPUThatManyShareImpairsNobody(t *testing.T) {
	region := func(troubled int, report Report) (r Region) {
		for i := range 20 {
			r = append(r, Peer{Ready: true, Report: &Report{}})
			if i < troubled {
				r[i].Report = &report
			}
		}
		return r
	}
	now := units.Instant(time.Hour)
	m := NewMonitor(now)
	for range window {
		m.Note(now, Sample{Short: true, Behind: true})
	}
	for _, step := range []struct {
		rule   string
		region Region
		want   Cause
	}{
		{"not while over a fifth of its peers are short too", region(5, Report{Suspects: CPU}), ""},
		{"but if fewer are", region(4, Report{Suspects: CPU}), CPU},
		{"it stays so though more become short, as they may by taking its viewers", region(9, Report{Suspects: CPU}), CPU},
		{"but not if as many have called themselves impaired", region(5, Report{Suspects: CPU, Impaired: CPU}), ""},
	} {
		if m.Judge(now, step.region); m.Impaired() != step.want {
			t.Errorf("%s: impaired = %q", step.rule, m.Impaired())
		}
	}
}
