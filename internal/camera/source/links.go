package source

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/remux"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// These are the sources whose bytes do not come by a URL that package ingest knows.

// dialPipe returns once a pipe's writer has sent something that a decoder can start on.
func (s dialer) dialPipe(ctx context.Context) (*connection, error) {
	p, err := s.line.openPipe(ctx, s.Name)
	if err != nil && !s.StandardInput() { // a socket cannot be opened
		return s.dialSocket(ctx, s.Name)
	} else if err != nil {
		return nil, err
	}
	const look = 10 * time.Millisecond
	for waited := time.Duration(0); len(p.Peek(1)) == 0; waited += look {
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case s.Ended(), p.Stale():
			return nil, ffmpeg.InWords(io.EOF)
		case waited > ConnectPatience:
			return nil, ffmpeg.ErrSilent
		}
		time.Sleep(look)
	}
	r := p.Reader()
	stream, err := ingest.OpenPipe(ctx, s.config(), r)
	if err != nil {
		return nil, err
	}
	c, err := s.take(ctx, stream)
	if err != nil && stream.Remuxed() && !r.Ended() { // its writer should know, and may start again with a header
		p.Close()
	}
	return c, err
}

// socket is a Unix socket that package ingest can drain.
type socket struct{ net.Conn }

func (s socket) Drain() { tap.Drain(s.Conn) }

func (s dialer) dialSocket(ctx context.Context, path string) (*connection, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, s.Discreet(err)
	}
	return s.takePipe(ctx, s.config(), socket{conn})
}

func (s dialer) takePipe(ctx context.Context, config ingest.Config, bytes io.ReadCloser) (*connection, error) {
	stream, err := ingest.OpenPipe(ctx, config, bytes)
	if err != nil {
		return nil, err
	}
	return s.take(ctx, stream)
}

// takeOpened is for a source that ffmpeg opens. It calls closed with the stream.
func (s dialer) takeOpened(ctx context.Context, link *tap.Tap, source ingest.Opened, closed func()) (*connection, error) {
	config := s.config()
	config.Link = link
	stream, err := ingest.OpenByFFmpeg(ctx, config, source)
	if err != nil {
		closed()
		return nil, err
	}
	stream.OnClose(closed)
	return s.take(ctx, stream)
}

// held reports whether the source is a device that is recorded. A device gives frames only to the process that has it open,
// which must then not be the decoder. The pattern takes the same way, so that this can be tried with no device.
func (s dialer) held() bool {
	return s.keeping() && (s.Name == "test" || s.Device() && !s.piped())
}

func (s dialer) dialDevice(ctx context.Context) (*connection, error) {
	device := remux.Source{Input: func([]string) ([]string, string) { return s.DeviceInput(), "" }}
	if s.Name == "test" {
		device.Encoding = "-vf " + PatternsPace + " -c rawvideo -threads 1"
	}
	return s.takeOpened(ctx, nil, ingest.Opened{Source: device}, func() {})
}

// formatEnding finds those of a file's name by which ffmpeg tells its format.
var formatEnding = regexp.MustCompile(`(?i)\.(m3u8?|mpd|m?jpe?g|h?26[45]|hevc|m4v)(\?|$)`)

// dialByProxy has ffmpeg open an http:// or https:// source by way of a tap. It takes its text, if it is a list.
func (s dialer) dialByProxy(ctx context.Context, a address.URL, list []byte) (*connection, error) {
	if s.Synchronised {
		return nil, errTellsNoTime
	}
	place, _ := a.Place()
	t, err := tap.OpenProxy(place, s.access(a))
	if err != nil {
		return nil, err
	}
	input := []string{"-copyts", "-i", t.StandIn() + formatEnding.FindString(a.Rest)}
	if tap.Secure(a.Scheme) { // only OpenSSL reads the variable
		input = append([]string{"-ca_file", t.Trusted}, input...)
	}
	source := ingest.Opened{Flushes: s.keeping(), Repeats: s.line.repeatsOf(list), Source: remux.Source{
		Input: func(probe []string) ([]string, string) { return slices.Concat(probe, input), "" },
		Video: bestVideo(list),
		Env:   append(os.Environ(), "http_proxy="+t.Inner.String(), "no_proxy=", "SSL_CERT_FILE="+t.Trusted), // the tap heeds the operator's
	}}
	carrying, cutCalls := context.WithCancel(ctx)
	go t.Carry(carrying)
	c, err := s.takeOpened(ctx, t, source, cutCalls)
	if err != nil {
		return nil, s.Discreet(cmp.Or(t.Heard().Failed, err))
	}
	return c, nil
}

// Every user of a machine can read ffmpeg's arguments, and any part of a URL may be a secret. So a URL
// that only ffmpeg speaks comes on its standard input: in a filter graph, or as a list of one file for its concat demuxer.

// carriers are the protocols on which ffmpeg builds others. A list may use only those that are named.
const carriers = "pipe,tcp,udp,rtp,http,httpproxy,ffrtmphttp,ffrtmpcrypt,crypto,data"

// dialUnlisted reads the bytes at such a URL, if it is recorded, so that no demuxer holds its last pictures.
// It leaves ffmpeg to open one that has no bytes, or cannot be read straight through.
func (s dialer) dialUnlisted(ctx context.Context, url address.URL) (*connection, error) {
	if s.keeping() && url.Scheme != "sap" && url.Scheme != "satip" {
		r, err := remux.Receive(ctx, url, ConnectPatience-time.Second/2)
		if err != nil {
			return nil, s.Discreet(err)
		}
		if !r.MayNeedSeeks() {
			config := s.config()
			config.Trails = true
			c, err := s.takePipe(ctx, config, r)
			return c, s.Discreet(err)
		}
		r.Close()
	}
	protocols := strings.FieldsFunc(url.Scheme, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	input := func(probe []string) ([]string, string) {
		list := "file " + ffmpeg.Quote(url.String()) + "\n"
		// With nofillin the file has no start, to which its timestamps would be moved. They must be compared across connections.
		for option := range slices.Chunk(slices.Concat(probe, []string{"-fflags", "+nofillin"}), 2) {
			list += fmt.Sprintf("option %s %s\n", option[0][1:], option[1])
		}
		return slices.Concat(probe, strings.Fields("-copyts -f concat -safe 0 -auto_convert 0 -protocol_whitelist "+strings.Join(append(protocols, carriers), ",")+" -i pipe:0")), list
	}
	c, err := s.takeOpened(ctx, nil, ingest.Opened{Source: remux.Source{Input: input}}, func() {})
	return c, s.Discreet(err)
}
