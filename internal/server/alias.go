package server

import (
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/overview"
)

// findAliases asks each peer that seems to have lost the Bus for its name. An address that is never heard
// there, and yet answers, may only be another for some relay: its old --url, or how --peers spells it.
func (s *Server) findAliases() {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for genuine := map[session.Address]bool{}; ; {
		select {
		case <-tick.C:
		case <-s.life.Done():
			return
		}
		astray := s.sample.Load().snapshot.Astray
		maps.DeleteFunc(genuine, func(peer session.Address, _ bool) bool { return !slices.Contains(astray, peer) })
		for _, peer := range astray {
			var report overview.Report
			if genuine[peer] || s.askPeer(s.life, peer, "/peer/report", url.Values{"limit": {"0"}}, &report) != nil {
				continue
			}
			if genuine[peer] = report.Relay.Address == peer; !genuine[peer] {
				ask(s.life, s, func(r *relay.Relay, _ units.Instant) bool { r.NoteAlias(peer, report.Relay.Address); return true })
			}
		}
		if len(astray) > 0 && !s.sample.Load().snapshot.Isolated {
			s.canvassed(false, false, astray, nil) // so that its dead cameras are forgotten though nobody asks for a list
		}
	}
}
