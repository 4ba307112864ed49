package token

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestATokensRank(t *testing.T) {
	signer := NewSigner()
	keys := testkit.Must(ParseKeys(signer.PublicPEM()))
	issued := func(rank any) string {
		claims := jwt.MapClaims{"aud": audience, "exp": now.Unix() + 1, "publish": []string{"drone"}, "rank": rank}
		return testkit.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(signer.key))
	}
	signed := func(rank uint32) string {
		return testkit.Must(signer.Sign("", Grant{Publish: []string{"drone"}, Rank: rank}, now.Add(time.Second)))
	}
	for _, tc := range []struct {
		rule, token string
		rank        uint32
		bad         bool
	}{
		{"it is 0 if there is none", signed(0), 0, false},
		{"ours is read", signed(7), 7, false},
		{"and a firm's own", issued(uint32(1<<32 - 1)), 1<<32 - 1, false},
		{"a claim that means something else leaves the token good", issued("sergeant"), 0, true},
		{"a negative one does not wrap", issued(-1), 0, true},
		{"nor one that is too large", issued(int64(1<<32 + 1)), 0, true},
	} {
		if pass, err := keys.Check(tc.token, now); err != nil || !pass.MayPublish("drone") || pass.Rank != tc.rank || pass.BadRank != tc.bad {
			t.Errorf("%s: got %+v, %v", tc.rule, pass, err)
		}
	}
}
