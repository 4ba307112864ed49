package tap

import (
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"slices"
)

// inClear has the schemes that are another one inside TLS. The tap ends the TLS, or it could hear nothing.
var inClear = map[string]string{"rtsps": "rtsp", "rtmps": "rtmp"}

// dial calls the source at u.
func dial(ctx context.Context, u url.URL) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: dialPatience}
	if inClear[u.Scheme] == "" {
		return dialer.DialContext(ctx, "tcp", address(u))
	}
	// It takes what ffmpeg would: cameras sign their own certificates, and their TLS is often old.
	config := &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS10}
	for _, suite := range slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites()) {
		config.CipherSuites = append(config.CipherSuites, suite.ID)
	}
	return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, "tcp", address(u))
}
