package server

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/internal/relay"
)

func TestTheOperatorIsToldOfAnImpairmentOnce(t *testing.T) {
	var log strings.Builder
	s := &Server{log: slog.New(slog.NewTextHandler(&log, nil))}
	well := relay.Snapshot{Load: relay.Load{Ready: true}}
	bad := relay.Snapshot{Load: relay.Load{Health: &health.Report{Impaired: health.PacketLoss}}, Hold: 40 * time.Second, Egress: 250 * units.Mbps}
	story := []relay.Snapshot{well, well, bad, bad, well, well}
	for i := range story[1:] {
		s.tellOfHealth(story[i], story[i+1])
	}
	lines := strings.Split(strings.TrimSpace(log.String()), "\n")
	if len(lines) != 2 || !strings.Contains(lines[0], "ready=false hold=40s") || !strings.Contains(lines[1], "no longer impaired") {
		t.Errorf("the log is %q", lines)
	}
	m := metrics{}
	m.health(bad, units.Gbps)
	if causes, used := m["impaired"].values, m["egress_used_ratio"].values; causes["packet_loss"] != 1 || causes["cpu"] != 0 || used[""] != 0.25 {
		t.Errorf("the metrics are %v and %v", causes, used)
	}
}
