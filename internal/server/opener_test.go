package server

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAPublisherKeepsNoRevokedNameThroughARenewal(t *testing.T) {
	revoked := revocation.Of(revocation.Entry{Kind: revocation.Token, ID: "first"})
	for name, ended := range map[string]int{"contractor": 0, "spare": 1} {
		ss := newSessions()
		key := ss.add(resource{id: 1, key: "k", request: session.Request{Role: session.Publish}, pass: token.Pass{ID: "first", Subject: "contractor"}})
		ss.renew(key, token.Pass{ID: "second", Subject: name}, "")
		if got := ss.openedBy(revoked.Revokes); len(got) != ended {
			t.Errorf("renewed as %s, %d sessions end", name, len(got))
		}
	}
}
