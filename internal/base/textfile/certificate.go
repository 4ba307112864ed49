package textfile

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
)

// KeyPair parses a chain and its key. Go passes over a damaged block in
// silence, and a chain without its second certificate locks every client out.
func KeyPair(chain, key []byte) (*tls.Certificate, error) {
	begin := []byte("-----BEGIN")
	whole, rest := 0, chain
	for block, after := pem.Decode(rest); block != nil; block, after = pem.Decode(rest) {
		whole, rest = whole+1, after
	}
	cutInBegin := len(rest) > 0 && bytes.HasPrefix(begin, rest)
	// Zeros are what a crash leaves of a write.
	if bytes.Count(chain, begin) != whole || cutInBegin || bytes.IndexByte(chain, 0) >= 0 {
		return nil, errors.New("a certificate of the chain is cut off or damaged; write the file again")
	}
	pair, err := tls.X509KeyPair(chain, key)
	return &pair, err
}
