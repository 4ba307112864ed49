package server

import (
	"context"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/overview"
)

func TestOperatorsAreNotAnsweredFromBeforeAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Server
		ask := s.sampled(func(context.Context, url.Values) (any, *problem) { return s.sample.Load(), nil })
		s.sample.Store(&sample{began: time.Now()})
		time.Sleep(15 * time.Second)
		if _, no := ask(t.Context(), nil); no != stuck {
			t.Errorf("with no sample since, it refuses with %v", no)
		}
		next := &sample{began: time.Now()}
		time.AfterFunc(50*time.Millisecond, func() { s.sample.Store(next) })
		if answer, no := ask(t.Context(), nil); answer != next {
			t.Errorf("it does not wait for the next: %v", no)
		}
	})
}

func TestAPageOfViewersNamesAnEdgeThatReportsToNoneOfItsRelays(t *testing.T) {
	var s Server
	s.addrs.URL = "https://a"
	s.sample.Store(&sample{snapshot: relay.Snapshot{
		Load: relay.Load{Address: s.addrs.URL}, Peers: []relay.Load{{Address: "https://b"}}, KnowsAll: true,
		Edges: []cluster.EdgeWord{{Pass: token.Pass{Grant: token.Grant{Edge: "ship"}}}},
	}})
	if rows := s.gather(t.Context(), url.Values{"relays": {"1"}}).Edges; len(rows) > 0 {
		t.Errorf("a page of the cluster has the blank rows %+v", rows)
	}
	page := s.gather(t.Context(), url.Values{"relays": {"1"}, "only": {"viewers"}})
	if list := page.ViewerList(); list.Next == "" || list.Complete || !slices.Equal(list.Edges, []string{"ship"}) {
		t.Errorf("the first is %+v", list)
	}
}

func TestASeatThatWaitsForAnotherRelaysViewerIsNoViewer(t *testing.T) {
	var sm sample
	sm.snapshot.Viewers = 2
	sm.viewers = sm.viewers.Next(time.Now(), "a", []relay.ViewerState{{Session: 1}}, func(session.ID) (string, string) { return "", "" })
	if got := sm.report(overview.Filter{Name: "nobody"}).Relay.Viewers; got != 1 {
		t.Errorf("it reports %d", got)
	}
}
