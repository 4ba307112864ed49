package whip

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAClientTakesANewClusterKeyOnlyOnTheOldOnesWord(t *testing.T) {
	const relay = "http://relay"
	old, next, foreign := token.NewSecret(), token.NewSecret(), token.NewSecret()
	proof := func(secrets ...token.Secret) token.Proof {
		return token.Secrets(secrets).ProofKey().Prove("", relay, true)
	}
	borrowed := proof(foreign)
	borrowed.Endorsement = proof(next, old).Endorsement
	client := TrustGiven([]session.Address{relay}, true)
	for _, step := range []struct {
		rule  string
		trust *Trust
		proof token.Proof
		want  error
	}{
		{"the first answer introduces a key", client, proof(old), nil},
		{"another is foreign", client, proof(next), errForeign},
		{"whichever stranger endorses it", client, proof(next, foreign), errForeign},
		{"an endorsement fits no other key", client, borrowed, errForeign},
		{"the old key's word counts", client, proof(next, old), nil},
		{"and is remembered", client, proof(next), nil},
		{"but not with a relay", TrustSecret(old, true), proof(next, old), errForeign},
	} {
		if err := step.trust.accept(relay, step.proof); err != step.want {
			t.Errorf("%s: %v", step.rule, err)
		}
	}
}
