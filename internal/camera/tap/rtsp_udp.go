package tap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"syscall"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
)

const (
	// outerPorts is the first port for RTSP that is pushed over UDP. It is ffmpeg's, which a firewall may know.
	outerPorts = 5000
	// InnerPorts is the first that ffmpeg is to use instead.
	InnerPorts = 15000
)

var serverPorts = regexp.MustCompile(`server_port=(\d+)-\d+`)

// divert takes what ffmpeg says. If that names its ports for a stream over UDP, it
// returns it with ours in their place. As over TCP, ffmpeg is passed no reports.
func (r *rtsp) divert(life context.Context, said []byte) []byte {
	match := serverPorts.FindSubmatch(said)
	if match == nil {
		return said
	}
	channel := 2 * r.streams
	r.streams++
	inner, err := net.Dial("udp", net.JoinHostPort(r.Inner.Hostname(), string(match[1])))
	if err != nil {
		return said
	}
	context.AfterFunc(life, func() { inner.Close() })
	for port := outerPorts; port < InnerPorts; port += 2 {
		pair, err := listenPair(port)
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err != nil {
			break
		}
		for i, outer := range pair {
			context.AfterFunc(life, func() { outer.Close() })
			go r.passDatagrams(inner, outer, channel+i)
		}
		return serverPorts.ReplaceAll(said, fmt.Appendf(nil, "server_port=%d-%d", port, port+1))
	}
	return said
}

// listenPair takes a port for RTP and the next for RTCP, or neither.
func listenPair(port int) (pair [2]*net.UDPConn, err error) {
	if pair[0], err = net.ListenUDP("udp", &net.UDPAddr{Port: port}); err != nil {
		return pair, err
	}
	if pair[1], err = net.ListenUDP("udp", &net.UDPAddr{Port: port + 1}); err != nil {
		pair[0].Close()
		return pair, err
	}
	pair[0].SetReadBuffer(keyframeRoom)
	return pair, nil
}

// passDatagrams hears any host until the caller's has been heard, since a proxy or a NAT may give a source two addresses.
func (r *rtsp) passDatagrams(ffmpeg net.Conn, source *net.UDPConn, channel int) {
	for buffer := make([]byte, 1<<16); ; {
		n, from, err := source.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if from.Addr().Unmap() == r.peer {
			r.direct.Store(true)
		} else if r.direct.Load() {
			continue
		}
		if r.overhear(time.Now(), &base.InterleavedFrame{Channel: channel, Payload: buffer[:n]}); channel%2 == 0 {
			ffmpeg.Write(buffer[:n]) // one that fails is a loss like any other
		}
	}
}
