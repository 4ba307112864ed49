package camera

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestListeningToOtherMachinesTakesASecret(t *testing.T) {
	for name, guarded := range map[string]bool{
		"--listen rtmp://0.0.0.0:1935/live":                  false,
		"--listen rtmp://:1935/live/turbine-north":           false,
		"--listen rtsp://192.0.2.1:8554":                     false,
		"--listen srt://0.0.0.0:9000?passphrase=":            false,
		"--listen srt://0.0.0.0:9000?streamid=passphrase=":   false,
		"--listen rtmp://0.0.0.0:1935/live/0123456789abcdef": true,
		"--listen rtsp://[::]:8554/0123456789abcdef":         true,
		"--listen srt://0.0.0.0:9000?passphrase=0123456789":  true,
		"--listen rtmp://localhost/live":                     true,

		"srt://:9000?mode=listener":              false,
		"tcp://0.0.0.0:9000?listen":              false,
		"udp://:9000":                            false,
		"udp://239.255.0.1:9000":                 false,
		"udp://127.0.0.1:9000?localaddr=0.0.0.0": false,
		"udplite://127.0.0.1:9000":               false,
		"sctp://0.0.0.0:9000?listen":             false,
		"rtp://192.0.2.1:9000":                   false,
		"rist://@:9000":                          false,
		"udp://127.0.0.1:9000":                   true,
		"tcp://[::1]:9000?listen":                true,
		"tcp://192.0.2.1:9000":                   true,
		"srt://192.0.2.1:9000":                   true,
		"rist://192.0.2.1:9000":                  true,
	} {
		var src source.Source
		src.Name, src.Listen = strings.CutPrefix(name, "--listen ")
		if err := src.Guarded(); (err == nil) != guarded || err != nil && !strings.Contains(err.Error(), "--open") {
			t.Errorf("%s: got %v", name, err)
		}
		if src.Open = true; src.Guarded() != nil {
			t.Errorf("%s --open: got %v", name, src.Guarded())
		}
	}
	if _, err := New(Config{Source: source.Source{Name: "udp://:9000"}}); err == nil {
		t.Error("an agent was made that would hear anybody")
	}
}

// diary is a log that can be read meanwhile.
type diary struct {
	mu   sync.Mutex
	text strings.Builder
}

func (d *diary) Write(line []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.text.Write(line)
}

func (d *diary) has(words string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return strings.Contains(d.text.String(), words)
}

func startLogged(t *testing.T, src source.Source, observers ...source.Observer) (*running, *diary) {
	log := new(diary)
	config := Config{Source: src, Codec: client.VP8, Observers: observers, Log: slog.New(slog.NewTextHandler(io.MultiWriter(log, t.Output()), nil))}
	r := &running{t: t, Camera: testkit.Must(New(config))}
	r.start(func(client.Frame) {})
	return r, log
}

func TestAPushWithAnotherKeyIsRefusedAndKeepsNobodyOut(t *testing.T) {
	for _, tc := range []struct{ name, format, right, wrong string }{
		{"RTMP", "flv", "rtmp://AT/live/hunter2-right", "rtmp://AT/live/hunter2-right2"},
		{"RTMP to another application", "flv", "rtmp://AT/live/hunter2", "rtmp://AT/other/hunter2"},
		{"RTSP", "rtsp", "rtsp://AT/live/hunter2-right", "rtsp://AT/live/hunter2"},
		{"SRT", "mpegts", "srt://AT?passphrase=hunter2-right&kmrefreshrate=20&kmpreannounce=8", "srt://AT?passphrase=hunter2-wrong"},
		{"SRT in clear", "mpegts", "srt://AT?passphrase=hunter2-right&pbkeylen=32", "srt://AT?enforced_encryption=0"},
		{"SRT to another stream", "mpegts", "srt://AT?streamid=hunter2-right", "srt://AT?streamid=hunter2-wrong"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			needProtocol(t, strings.Replace(address.Parse(tc.right).Scheme, "rtsp", "rtp", 1))
			at := strings.NewReplacer("AT", freeAddress())
			r, log := startLogged(t, source.Source{Name: at.Replace(tc.right), Listen: true})
			push := func(options, to string) {
				background(t, func(ctx context.Context) { newDrone().fly(ctx, options+" -f "+tc.format+" "+at.Replace(to)) })
			}
			push("-s 160x90", tc.wrong) // it goes on trying
			eventually(t, "the refusal is logged", func() bool { return log.has("a push was refused") })
			push("-s 320x180", tc.right)
			if r.await(10); !log.has("size=320x") || log.has("size=160x") || log.has("hunter2") {
				t.Error("the wrong push was taken, or a key was logged")
			}
		})
	}
}

