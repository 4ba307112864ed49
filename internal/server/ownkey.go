package server

import (
	"cmp"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/durable"
)

// ownSecretFile has what a relay with no cluster secret proves itself with.
const ownSecretFile = "proof.key"

// ownProofKey returns a key that no stranger can work out, and that outlasts a restart, since pages hold the relay to it.
// A lone relay that can keep none has only anybody's. That one endorses its own, for pages that were open before it had it.
func (s *Server) ownProofKey() token.ProofKey {
	if s.config.Secret != "" || s.config.Open || s.state.dir == "" {
		return s.config.secrets().ProofKey()
	}
	path := filepath.Join(s.state.dir, ownSecretFile)
	secret, _ := os.ReadFile(path) // one that cannot be read is replaced
	if len(secret) == 0 {
		if s.state.former != "" {
			secret, _ = os.ReadFile(filepath.Join(s.state.former, ownSecretFile))
		}
		secret = []byte(cmp.Or(string(secret), rand.Text()))
		if err := durable.Replace(path, func(w io.Writer) error { _, err := w.Write(secret); return err }); err != nil {
			s.log.Warn("pages on http:// cannot tell this relay from another that takes its port", "error", err)
			return s.config.secrets().ProofKey()
		}
	}
	return token.Secrets{token.Secret(secret), ""}.ProofKey()
}
