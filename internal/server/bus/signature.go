package bus

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"

	"github.com/nats-io/nats.go"
)

// Others may be able to publish on an external NATS. Unsigned, their word would be enough to
// name a relay at an https:// address of their own, to which clients would bring their tokens.

const signatureHeader = "Sig"

// signer signs messages with a key that only the cluster's relays have. With no key it signs nothing, and takes anything.
type signer []byte

func (s signer) signature(m *nats.Msg) string {
	mac := hmac.New(sha256.New, s)
	mac.Write([]byte(m.Subject + " ")) // which has no space
	mac.Write(m.Data)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:16])
}

func (s signer) sign(m *nats.Msg) {
	if s != nil {
		m.Header = nats.Header{signatureHeader: {s.signature(m)}}
	}
}

func (s signer) signed(m *nats.Msg) bool {
	return s == nil || hmac.Equal([]byte(m.Header.Get(signatureHeader)), []byte(s.signature(m)))
}
