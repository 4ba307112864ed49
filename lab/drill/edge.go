package drill

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

// makeEdge turns a member's settings into those of an edge's relay. A drill's cluster is open, so any key may
// sign its token. That is in a pipe, which a process that is killed does not leave behind.
func (s settings) makeEdge(c *server.Config) (io.Closer, error) {
	text, err := token.NewSigner().Sign(s.Edge, token.Grant{Edge: s.Edge}, time.Now().AddDate(1, 0, 0))
	if err != nil {
		return nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	c.Upstream, c.EdgeToken, c.PlainHTTP = s.Upstream, fmt.Sprint("/dev/fd/", reader.Fd()), true
	c.Zone, c.NATS, c.Secret = "", nil, s.Secret+token.Secret(s.Edge)
	_, err = io.WriteString(writer, text)
	return reader, err
}
