package ingest

import (
	"context"
	"net"

	srt "github.com/datarhei/gosrt"
)

// SharedPort is a socket from ListenShared, which other processes may read too.
type SharedPort interface {
	LocalAddr() net.Addr
	ReadMsgUDP(data, control []byte) (n, controlLength, flags int, from *net.UDPAddr, err error)
}

// srtSockets read for a listener on a shared port.
type srtSockets interface {
	readPort(context.Context)
	readCall(context.Context, srt.Conn)
}
