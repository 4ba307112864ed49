package server

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
)

// identifyPublisher adds to a publisher's request what its verified token says of it.
func (s *Server) identifyPublisher(want *session.Request, r *http.Request, pass token.Pass) {
	want.Name, want.Rank = pass.Subject, pass.Rank
	if !want.Steered {
		want.Badge = session.Badge{Token: digest(bearer(r)), Holder: digest(pass.Subject)}
	}
	if pass.BadRank {
		s.log.Warn("a token's rank counts as 0; write it as a whole number from 0 to 4294967295", "camera", want.Camera, "name", pass.Subject)
	}
}

// digest is short, and tells nothing of a token to those who hear it. Only that of nothing is zero.
func digest(text string) uint32 {
	if text == "" {
		return 0
	}
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint32(sum[:]) | 1
}

// seal returns relay.Config.Seal. Without a secret anybody could work one out.
func (s *Server) seal() func(string) string {
	if s.config.Secret == "" {
		return nil
	}
	return func(text string) string {
		return sealAt(time.Now(), s.config.secrets(), text)
	}
}

// sealAt has marks for this period and the next, and two seals agree if they have a mark in common. So
// relays' clocks may differ by a period, and a publisher cannot repeat a rival's seal for more than two.
func sealAt(now time.Time, secrets token.Secrets, text string) string {
	const period = 5 * time.Minute
	var marks []string
	for _, at := range []time.Time{now, now.Add(period)} {
		marks = append(marks, secrets.Marks(fmt.Sprint(at.Truncate(period).Unix(), " ", text))...)
	}
	return strings.Join(marks, " ")
}

func (s *Server) logPublisherChange(camera string, from, to control.Publisher) {
	group := func(key string, p control.Publisher) slog.Attr {
		return slog.Group(key, "name", p.Name, "run", p.Run, "rank", p.Rank)
	}
	s.log.Info("a camera's publisher has changed", "camera", camera, group("from", from), group("to", to))
}

func (s *Server) logPublisherEnd(u relay.Unfit) {
	s.log.Warn("an encoder's session was ended, since its video cannot be shown", "session", u.Session, "camera", u.Camera, "why", u.Why)
}
