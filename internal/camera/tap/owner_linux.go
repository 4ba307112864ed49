package tap

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
)

// othersCall reports whether a call on 127.0.0.1 may be another user's. Where /proc does not say, it is taken for ours.
func othersCall(conn net.Conn) bool {
	table, err := os.ReadFile("/proc/self/net/tcp")
	if err != nil {
		return false
	}
	listed := func(a net.Addr) string {
		at := a.(*net.TCPAddr)
		return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(at.IP.To4()), at.Port)
	}
	const uid = 4 // fields after the state
	_, row, _ := strings.Cut(string(table), listed(conn.RemoteAddr())+" "+listed(conn.LocalAddr())+" 01 ")
	row, _, _ = strings.Cut(row, "\n")
	fields := strings.Fields(row)
	return len(fields) <= uid || fields[uid] != strconv.Itoa(os.Geteuid())
}
