package token

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"
)

// maxJWKS bounds the keys of a set, since a token that none has signed is checked against each.
const maxJWKS = 64

// algorithms has the one that is taken for each type of key and curve.
var algorithms = map[[2]string]string{{"OKP", "Ed25519"}: "EdDSA", {"EC", "P-256"}: "ES256", {"RSA", ""}: "RS256"}

// parseJWKS reads a JSON Web Key Set (RFC 7517). Keys for other uses and algorithms are passed over, as its §5 says.
func parseJWKS(text []byte) (keys Keys, err error) {
	var set struct {
		Keys []json.RawMessage `json:"keys"`
		URI  string            `json:"jwks_uri"`
	}
	switch err := json.Unmarshal(text, &set); {
	case err != nil:
		return nil, fmt.Errorf("the JWKS is cut off or damaged: %w", err)
	case set.Keys == nil && set.URI != "":
		return nil, fmt.Errorf("this is an issuer's discovery document; give its jwks_uri, %.200q", set.URI)
	case set.Keys == nil:
		return nil, errors.New(`this JSON is no JWKS, which has the form {"keys": [...]}`)
	case len(set.Keys) > maxJWKS:
		return nil, fmt.Errorf("the JWKS has %d keys, and a relay takes %d at most", len(set.Keys), maxJWKS)
	}
	for i, raw := range set.Keys {
		var about struct {
			Kty, Crv, Use, Alg string
			Ops                []string `json:"key_ops"`
		}
		if err := json.Unmarshal(raw, &about); err != nil {
			return nil, fmt.Errorf("key %d of the JWKS: %w", i+1, err)
		}
		algorithm := algorithms[[2]string{about.Kty, about.Crv}]
		if algorithm == "" || about.Alg != "" && about.Alg != algorithm || about.Use != "" && about.Use != "sig" || about.Ops != nil && !slices.Contains(about.Ops, "verify") {
			continue
		}
		var jwk jose.JSONWebKey
		if err := jwk.UnmarshalJSON(raw); err != nil {
			return nil, fmt.Errorf("key %d of the JWKS: %w", i+1, err)
		}
		switch jwk.Key.(type) {
		case ed25519.PublicKey, *ecdsa.PublicKey, *rsa.PublicKey:
			keys = append(keys, key{keyID(jwk.Key), jwk.Key})
		default:
			return nil, fmt.Errorf("key %d of the JWKS is private; a relay wants only public keys", i+1)
		}
	}
	if len(keys) == 0 && len(set.Keys) > 0 {
		return nil, errors.New("the JWKS has no key for signatures by EdDSA, ES256 or RS256")
	}
	return keys, nil
}
