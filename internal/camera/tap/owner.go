package tap

import (
	"net"
	"os"
	"time"
)

// ownersFor is how long a look at the ports' owners serves to turn callers away. A look is slow, and anybody can call.
const ownersFor = 100 * time.Millisecond

// heldOnlyBy reports whether some socket has a UDP port, and all that do are of one user.
func heldOnlyBy(user, port int) bool { return ownPorts(user)(port) }

// ownCallers tells our own user's callers on loopback from those of others.
type ownCallers struct {
	isOwn    func(port int) bool
	lookedAt time.Time
}

// has goes by the address too, since another user may have the same port on another.
func (c *ownCallers) has(caller *net.UDPAddr) bool {
	if !caller.IP.Equal(net.IPv4(127, 0, 0, 1)) || time.Since(c.lookedAt) < ownersFor && !c.isOwn(caller.Port) {
		return false
	}
	c.isOwn = ownPorts(os.Geteuid())
	c.lookedAt = time.Now()
	return c.isOwn(caller.Port)
}
