package token

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// issued returns a token with just these claims, as a firm's own issuer might make it, and the keys for it.
func issued(claims string) (string, Keys) {
	s, encode := NewSigner(), base64.RawURLEncoding.EncodeToString
	text := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode([]byte(`{"aud":"steadycast",`+claims+`}`))
	return text + "." + encode(testkit.Must(jwt.SigningMethodEdDSA.Sign(text, s.key))), Keys{{"k", s.key.Public()}}
}

func TestClaimsAreMatchedByTheirExactNames(t *testing.T) {
	text, keys := issued(`"exp":99,"jti":"a","operate":false,"Operate":true,"WATCH":["*"],"JTI":"b"`)
	if pass, err := keys.Check(text, time.Unix(50, 0)); err != nil || pass.Operate || pass.MayWatch("x") || pass.ID != "a" || testkit.Must(Inspect(text)).ID != "a" {
		t.Errorf("got %+v, %v", pass, err)
	}
	text, keys = issued(`"exp":9,"EXP":99`)
	if _, err := keys.Check(text, time.Unix(50, 0)); err != ErrExpired {
		t.Errorf("with a later EXP: %v", err)
	}
}

func TestAPassCanBeEncodedWhateverItsDates(t *testing.T) {
	for _, dates := range []string{`"exp":1800000000000`, `"exp":253402300799`, `"exp":99,"iat":1800000000000`, `"exp":99,"iat":-1e12`, `"exp":99,"iat":1e300`} {
		text, keys := issued(dates)
		pass := testkit.Must(keys.Check(text, time.Unix(50, 0)))
		pass.Expires = pass.Expires.In(time.FixedZone("", 14*3600))
		if _, err := json.Marshal(pass); err != nil || !pass.Issued.IsZero() {
			t.Errorf("%s: %v, and issued %v", dates, err, pass.Issued)
		}
	}
}

func TestATokenThatIsWrappedIntoLinesKeepsItsID(t *testing.T) {
	text, _ := issued(`"exp":99`)
	for _, gap := range []string{"\n", "\r\n", "\n  "} {
		if got, err := Inspect(text[:30] + gap + text[30:]); err != nil || got.ID != testkit.Must(Inspect(text)).ID {
			t.Errorf("with %q: %q, %v", gap, got.ID, err)
		}
	}
}

func TestOneOddKeySpoilsNoOther(t *testing.T) {
	good := jwk(NewSigner().key.Public(), "")
	for odd, want := range map[string]int{`{"kty": "RSA"}`: 1, `7`: 1, jwk(NewSigner().key, ""): 1, strings.Replace(good, "{", `{"x5t":"AA==",`, 1): 2} {
		if keys, _ := ParseKeys([]byte(jwks(odd, good))); len(keys) != want {
			t.Errorf("beside %s, %d keys are taken", odd, len(keys))
		}
	}
}
