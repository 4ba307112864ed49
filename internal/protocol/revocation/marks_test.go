package revocation

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAMarkIsRevokedJustIfItsTokenIs(t *testing.T) {
	list := Of(Entry{Kind: Token, ID: "one"}, Entry{Kind: Name, ID: "ada", At: 100}, Entry{Kind: StreamKey, ID: "key"})
	marks := list.Marks(token.Secrets{"new", "old"})
	for _, id := range []string{"one", "two", "ada", "key"} {
		for _, name := range []string{"", "ada", "ben", "one"} {
			for _, issued := range []time.Time{{}, time.Unix(100, 0), time.Unix(101, 0)} {
				pass := token.Pass{ID: id, Subject: name, Issued: issued}
				if want := list.Revokes(pass); marks.Revokes(MarkOf("new", pass)) != want || marks.Revokes(MarkOf("old", pass)) != want {
					t.Errorf("%+v is revoked: %v, and its mark says otherwise", pass, want)
				}
				if guess := MarkOf("a guess", pass); marks.Revokes(guess) || strings.Contains(guess, id) {
					t.Errorf("%+v can be recognised without the secret", pass)
				}
			}
		}
	}
	for _, other := range []string{"", "..", "0123456789ab"} {
		if marks.Revokes(other) {
			t.Errorf("%q is revoked", other)
		}
	}
}
