package cluster

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func shipPass(id string, issued int64) token.Pass {
	return token.Pass{ID: id, Issued: time.Unix(issued, 0), Grant: token.Grant{Edge: "ship", Publish: []string{"*"}}}
}

func TestAnOldDiskDoesNotReplaceAnEdgesToken(t *testing.T) {
	old, renewed := shipPass("old", 1), shipPass("renewed", 2)
	for how, recall := range map[string]func(*member){
		"with no date":         func(m *member) { m.RecallEdges(m.world.now, []token.Pass{old}) },
		"by a clock that lags": func(m *member) { m.RecallEdgeWords(m.world.now, []EdgeWord{{Pass: old}}) },
	} {
		w := newWorld("a")
		stayed := w.members[0]
		stayed.HeardEdge(w.now, renewed, false)
		w.now = w.now.Add(2 * time.Hour)
		back := w.join("b")
		recall(back)
		back.Greet(w.now, "a")
		w.run(time.Second)
		for _, m := range w.members {
			m.ReviewEdges(func(p token.Pass) bool { return p.ID == old.ID })
			if silent := m.SilentEdges(w.now); len(silent) != 1 || silent[0].ID != renewed.ID {
				t.Errorf("recalled %s: %s has %v", how, m.self, silent)
			}
		}
	}
}

func TestAnEdgeIsKnownAgainOnceItsKeyIsBack(t *testing.T) {
	w := newWorld("a")
	m := w.members[0]
	m.HeardEdge(w.now, shipPass("only", 1), false)
	for _, lapsed := range []bool{true, false} {
		if m.ReviewEdges(func(token.Pass) bool { return lapsed }); (len(m.SilentEdges(w.now)) == 0) != lapsed {
			t.Errorf("lapsed: %v, and the silent edges are %v", lapsed, m.SilentEdges(w.now))
		}
	}
}

func TestAnEdgeThatOnlyWatchesIsKnownToAllAndLeavesNoCameraInDoubt(t *testing.T) {
	w := newWorld("a", "b")
	w.members[0].HeardEdge(w.now, token.Pass{Grant: token.Grant{Edge: "office"}}, false)
	w.run(time.Minute)
	if b := w.members[1]; len(b.KnownEdges(w.now)) != 1 || len(b.SilentEdges(w.now)) != 0 {
		t.Errorf("it knows %v", b.KnownEdges(w.now))
	}
}

func TestAnEdgeIsKnownWhileATokenThatItUsesIsGood(t *testing.T) {
	earlier, later := shipPass("earlier", 1), shipPass("later", 2)
	for rule, tc := range map[string]struct{ both, partial, known bool }{
		"each relay has its own":                {both: true, known: true},
		"the relay with the earlier is cut off": {partial: true, known: true},
		"both have been given the later":        {},
	} {
		w := newWorld("a", "b")
		for turn := range 10 {
			if turn == 0 || tc.both {
				w.members[0].HeardEdge(w.now, earlier, false)
			}
			w.members[0].HeardEdge(w.now, later, tc.partial)
			w.run(EdgeEvery)
		}
		w.run(time.Minute)
		w.join("c").RecallEdgeWords(w.now, w.members[1].EdgeWords(w.now))
		for _, m := range w.members {
			if m.ReviewEdges(func(p token.Pass) bool { return p.ID == later.ID }); (len(m.SilentEdges(w.now)) > 0) != tc.known {
				t.Errorf("%s: once that is revoked, %s has %v", rule, m.self, m.SilentEdges(w.now))
			}
		}
	}
}