// Some encoders send no more than a window without that.
func TestAnRTMPPushIsAcknowledgedAndGoesOn(t *testing.T) {
	t.Parallel()
	at := freeAddress()
	startLogged(t, source.Source{Name: "rtmp://" + at + "/live/key", Listen: true})
	drone := &gortmplib.Client{URL: &url.URL{Scheme: "rtmp", Host: at, Path: "/live", Fragment: "key"}, Publish: true}
	eventually(t, "it is let in", func() bool { return drone.Initialize(t.Context()) == nil })
	defer drone.Close()
	go func() {
		for range 60 {
			drone.Write(&message.DataAMF0{ChunkStreamID: 4, Payload: []any{"onPadding", strings.Repeat(" ", 60_000)}})
		}
	}()
	for acknowledged := uint32(0); acknowledged < 3_000_000; {
		m, err := drone.Read()
		if err != nil {
			t.Fatalf("after %d bytes: %v", acknowledged, err)
		}
		if ack, is := m.(*message.Acknowledge); is {
			acknowledged = ack.Value
		}
	}
}

// everywhere returns a URL on all of the machine's addresses, and where this test calls it.
func everywhere() (listened, called string) {
	called = "rtsp://" + freeAddress() + "/live/0123456789abcdef"
	return strings.Replace(called, "127.0.0.1", "0.0.0.0", 1), called
}

func TestRTSPWithASecretIsMovedFromUDPToTCP(t *testing.T) {
	t.Parallel()
	listened, called := everywhere()
	r, log := startLogged(t, source.Source{Name: listened, Listen: true})
	background(t, func(ctx context.Context) { newDrone().fly(ctx, "-s 320x180 -f rtsp "+called) })
	if r.await(10); !log.has("video over UDP carries no key") {
		t.Error("UDP was not refused")
	}
}

func TestAnRTSPCallerMayAskForOptionsBeforeItGivesItsKey(t *testing.T) {
	t.Parallel()
	listened, called := everywhere()
	startLogged(t, source.Source{Name: listened, Listen: true})
	var conn net.Conn
	eventually(t, "it listens", func() bool { conn, _ = net.Dial("tcp", address.Parse(called).Host); return conn != nil })
	defer conn.Close()
	answers := bufio.NewScanner(conn)
	for n, url := range []string{"*", called, called} {
		fmt.Fprintf(conn, "OPTIONS %s RTSP/1.0\r\nCSeq: %d\r\n\r\n", url, n+1)
		if answers.Scan(); answers.Text() != "RTSP/1.0 200 OK" {
			t.Fatalf("request %d got %q", n+1, answers.Text())
		}
		for answers.Scan() && answers.Text() != "" {
		}
	}
}

func TestCallersThatStopBeforeTheirKeyKeepNobodyOut(t *testing.T) {
	t.Parallel()
	at, heard := freeAddress(), new(tally)
	r, _ := startLogged(t, source.Source{Name: "rtmp://" + at + "/live/key", Listen: true}, heard)
	for n := 0; n < 2*tap.MaxSilent; {
		if conn, err := net.Dial("tcp", at); err == nil {
			defer conn.Close()
			conn.Write(append([]byte{3}, make([]byte, 24*n)...)) // up to nearly a whole handshake
			n++
		}
	}
	background(t, func(ctx context.Context) { newDrone().fly(ctx, "-s 320x180 -f flv rtmp://"+at+"/live/key") })
	r.await(10)
	if units, _ := heard.got(); units[0].Connection != 1 { // each try that is given up takes a number
		t.Error("the drone had to wait for one of them")
	}
}
