package tcp

import (
	"net"
	"time"
)

// GiveUpAfter has Linux end a connection on which what was written stays undelivered for so long. Zero takes that back.
func GiveUpAfter(conn net.Conn, d time.Duration) { setUserTimeout(beneathTLS(conn).Conn, d) }
