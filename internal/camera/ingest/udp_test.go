package ingest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// datagramsOf returns what ffmpeg sends to a port with those options.
func datagramsOf(options, scheme string) (all [][]byte) {
	socket := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer socket.Close()
	socket.SetReadBuffer(tap.KeyframeRoom)
	go func() {
		testkit.Must(exec.Command("ffmpeg", strings.Fields("-readrate 8 "+scene+options+" "+scheme+"://"+socket.LocalAddr().String())...).Output())
		socket.WriteTo(nil, socket.LocalAddr())
	}()
	for buffer := make([]byte, maxDatagram); ; {
		n := testkit.Must(socket.Read(buffer))
		if n == 0 {
			return all
		}
		all = append(all, bytes.Clone(buffer[:n]))
	}
}

// sending is a sender's datagrams, which come evenly over two seconds.
type sending struct {
	from      time.Duration
	datagrams [][]byte
}

// received has senders share a port in virtual time. It returns their pictures, and the bytes of one whose format ffmpeg must read.
func received(t *testing.T, senders ...sending) (units []Unit, other []byte) {
	synctest.Test(t, func(t *testing.T) {
		port, socket := NewPort(t.Context()), &udpPort{link: new(tap.Tap), close: func() {}, datagrams: make(chan piece)}
		port.left.Store(socket)
		for _, s := range senders {
			go func() {
				time.Sleep(s.from)
				for _, datagram := range s.datagrams {
					socket.datagrams <- piece{data: datagram, arrived: time.Now()}
					time.Sleep(pictures * interval / time.Duration(len(s.datagrams)))
				}
			}()
		}
		for err := errAnotherSender; err == errAnotherSender; {
			s := testkit.Must(Open(t.Context(), Config{URL: url.URL{Scheme: "udp"}, Port: port}))
			defer s.Close(nil)
			time.AfterFunc(time.Minute, func() { s.Close(io.EOF) })
			var u Unit
			for u, err = s.Read(); err == nil; u, err = s.Read() {
				units = append(units, u)
			}
			if rest := new(OtherFormat); errors.As(err, rest) {
				other = testkit.Must(io.ReadAll(rest))
			}
		}
	})
	return units, other
}

func TestASenderInAnotherFormatTakesOverAPortWithAllThatItHasSent(t *testing.T) {
	t.Parallel()
	const flv = "FLV"
	formats := map[string][][]byte{
		"H.264 in RTP":  datagramsOf(x264+" -f rtp", "rtp"),
		"another type":  datagramsOf(x264+" -payload_type 97 -f rtp", "rtp"),
		"H.265 in RTP":  datagramsOf(x265+" -f rtp", "rtp"),
		"MPEG-2 in RTP": datagramsOf("-c:v mpeg2video -f rtp", "rtp"),
		"MPEG-TS":       datagramsOf(x264+" -omit_video_pes_length 0 -f mpegts", "udp"),
		flv:             datagramsOf(x264+" -f flv", "udp"),
	}
	alike := func(a, b Unit) bool {
		return bytes.Equal(a.Data, b.Data) && a.Codec == b.Codec && a.Arrived.Equal(b.Arrived)
	}
	for first, before := range formats {
		for second, after := range formats {
			if first == second || first == flv {
				continue
			}
			for _, from := range []time.Duration{2100 * time.Millisecond, 10 * time.Second} {
				old, _ := received(t, sending{0, before})
				alone, rest := received(t, sending{from, after})
				got, other := received(t, sending{0, before}, sending{from, after})
				if len(old) < pictures-1 || !slices.EqualFunc(got, slices.Concat(old, alone), alike) || !bytes.Equal(other, rest) {
					t.Errorf("%s, and %s at %v: %d pictures came for %d and %d, and %d other bytes for %d", first, second, from, len(got), len(old), len(alone), len(other), len(rest))
				}
			}
		}
	}

	var beside []sending
	for n := range time.Duration(4) {
		beside = append(beside, sending{n * 4 * time.Second, formats["H.264 in RTP"]})
	}
	want, _ := received(t, beside...)
	for n := range time.Duration(6) {
		beside = append(beside, sending{(2*n + 1) * time.Second, formats["MPEG-2 in RTP"]})
	}
	if got, _ := received(t, beside...); !slices.EqualFunc(got, want, alike) {
		t.Errorf("beside a stray sender, %d pictures came for %d", len(got), len(want))
	}
}
