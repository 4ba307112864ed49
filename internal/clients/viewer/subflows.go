package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// subflows is the further connections that a viewer on a WebSocket keeps, where its path loses packets.
// Only a relay's kernel sees those losses, so the viewer does as the active relay asks.
type subflows struct {
	shell  session.SubflowDialer // nil if it can open none
	wanted int
}

// hear takes the active relay's request.
func (s *subflows) hear(l *failover.Line, body []byte) {
	if asked, err := control.ParseSubflows(body); err == nil && s.suit(l) {
		s.wanted = min(max(asked.Count, 0), session.MaxSubflows)
		s.shell.KeepSubflows(l.Session, s.wanted)
	}
}

// prepare opens them on a line that may soon carry the video. Its relay would learn of the losses only from a freeze.
func (s *subflows) prepare(l *failover.Line) {
	if s.wanted > 0 && s.suit(l) {
		s.shell.KeepSubflows(l.Session, s.wanted)
	}
}

// opening returns how long that takes: three round trips each. A drain cannot wait for all of a far viewer's.
func (s *subflows) opening(l *failover.Line) time.Duration {
	const longest = 2 * time.Second
	if !s.suit(l) {
		return 0
	}
	return min(time.Duration(s.wanted)*l.RTT()*7/2, longest)
}

func (s *subflows) suit(l *failover.Line) bool { return s.shell != nil && l.Terms.WebSocket }

// Send implements session.Sender, for feedback. On one connection, a report that was lost would hold up the next few.
func (s *subflows) Send(id session.ID, head, body []byte) {
	s.shell.Spread(id, append(head, body...))
}

// feedbackOn returns what sends a line's feedback.
func (v *Viewer) feedbackOn(l *failover.Line) session.Sender {
	if v.subflows.suit(l) {
		return &v.subflows
	}
	return v.shell
}
