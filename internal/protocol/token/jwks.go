package token

import (
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"
	josejson "github.com/go-jose/go-jose/v4/json"
)

// maxJWKS bounds the keys of a set, since a token that none has signed is checked against each.
const maxJWKS = 64

var (
	// ErrPassedOver is for a set of keys that is whole, and so withdraws every key that it lacks, though some of its own cannot be used.
	ErrPassedOver = errors.New("some of the keys cannot be used")
	// ErrTooManyKeys is one reason for that.
	ErrTooManyKeys = fmt.Errorf("a relay takes %d keys for signatures at most", maxJWKS)
)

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
	}
	var why error
	for i, raw := range set.Keys {
		if public, err := parseJWK(raw); err != nil {
			why = fmt.Errorf("key %d: %w", i+1, err)
		} else if public != nil {
			keys = append(keys, key{keyID(public), public})
		}
	}
	switch {
	case len(keys) > maxJWKS:
		keys, why = keys[:maxJWKS], ErrTooManyKeys
	case why == nil && len(keys) == 0 && len(set.Keys) > 0:
		why = errors.New("it has no key for signatures by EdDSA, ES256 or RS256")
	case why == nil:
		return keys, nil
	}
	return keys, fmt.Errorf("%w: %w", ErrPassedOver, why)
}

// parseJWK returns nil for a key that is for another use or algorithm.
func parseJWK(raw []byte) (crypto.PublicKey, error) {
	// The library would refuse a key for a fault in a member that is not needed, such as x5t.
	var k struct {
		Kty string   `json:"kty"`
		Crv string   `json:"crv,omitempty"`
		Use string   `json:"use,omitempty"`
		Alg string   `json:"alg,omitempty"`
		Ops []string `json:"key_ops,omitempty"`
		X   string   `json:"x,omitempty"`
		Y   string   `json:"y,omitempty"`
		N   string   `json:"n,omitempty"`
		E   string   `json:"e,omitempty"`
		D   string   `json:"d,omitempty"`
	}
	if err := josejson.Unmarshal(raw, &k); err != nil {
		return nil, err
	}
	switch algorithm := algorithms[[2]string{k.Kty, k.Crv}]; {
	case algorithm == "", k.Alg != "" && k.Alg != algorithm, k.Use != "" && k.Use != "sig", k.Ops != nil && !slices.Contains(k.Ops, "verify"):
		return nil, nil
	case k.D != "":
		return nil, errors.New("it is private; a relay wants only public keys")
	}
	var jwk jose.JSONWebKey
	needed, err := json.Marshal(k)
	if err == nil {
		err = jwk.UnmarshalJSON(needed)
	}
	return jwk.Key, err
}
