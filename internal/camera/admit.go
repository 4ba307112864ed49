package camera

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

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// leastKey is the shortest part of a path that passes for a secret: 64 bits, in hexadecimal.
const leastKey = 16

var (
	streamKey    = regexp.MustCompile(fmt.Sprintf(`[^/?&=]{%d}`, leastKey))
	listenOption = regexp.MustCompile(`[?&]listen($|&|=$|=[^0])`)
)

// guarded returns an error if a stranger could pass for the source, unless the operator has allowed that.
func (s Source) guarded() error {
	a := parseAddress(s.Name)
	srt, badSRT := ingest.SRTConfig(a.rest)
	switch {
	case len(s.Pins) > 0 && !tap.Secure(a.scheme):
		return errors.New("--source-fingerprint takes an rtsps://, rtmps:// or https:// source, since no other shows a certificate")
	case !s.remote():
	case slices.Contains([]string{"tls", "dtls", "rtmpts", "gophers"}, a.scheme) || strings.HasSuffix(a.scheme, "https") && a.scheme != "https":
		return errors.New("the certificate of such a URL cannot be checked; use rtsps://, rtmps:// or https://")
	case a.scheme == "srt" && badSRT != nil:
		return badSRT
	case s.Listen && a.user != "" && a.user != "@":
		return errors.New("--listen checks no user or password; put a secret in the path instead, or for SRT in ?passphrase=")
	case s.Open || !s.listens() || a.onLoopback():
	case a.scheme == "rtmp" || a.scheme == "rtsp":
		if !streamKey.MatchString(a.rest) {
			return fmt.Errorf("anybody could push to that address; end it with a secret of %d characters or more (openssl rand -hex 8), as in %s://%s/live/SECRET, or give --open", leastKey, a.scheme, a.shown())
		}
	case a.scheme == "srt":
		if srt.Passphrase == "" {
			return errors.New("anybody could push to that address; add ?passphrase=SECRET (openssl rand -hex 8) at both ends, or give --open")
		}
	default:
		return fmt.Errorf("anybody could send to that address, since no key is checked for %s://; use SRT with a passphrase, listen on 127.0.0.1, or give --open", a.scheme)
	}
	return nil
}

// listens reports whether video is taken at a port of ours that others can know.
func (s Source) listens() bool {
	a := parseAddress(s.Name)
	return s.pushed() || slices.Contains([]string{"udp", "udplite", "rtp", "srtp"}, a.scheme) || a.scheme == "rist" && a.user != "" ||
		!timed(a.scheme) && listenOption.MatchString(a.rest)
}

// onLoopback reports whether only this machine can reach a tap that listens there. ffmpeg's own sockets take every address.
func (a address) onLoopback() bool {
	place, _ := a.place()
	return timed(a.scheme) && loopback(place.Hostname()) && !slices.ContainsFunc(strings.FieldsFunc(a.rest, func(r rune) bool { return r == '?' || r == '&' }), func(option string) bool {
		host, names := strings.CutPrefix(option, "localaddr=")
		return names && !loopback(host)
	})
}

func loopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// access returns what a tap is to know of the source at a, where a redirect may have led.
func (s Source) access(a address) tap.Access {
	return tap.Access{User: a.user, Rest: a.rest, Pins: s.Pins, OnlyTCP: !s.Open && !a.onLoopback(), Refused: s.refused, Reached: s.reached, Answered: s.answered}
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
