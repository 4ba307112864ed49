//go:build !linux

package tap

import (
	"context"
	"net"
	"os"
	"time"
)

// lendPort leaves a socket's port to whoever binds it next.
func lendPort(socket *net.UDPConn) error { return socket.Close() }

// awaitBorrower reports true once our own user has a port that was lent.
func awaitBorrower(life context.Context, socket *net.UDPConn) bool {
	for ; life.Err() == nil; time.Sleep(ownersFor) {
		if heldOnlyBy(os.Geteuid(), socket.LocalAddr().(*net.UDPAddr).Port) {
			return true
		}
	}
	return false
}
