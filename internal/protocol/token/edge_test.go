package token

import (
	"strings"
	"testing"
	"time"
)

func TestATokenIsGoodEitherAtTheClusterOrAtOneEdge(t *testing.T) {
	signer, now := NewSigner(), time.Now()
	keys, _ := ParseKeys(signer.PublicPEM())
	for _, tc := range []struct{ madeFor, shownAt, refusal string }{
		{"", "", ""},
		{"ship", "ship", ""},
		{"ship", "", "good only at an edge"},
		{"ship", "office", "--at office"},
		{"", "ship", "--at ship"},
	} {
		text, _ := signer.Sign("ann", Grant{Watch: []string{"*"}, At: tc.madeFor}, now.Add(time.Hour))
		pass, err := keys.CheckAt(tc.shownAt, text, now)
		if pass.MayWatch("cam") != (tc.refusal == "") || err != nil && !strings.Contains(err.Error(), tc.refusal) {
			t.Errorf("%+v: got %+v, %v", tc, pass, err)
		}
	}
}

func TestAnEdgesOwnTokenIsNarrow(t *testing.T) {
	for _, grant := range []Grant{{Edge: "ship", Operate: true}, {Edge: "ship", At: "ship"}, {Edge: "a ship"}, {At: "ship/in"}} {
		if _, err := NewSigner().Sign("ship", grant, time.Now().Add(time.Hour)); err == nil {
			t.Errorf("%+v was signed", grant)
		}
	}
}
