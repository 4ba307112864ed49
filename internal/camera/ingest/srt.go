package ingest

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"syscall"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// usualSRT leaves drift to srtDrift.
func usualSRT() srt.Config {
	c := srt.DefaultConfig()
	c.DriftTracer = false
	return c
}

// SRTConfig reads a URL's options, which have ffmpeg's names and units. Those that only a sender heeds are ignored.
func SRTConfig(rest string) (srt.Config, error) {
	c := usualSRT()
	micros := func(to ...*time.Duration) func(uint64) {
		return func(n uint64) {
			for _, d := range to {
				*d = time.Duration(n) * time.Microsecond
			}
		}
	}
	texts := map[string]*string{"passphrase": &c.Passphrase, "streamid": &c.StreamId, "srt_streamid": &c.StreamId, "packetfilter": &c.PacketFilter}
	numbers := map[string]func(uint64){
		"latency": micros(&c.ReceiverLatency, &c.PeerLatency), "tsbpddelay": micros(&c.ReceiverLatency, &c.PeerLatency),
		"rcvlatency": micros(&c.ReceiverLatency), "peerlatency": micros(&c.PeerLatency),
		"connect_timeout": func(n uint64) { c.ConnectionTimeout = time.Duration(n) * time.Millisecond },
		"pbkeylen":        func(n uint64) { c.PBKeylen = cmp.Or(int(n), c.PBKeylen) },
		"mss":             func(n uint64) { c.MSS, c.PayloadSize = uint32(n), uint32(n)-srt.UDP6_HEADER_SIZE-srt.SRT_HEADER_SIZE },
		"ffs":             func(n uint64) { c.FC = uint32(n) },
		"rcvbuf":          func(n uint64) { c.ReceiverBufferSize = uint32(n) },
		"lossmaxttl":      func(n uint64) { c.LossMaxTTL = uint32(n) },
		"iptos":           func(n uint64) { c.IPTOS = int(n) },
		"ipttl":           func(n uint64) { c.IPTTL = int(n) },
	}
	_, options, _ := strings.Cut(rest, "?")
	for option := range strings.SplitSeq(options, "&") {
		key, value, _ := strings.Cut(option, "=")
		if plain, err := url.QueryUnescape(value); err == nil {
			value = plain
		}
		switch n, err := strconv.ParseUint(value, 10, 31); {
		case texts[key] != nil:
			*texts[key] = cmp.Or(*texts[key], value)
		case numbers[key] == nil || value == "-1": // which is ffmpeg's word for the usual
		case err != nil:
			return c, fmt.Errorf("SRT's %s= takes a whole number", key)
		default:
			numbers[key](n)
		}
	}
	if n := len(c.Passphrase); n > 0 && (n < srt.MIN_PASSPHRASE_SIZE || n > srt.MAX_PASSPHRASE_SIZE) {
		return c, errors.New("SRT's passphrase has 10 to 80 characters")
	}
	if err := c.Validate(); err != nil {
		return c, fmt.Errorf("one of SRT's options is out of range (%w)", err)
	}
	return c, nil
}

func (s *Stream) openSRT() (func() error, error) {
	config, err := SRTConfig(s.config.Rest)
	if err != nil {
		return nil, err
	}
	if s.config.Listen {
		return cmp.Or(s.config.Port, NewPort(s.life)).await(s, config)
	}
	conn, events, err := dialSRT(s.life, tap.Address(s.config.URL), config)
	if err != nil {
		return nil, err
	}
	return s.readSRT(conn, events), nil
}

func dialSRT(ctx context.Context, address string, config srt.Config) (srt.Conn, *srtEvents, error) {
	events := newSRTEvents(tap.Access{})
	config.Logger = events
	conn, err := srt.DialWithContext(ctx, "srt", address, config)
	if err == nil {
		events.readSocketOf(conn)
	}
	return conn, events, err
}

func listenSRT(address string, config srt.Config, events *srtEvents) (srt.Listener, error) {
	config.Logger = events
	config.ListenerControl = func(_, _ string, socket syscall.RawConn) error { return socket.Control(unshare) }
	listener, err := srt.Listen("srt", address, config)
	if err == nil {
		events.readSocketOf(listener)
	}
	return listener, err
}

func judgeSRT(call srt.ConnRequest, config srt.Config) (refusal string, code srt.RejectionReason) {
	switch {
	case config.StreamId != "" && subtle.ConstantTimeCompare([]byte(call.StreamId()), []byte(config.StreamId)) != 1:
		return "its stream id is not the source's", srt.REJ_PEER
	case config.Passphrase == "" && call.IsEncrypted():
		return "it has a passphrase, and the source has none", srt.REJ_UNSECURE
	case config.Passphrase == "":
	case !call.IsEncrypted():
		return "it has no passphrase", srt.REJ_UNSECURE
	case call.SetPassphrase(config.Passphrase) != nil:
		return "its passphrase is not the source's", srt.REJ_BADSECRET
	}
	return "", 0
}

// namesLatency reports whether a caller's handshake has a wish for the latency of what it sends. The library has no method for that.
// Version 4 says so only later.
func namesLatency(call srt.ConnRequest) bool {
	field := reflect.ValueOf(call)
	for _, name := range []string{"handshake", "SRTHS", "SendTSBPDDelay"} {
		if field = reflect.Indirect(field); field.Kind() != reflect.Struct {
			return false
		}
		field = field.FieldByName(name)
	}
	return field.IsValid() && !field.IsZero()
}
