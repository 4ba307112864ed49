package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// secure returns nil if the gateway has no certificate.
func (g *Gateway) secure() *tls.Config {
	if c := g.config.Certificates; c != nil {
		return &tls.Config{GetCertificate: c.Get}
	}
	if g.config.TLSCert == "" {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return g.certificate.Load(), nil }}
}

func (g *Gateway) serveRTMP() error {
	if g.config.RTMP == "" {
		return nil
	}
	listener, err := g.siblings.group.TCP(g.config.RTMP, &g.callers)
	if err != nil {
		return fmt.Errorf("--rtmp: %w", err)
	}
	listener.Accepted = func() { g.acceptedAt.Store(int64(handover.At(time.Now()))) }
	g.Addrs.RTMP = listener.Addr().String()
	g.running.Go(func() { ingest.ServeRTMP(g.open, listener, g.secure(), g.malformed, g.take) })
	return nil
}

func (g *Gateway) serveSRT() error {
	if g.config.SRT == "" {
		return nil
	}
	listener, err := g.listenSRT()
	if err != nil {
		return fmt.Errorf("--srt: %w", err)
	}
	g.Addrs.SRT = listener.Addr().String()
	g.running.Go(func() {
		defer listener.Close() // so that the port is free once the gateway has closed
		g.end(listener.Serve(g.life, g.take))
	})
	return nil
}

func (g *Gateway) listenSRT() (ingest.SRTListener, error) {
	if !handover.Possible {
		return ingest.ListenSRT(g.config.SRT, g.malformed)
	}
	port, err := g.siblings.group.UDP(g.config.SRT, &g.callers, ingest.ListenShared)
	if err != nil {
		return ingest.SRTListener{}, err
	}
	return ingest.ShareSRT(g.config.SRT, port, g.siblings.group.Secret(), g.malformed)
}

// serveHTTP sends a connection that is kept open on to whichever process has the port now.
func (g *Gateway) serveHTTP(listener net.Listener, server *http.Server) {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g.requests.IsOpen() {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	server.ErrorLog = slog.NewLogLogger(g.log.Handler(), slog.LevelDebug) // every port scan causes some
	context.AfterFunc(g.life, func() { server.Close() })
	g.running.Go(func() {
		if err := server.Serve(listener); !errors.Is(err, net.ErrClosed) {
			g.end(err)
		}
	})
}
