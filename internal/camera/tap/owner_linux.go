package tap

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// heldOnlyBy reports whether some IPv4 socket has a UDP port, and all that do are of one user. proc_net(5) has the table.
func heldOnlyBy(user, port int) (held bool) {
	const address, owner = 1, 7
	table, err := os.ReadFile("/proc/self/net/udp")
	if err != nil {
		return true // as off Linux
	}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > owner && strings.HasSuffix(fields[address], fmt.Sprintf(":%04X", port)) {
			if held = fields[owner] == strconv.Itoa(user); !held {
				break
			}
		}
	}
	return held
}
