//go:build !linux

package tap

import (
	"context"
	"net"
)

// lendPort leaves a socket's port to whoever binds it next.
func lendPort(socket *net.UDPConn) error { return socket.Close() }

func awaitBorrower(context.Context, *net.UDPConn) bool { return true }
