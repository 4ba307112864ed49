//go:build !linux

package ingest

import (
	"errors"
	"net"
)

// ListenShared needs Linux.
func ListenShared(string) (net.PacketConn, error) { return nil, errors.ErrUnsupported }

// ShareSRT needs Linux.
func ShareSRT(string, SharedPort, string, func(net.Addr, string)) (SRTListener, error) {
	return SRTListener{}, errors.ErrUnsupported
}

// readSocketOf needs Linux. The library goes on reading, and what it drops is told of as a loss.
func (*srtEvents) readSocketOf(any) {}
