package source

import (
	"cmp"
	"context"
	"errors"
	"net"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// dialer is a source with all that it takes to connect to it.
type dialer struct {
	Source
	Options
	line      *Line
	port      *ingest.Port
	observers Observers // of the next connection
	refused   func(from net.Addr, why string)
	// These are told how far a call has got.
	reached, answered, admitted func()
}

func (s dialer) keeping() bool { return s.Recorder != nil }

// dial connects to any source that is streamed.
func (s dialer) dial(ctx context.Context) (*connection, error) {
	switch a := address.Parse(s.Name); {
	case s.held():
		return s.dialDevice(ctx)
	case !s.Remote():
		return s.dialPipe(ctx)
	case a.Scheme == "unix":
		return s.dialSocket(ctx, a.User+a.Host+a.Rest)
	case a.Scheme == "rist":
		return s.dialRIST(ctx, a)
	case !ingest.Reads(a.Scheme):
		return s.dialUnlisted(ctx, a)
	}
	return s.dialURL(ctx)
}

// config returns what package ingest is told of any source.
func (s dialer) config() ingest.Config {
	return ingest.Config{AnyFormat: true, Observe: s.observers.Unit, Telemetry: s.observers.Telemetry, Port: s.port, Admitted: s.admitted, Lost: s.Lost, Spare: s.Spare, Rendition: s.Rendition}
}

func (s dialer) tellOfLoss(why error) {
	if s.Lost != nil {
		s.Lost(why)
	}
}

// tellOfCrash takes why a stream has ended, which may be that its ffmpeg has died.
func (s dialer) tellOfCrash(why error) {
	if why == ffmpeg.ErrCrashed && s.keeping() {
		s.tellOfLoss(why)
	}
}

// dialURL connects to a URL that package ingest reads, or to wherever its redirects lead.
func (s dialer) dialURL(ctx context.Context) (*connection, error) {
	const mostRedirects = 4
	a := address.Parse(s.Name)
	for range 1 + mostRedirects {
		place, ok := a.Place()
		config := s.config()
		config.URL, config.Access, config.Listen, config.Synchronised = place, s.access(a), s.Pushed(), s.Synchronised
		if s.line != nil {
			config.Repeats = &s.line.repeats
		}
		if a.Scheme == "udp" || a.Scheme == "rtp" {
			var err error
			if config.Binding, _, err = a.Binding(ctx, net.DefaultResolver.LookupNetIP); err != nil {
				return nil, s.Discreet(err)
			}
			if !s.Open && onLoopback(a) || len(config.Binding.Peers) == 0 && address.IsOurs(ctx, place.Hostname()) { // or it would listen on every address
				config.Binding.Host = cmp.Or(config.Binding.Host, place.Hostname())
			}
		} else if !ok {
			break
		}
		c, err := s.call(ctx, config)
		if other, is := errors.AsType[ingest.OtherSource](err); is {
			return s.dialByProxy(ctx, a, other.List)
		}
		url := Source{Name: a.String()} // a redirect may bring secrets of its own
		var moved ingest.Moved
		if err == nil {
			c.url = url
		}
		if !errors.As(err, &moved) {
			return c, url.Discreet(err)
		}
		if a = address.Parse(moved.To); a.Scheme != "rtsp" && a.Scheme != "rtsps" {
			break
		}
		if tap.Secure(place.Scheme) && !tap.Secure(a.Scheme) {
			return nil, tap.ErrDowngrade
		}
		a.User = cmp.Or(a.User, address.Parse(s.Name).User) // as ffmpeg would have it
	}
	return nil, errors.New("its redirects lead to no RTSP source")
}
