package whip

import (
	"context"
	"errors"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

// subflow opens one more connection for the session at a URL.
func (d *Dialer) subflow(ctx context.Context, resource string, request session.Request) (transport.WebSocket, error) {
	socket, greeting, err := d.dialWebSocket(ctx, resource, request)
	if err == nil && greeting.Problem != nil {
		err = errors.New(greeting.Error)
	}
	return socket, err
}
