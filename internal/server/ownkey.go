package server

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/durable"
)

// ownSecretFile has what a relay with no cluster secret proves itself with.
const ownSecretFile = "proof.key"

// ownSecret returns one that outlasts a restart, since pages hold the relay to it. It is empty if the relay needs none, or can keep none.
func (s *Server) ownSecret() token.Secret {
	if s.config.Open || s.state.dir == "" {
		return ""
	}
	path := filepath.Join(s.state.dir, ownSecretFile)
	secret, _ := os.ReadFile(path) // one that cannot be read is replaced
	if len(secret) == 0 && s.config.Secret == "" {
		if s.state.former != "" {
			secret, _ = os.ReadFile(filepath.Join(s.state.former, ownSecretFile))
		}
		secret = []byte(cmp.Or(string(secret), rand.Text()))
		if err := durable.Replace(path, func(w io.Writer) error { _, err := w.Write(secret); return err }); err != nil {
			s.log.Warn("pages on http:// cannot tell this relay from another that takes its port", "error", err)
			return ""
		}
	}
	return token.Secret(secret)
}

// withMarks adds those that a request asks for. They depend on whether the page has dialled this relay's own name, so no other relay can lend them.
func withMarks(proof token.Proof, key token.ProofKey, secrets token.Secrets, asked url.Values) token.Proof {
	if asked.Has("next") {
		at := fmt.Sprintf("page %q %t ", asked.Get("origin"), asked.Get("origin") == proof.Relay)
		proof.Marks, proof.NextMarks = secrets.Marks(at+asked.Get("challenge")), secrets.Marks(at+asked.Get("next"))
		// After a rollback this relay gives no marks, but the same signature.
		proof.NextMarks = append(proof.NextMarks, base64.StdEncoding.EncodeToString(key.Prove(asked.Get("next"), proof.Relay, false).Signature))
	}
	return proof
}
