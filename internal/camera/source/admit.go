package source

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// leastKey is the shortest part of a path that passes for a secret: 64 bits, in hexadecimal.
const leastKey = 16

var (
	streamKey    = regexp.MustCompile(fmt.Sprintf(`[^/?&=]{%d}`, leastKey))
	listenOption = regexp.MustCompile(`[?&]listen($|&|=$|=[^0])`)
)

// Guarded returns an error if a stranger could pass for the source, unless the operator has allowed that.
func (s Source) Guarded() error {
	a := address.Parse(s.Name)
	srt, badSRT := ingest.SRTConfig(a.Rest)
	switch {
	case len(s.Pins) > 0 && !tap.Secure(a.Scheme):
		return errors.New("--source-fingerprint takes an rtsps://, rtmps:// or https:// source, since no other shows a certificate")
	case !s.Remote():
	case slices.Contains([]string{"tls", "dtls", "rtmpts", "gophers"}, a.Scheme) || strings.HasSuffix(a.Scheme, "https") && a.Scheme != "https":
		return errors.New("the certificate of such a URL cannot be checked; use rtsps://, rtmps:// or https://")
	case a.Scheme == "srt" && badSRT != nil:
		return badSRT
	case s.Listen && a.User != "" && a.User != "@":
		return errors.New("--listen checks no user or password; put a secret in the path instead, or for SRT in ?passphrase=")
	case s.Open || !s.Listens() || onLoopback(a):
	case a.Scheme == "rtmp" || a.Scheme == "rtsp":
		if !streamKey.MatchString(a.Rest) {
			return fmt.Errorf("anybody could push to that address; end it with a secret of %d characters or more (openssl rand -hex 8), as in %s://%s/live/SECRET, or give --open", leastKey, a.Scheme, a.Shown())
		}
	case a.Scheme == "srt":
		if srt.Passphrase == "" {
			return errors.New("anybody could push to that address; add ?passphrase=SECRET (openssl rand -hex 8) at both ends, or give --open")
		}
	default:
		return fmt.Errorf("anybody could send to that address, since no key is checked for %s://; use SRT with a passphrase, listen on 127.0.0.1, or give --open", a.Scheme)
	}
	return nil
}

// Listens reports whether video is taken at a port of ours that others can know.
func (s Source) Listens() bool {
	a := address.Parse(s.Name)
	return s.Pushed() || slices.Contains([]string{"udp", "udplite", "rtp", "srtp"}, a.Scheme) || a.Scheme == "rist" && a.User != "" ||
		!timed(a.Scheme) && listenOption.MatchString(a.Rest)
}

// onLoopback reports whether only this machine can reach a tap that listens there. ffmpeg's own sockets take every address.
func onLoopback(a address.URL) bool {
	place, _ := a.Place()
	return timed(a.Scheme) && loopback(place.Hostname()) && !slices.ContainsFunc(strings.FieldsFunc(a.Rest, func(r rune) bool { return r == '?' || r == '&' }), func(option string) bool {
		host, names := strings.CutPrefix(option, "localaddr=")
		return names && !loopback(host)
	})
}

func loopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// access returns what a tap is to know of the source at a, where a redirect may have led.
func (s dialer) access(a address.URL) tap.Access {
	return tap.Access{User: a.User, Rest: a.Rest, Pins: s.Pins, OnlyTCP: !s.Open && !onLoopback(a), Refused: s.refused, Reached: s.reached, Answered: s.answered}
}

// logRefusals returns a Source's refused. Strangers cannot fill the log through it.
func logRefusals(log *slog.Logger) func(net.Addr, string) {
	ration := rate.NewLimiter(rate.Every(time.Second), 10)
	return func(from net.Addr, why string) {
		if ration.Allow() {
			log.Warn("a push was refused", "from", from, "because", why)
		}
	}
}
