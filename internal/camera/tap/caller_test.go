package tap

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
)

// calls is a listener whose callers a test makes.
type calls chan net.Conn

func (c calls) Close() error   { close(c); return nil }
func (c calls) Addr() net.Addr { return nil }
func (c calls) Accept() (net.Conn, error) {
	if conn, ok := <-c; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type callFrom struct {
	net.Conn
	ip string
}

func (c callFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.ip), Port: 1} }

func TestAStrangersFloodEndsNoPilotsHandshake(t *testing.T) {
	for rule, stranger := range map[string]struct {
		ip    string
		stays bool
	}{"from elsewhere": {"203.0.113.7", true}, "behind the same NAT, hanging up": {"198.51.100.1", false}} {
		synctest.Test(t, func(t *testing.T) {
			port, spoke := make(calls), make(chan string, 1)
			defer port.Close()
			go Accept(t.Context(), port, MaxSilent, func(c net.Conn) (string, error) {
				_, err := c.Read(make([]byte, 1))
				return c.RemoteAddr().String(), err
			}, spoke)
			call := func(ip string) net.Conn {
				near, far := net.Pipe()
				port <- callFrom{far, ip}
				synctest.Wait()
				return near
			}
			pilot := call("198.51.100.1")
			for range 10 * MaxSilent {
				if c := call(stranger.ip); !stranger.stays {
					c.Close()
				}
			}
			if _, err := io.WriteString(pilot, "k"); err != nil || <-spoke != "198.51.100.1:1" {
				t.Errorf("%s: the pilot was hung up on", rule)
			}
		})
	}
}
