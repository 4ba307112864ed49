package tap

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const dialPatience = 10 * time.Second

// answer waits for a source to push, and will put it through to ffmpeg's own listener.
func (t *Tap) answer(ctx context.Context) error {
	source, err := awaitCaller(ctx, t.Inner, t.access)
	if err != nil {
		return err
	}
	close(t.Called)
	t.Inner, t.heard.RoundTrip = source.inner, source.roundTrip
	if t.Rest = "/live/source"; t.Inner.Scheme == "tcp" {
		t.Rest = t.access.Rest
	}
	t.carry = func(life context.Context) {
		defer source.Close()
		if t.Inner.Scheme == "tcp" {
			t.timeCaller(life, source.Conn.(*net.TCPConn))
		}
		var dialer net.Dialer
		for life.Err() == nil {
			if ffmpeg, err := dialer.DialContext(life, "tcp", t.Inner.Host); err == nil {
				defer ffmpeg.Close()
				defer context.AfterFunc(life, func() { source.Close() })()
				if source.introduce(ffmpeg) == nil {
					t.join(life, source, ffmpeg, nil)
				}
				return
			}
			time.Sleep(10 * time.Millisecond) // it is still starting
		}
	}
	return nil
}

// timeCaller times one that is asked nothing, over bare TCP.
func (t *Tap) timeCaller(life context.Context, conn *net.TCPConn) {
	if took := handshakeTime(conn); took > 0 {
		t.noteRoundTrip(took)
	} else {
		t.timeSender(life, conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), echo, false)
	}
}

// call connects to a source, and will put ffmpeg through to it.
func (t *Tap) call(ctx context.Context) error {
	outer := t.Inner
	source, err := t.dial(ctx, outer)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		source.Close()
		return err
	}
	close(t.Called)
	t.Inner.Scheme, t.Inner.Host = cmp.Or(inClear[outer.Scheme], outer.Scheme), listener.Addr().String()
	var rtmp *rtmpPull
	switch t.Inner.Scheme {
	case "rtmp":
		rtmp = newRTMPPull(t)
	case "tcp":
		t.Rest = t.access.Rest
	}
	t.carry = func(life context.Context) {
		defer listener.Close()
		defer context.AfterFunc(life, func() { listener.Close() })()
		for ushered := t.Inner.Scheme != "rtsp"; ; {
			ffmpeg, err := listener.Accept()
			if err != nil {
				if source != nil {
					source.Close()
				}
				return
			}
			if othersCall(ffmpeg) { // ps shows the port
				ffmpeg.Close()
				continue
			}
			if !ushered {
				ushered = true
				go t.usher(ffmpeg)
				continue
			}
			if source == nil { // ffmpeg calls again when RTMP wants a password
				if source, err = t.dial(life, outer); err != nil {
					ffmpeg.Close()
					return
				}
			}
			t.join(life, source, ffmpeg, rtmp)
			source = nil
		}
	}
	return nil
}

// connect returns how long TCP's handshake took too, without the time to look the name up or to try its other addresses.
func connect(ctx context.Context, address string) (net.Conn, time.Duration, error) {
	var began sync.Map // by address, since two may be tried at once
	dialer, start := net.Dialer{Timeout: dialPatience}, time.Now()
	dialer.Control = func(_, to string, _ syscall.RawConn) error {
		began.Store(to, time.Now())
		return nil
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, 0, err
	}
	if at, ok := began.Load(conn.RemoteAddr().String()); ok {
		start = at.(time.Time)
	}
	return conn, time.Since(start), nil
}

// join passes bytes between the two until either ends, and closes both.
func (t *Tap) join(life context.Context, source, ffmpeg net.Conn, rtmp *rtmpPull) {
	life, hangUp := context.WithCancel(life)
	defer hangUp()
	context.AfterFunc(life, func() { source.Close(); ffmpeg.Close() })
	if t.Inner.Scheme == "rtsp" {
		peer, _ := netip.ParseAddrPort(source.RemoteAddr().String())
		r := &rtsp{Tap: t, peer: peer.Addr()}
		go func() { defer hangUp(); r.passOut(life, source, ffmpeg) }()
		r.passIn(ffmpeg, source)
	} else if rtmp != nil {
		rtmp.pass(source, ffmpeg, hangUp)
	} else {
		go func() { defer hangUp(); io.Copy(source, ffmpeg) }()
		io.Copy(ffmpeg, source)
	}
}
