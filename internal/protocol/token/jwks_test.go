package token

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func jwk(key any, use string) string {
	return string(testkit.Must(jose.JSONWebKey{Key: key, Use: use}.MarshalJSON()))
}

func jwks(keys ...string) string { return ` {"keys": [` + strings.Join(keys, ",") + `]}` }

func TestAJWKSGivesItsSigningKeysAndNoOthers(t *testing.T) {
	for method, key := range map[jwt.SigningMethod]crypto.Signer{
		jwt.SigningMethodEdDSA: NewSigner().key,
		jwt.SigningMethodES256: testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
		jwt.SigningMethodRS256: testkit.Must(rsa.GenerateKey(rand.Reader, 2048)),
	} {
		text := testkit.Must(jwt.NewWithClaims(method, jwt.MapClaims{"aud": audience, "exp": 99}).SignedString(key))
		for use, want := range map[string]error{"": nil, "sig": nil, "enc": ErrUntrusted} {
			set := jwks(`{"kty": "AKP"}`, `{"kty": "oct", "k": "AAAA"}`, jwk(NewSigner().key.Public(), ""), jwk(key.Public(), use))
			if _, err := testkit.Must(ParseKeys([]byte(set))).Check(text, time.Unix(0, 0)); err != want {
				t.Errorf("%s for %q: %v, want %v", method.Alg(), use, err, want)
			}
		}
	}
}

func TestABadJWKSIsExplained(t *testing.T) {
	good := jwk(NewSigner().key.Public(), "")
	for text, want := range map[string]string{
		jwks(good)[:40]:                  "cut off",
		good:                             "no JWKS",
		`{"jwks_uri": "https://x.test"}`: "https://x.test",
		jwks(jwk(NewSigner().key, "")):   "private",
		jwks(good, `{"kty": "RSA"}`):     "key 2",
		jwks(`{"kty": "oct"}`):           "no key for signatures",
		jwks(slices.Repeat([]string{good}, maxJWKS+1)...): "at most",
	} {
		if _, err := ParseKeys([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s: %v, want %q", text, err, want)
		}
	}
}
