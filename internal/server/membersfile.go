package server

import (
	"context"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/durable"
	"github.com/steadycast/steadycast/internal/server/memberfile"
)

// openMembers tells the relay of the members and edges that the last process knew, before anybody is served.
func (s *Server) openMembers() {
	// --peers names relays that know the rest. With only NATS, nothing but the disk tells of a member that is silent.
	forgetful := (s.state.lost || s.state.dir != "") && len(s.namedPeers) == 0 && s.clustered()
	_ = s.endpoint.Do(s.life, func(units.Instant) { s.relay.Cluster().SetForgetful(forgetful) }) // it fails only as the relay stops
	if s.state.dir == "" {
		return
	}
	s.state.members = s.keepInFolder("members", func(dir string) durable.Copy { return memberfile.New(dir, s.recallMembers, s.noteMembers) }, 500*time.Millisecond)
	ctx, cancel := context.WithTimeout(s.life, diskPatience)
	defer cancel()
	s.state.members.AwaitLoad(ctx)
}

func (s *Server) recallMembers(known memberfile.Known, whole bool) {
	s.upstream.recallSpares(known.Upstream)
	s.gateways.recall(known.At, known.Gateways)
	for _, e := range known.Reports {
		s.edges.hear(known.At.Add(-time.Duration(e.HeardMs)*time.Millisecond), e)
	}
	_ = s.endpoint.Do(s.life, func(now units.Instant) {
		node := s.relay.Cluster()
		if node.RecallEdgeWords(now, known.Edges); s.clustered() {
			node.Merge(now, now, known.Relays)
			node.RecallTrueNames(now, known.TrueNames)
		}
		node.Await(now, known.Cameras.Live)
		if whole {
			node.SetForgetful(false)
		}
	})
}

// noteMembers returns what the relay knows or, once its loops have stopped, what it last knew. That may be nil.
func (s *Server) noteMembers() *memberfile.Known {
	known, err := askBeside(s.life, s, func(r *relay.Relay, now units.Instant) *memberfile.Known {
		node := r.Cluster()
		return &memberfile.Known{At: time.Now(), Relays: node.Records(now)[1:], TrueNames: node.TrueNames(), Edges: node.EdgeWords(now), Cameras: node.CameraNews()}
	})
	if err == nil {
		known.Reports, known.Upstream = s.edges.list(known.At), s.upstream.knownSpares()
		known.Gateways = s.gateways.list(known.At)
		s.state.known.Store(known)
	}
	return s.state.known.Load()
}

// saveMembers returns once an operator's word is on the disk, or that has failed, which raises the alert.
func (s *Server) saveMembers(ctx context.Context) {
	if s.state.members != nil {
		ctx, cancel := context.WithTimeout(ctx, peerPatience/2)
		defer cancel()
		_ = s.state.members.Flush(ctx)
	}
}
