package tap

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// ownPorts returns a test of whether a UDP port is a user's alone. With no table, nothing can be told, and every port passes.
func ownPorts(user int) func(port int) bool {
	return func(port int) bool {
		own, others, err := socketsOn(user, port)
		return err != nil || own > 0 && others == 0
	}
}

// socketsOn counts those of a user that have a UDP port, and those of others. proc_net(5) has the tables.
func socketsOn(user, port int) (own, others int, _ error) {
	const address, owner, inode = 1, 7, 9
	table, err := os.ReadFile("/proc/self/net/udp")
	ipv6, _ := os.ReadFile("/proc/self/net/udp6") // such a socket can take IPv4 too, if the kernel has any
	seen := map[string]bool{}                     // a table that changes while it is read may repeat a line
	for line := range strings.Lines(string(table) + string(ipv6)) {
		if fields := strings.Fields(line); len(fields) > inode && strings.HasSuffix(fields[address], fmt.Sprintf(":%04X", port)) && !seen[fields[inode]] {
			if seen[fields[inode]] = true; fields[owner] == strconv.Itoa(user) {
				own++
			} else {
				others++
			}
		}
	}
	return own, others, err
}
