package acme

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/textfile"
)

// A file is two lines and then PEM, which other programs can read. The checksum is of all that follows its line:
// parsing alone would pass a chain that has lost its end, or a changed bit of a signature.
const (
	checksumLine = "# steadycast certificate 1 sha256 %x\n"
	originLine   = "# obtained %d from %q\n"
)

// certificate is a chain with its key. It does not change.
type certificate struct {
	pair      *tls.Certificate
	obtained  time.Time
	directory string
	file      []byte
}

func newCertificate(keyAndChain []byte, obtained time.Time, directory string) (*certificate, error) {
	body := append(fmt.Appendf(nil, originLine, obtained.UnixMilli(), directory), keyAndChain...)
	return parseCertificate(append(fmt.Appendf(nil, checksumLine, sha256.Sum256(body)), body...))
}

func parseCertificate(file []byte) (*certificate, error) {
	_, body, _ := bytes.Cut(file, []byte("\n"))
	if !bytes.HasPrefix(file, fmt.Appendf(nil, checksumLine, sha256.Sum256(body))) {
		return nil, errors.New("it is damaged, or of a later version")
	}
	c, millis := &certificate{file: file}, int64(0)
	_, err := fmt.Sscanf(string(body), originLine, &millis, &c.directory)
	if err != nil {
		return nil, err
	}
	c.obtained = time.UnixMilli(millis)
	if c.pair, err = textfile.KeyPair(body, body); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *certificate) covers(names ...string) bool {
	return c != nil && !slices.ContainsFunc(names, func(name string) bool { return c.pair.Leaf.VerifyHostname(name) != nil })
}

func (c *certificate) ends() time.Time { return c.pair.Leaf.NotAfter }

// third returns that much of its life. It is renewed when only one third is left.
func (c *certificate) third() time.Duration { return c.ends().Sub(c.pair.Leaf.NotBefore) / 3 }
