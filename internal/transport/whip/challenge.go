package whip

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// ProofPath is where a relay answers a challenge: a nonce, then the two ends of the connection as the client sees them.
const ProofPath = "/api/proof"

// maxProof bounds what is read of an answer to a challenge.
const maxProof = 16 << 10

func ends(client, relay net.Addr) string { return fmt.Sprintf(" %v %v", endOf(client), endOf(relay)) }

// Prove answers the challenge of a request, which came to a relay on conn.
func Prove(key token.ProofKey, relay session.Address, r *http.Request, conn net.Conn) token.Proof {
	challenge := r.URL.Query().Get("challenge")
	return key.Prove(challenge, string(relay), conn != nil && strings.HasSuffix(challenge, ends(conn.RemoteAddr(), conn.LocalAddr())))
}

// challenge has whatever answers at an address prove itself, by one exchange that carries no credential.
func (t *Trust) challenge(ctx context.Context, address session.Address, ends string, exchange func(*http.Request) (*http.Response, error)) error {
	challenge := rand.Text() + ends
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, string(address)+ProofPath+"?challenge="+url.QueryEscape(challenge), nil)
	if err != nil {
		return err
	}
	response, err := exchange(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxProof))
	var proof token.Proof
	switch {
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%w (it answered %d)", errNoProof, response.StatusCode)
	case err != nil:
		return err
	case json.Unmarshal(body, &proof) != nil || !proof.Answers(challenge):
		return errNoProof
	}
	return t.accept(address, proof)
}
