package camera

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/bluenviron/gortmplib"
	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// testPin is for the certificate that every server of httptest has, and no authority has signed.
func testPin() []tap.Fingerprint {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	return []tap.Fingerprint{tap.FingerprintOf(donor.Certificate())}
}

// impostor returns the address of a server with that certificate, and fails the test if it is sent anything.
func impostor(t *testing.T) string {
	inner := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { inner.Close() })
	go func() {
		for conn, err := inner.Accept(); err == nil; conn, err = inner.Accept() {
			if n, _ := conn.Read(make([]byte, 1)); n > 0 {
				t.Error("a server that is not trusted was spoken to")
			}
			conn.Close()
		}
	}()
	return behindTLS(t, inner.Addr().String())
}

func TestNothingIsSentToACertificateThatIsNeitherVerifiedNorPinned(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/moved", func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, r.URL.RawQuery, http.StatusFound) })
	mux.HandleFunc("/list.m3u8", func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n"+r.URL.RawQuery+"/v.ts\n#EXT-X-ENDLIST\n")
	})
	plain, secure, usher := httptest.NewServer(mux), httptest.NewTLSServer(mux), freeAddress()
	defer plain.Close()
	defer secure.Close()
	redirect(t, usher, "rtsp://"+freeAddress()+"/main")
	hosts := strings.NewReplacer("PLAIN", plain.Listener.Addr().String(), "PINNED", secure.Listener.Addr().String(),
		"USHER", behindTLS(t, usher), "OTHER", strings.Replace(impostor(t), "127.0.0.1", "localhost", 1))
	refusal, downgrade := "--source-fingerprint "+testPin()[0].String(), tap.ErrDowngrade.Error()
	for _, tc := range []struct {
		url  string
		pins []tap.Fingerprint
		want string
	}{
		{"rtsps://admin:hunter2@OTHER/source", nil, refusal},
		{"rtsps://admin:hunter2@OTHER/main", []tap.Fingerprint{{}}, refusal},
		{"rtmps://OTHER/live/hunter2", nil, refusal},
		{"https://admin:hunter2@OTHER/video", nil, refusal},
		{"https://admin:hunter2@OTHER/video", []tap.Fingerprint{{}}, refusal},
		{"http://PLAIN/moved?https://OTHER/hunter2", nil, refusal},
		{"http://PLAIN/list.m3u8?https://OTHER/hunter2", nil, refusal},
		{"https://admin:hunter2@PINNED/moved?http://PLAIN/video", testPin(), downgrade},
		{"https://admin:hunter2@PINNED/list.m3u8?http://PLAIN", testPin(), downgrade},
		{"rtsps://admin:hunter2@USHER/main", testPin(), downgrade},
	} {
		src := source.Source{Name: hosts.Replace(tc.url), Pins: tc.pins}
		_, err := open(t.Context(), src)
		if err = src.Discreet(err); err == nil || !strings.Contains(err.Error(), tc.want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v", tc.url, err)
		}
	}
}

// readsUnseen fails unless the source gives a picture, to an ffmpeg whose arguments and environment hold no secret.
func readsUnseen(t *testing.T, src source.Source) {
	watching, stop := context.WithCancel(t.Context())
	watched := make(chan struct{})
	go func() { // for the ffmpeg that opens it, if one does
		defer close(watched)
		for watching.Err() == nil {
			children, _ := exec.Command("pgrep", "-a", "-P", strconv.Itoa(os.Getpid()), "-f", "ffmpeg -nostdin -loglevel error").Output()
			if strings.Contains(string(children), "unter2") {
				t.Errorf("ffmpeg was run as %s", children)
				return
			}
		}
	}()
	defer func() { stop(); <-watched }()
	var d *decode.Decoder
	eventually(t, "the source is read", func() bool {
		var err error
		if d, err = open(t.Context(), src); err != nil {
			t.Log(err)
		}
		return err == nil
	})
	defer d.End(nil)
	if given := strings.Join(append(d.Args, d.Env...), " "); strings.Contains(given, "unter2") {
		t.Errorf("ffmpeg was run as %v", d.Args)
	}
}

func TestNoSecretIsInFFmpegsArguments(t *testing.T) {
	for name, output := range map[string]string{
		"--listen rtmp://AT/live/hunter2":                        "-f flv rtmp://AT/live/hunter2",
		"--listen rtsp://AT/hunter2":                             "-f rtsp -rtsp_transport tcp rtsp://AT/hunter2",
		"--listen srt://AT?passphrase=hunter2hunter2":            "-f mpegts srt://AT?passphrase=hunter2hunter2&pbkeylen=32",
		"srt://AT?passphrase=hunter2hunter2&streamid=my-hunter2": "-f mpegts srt://AT?mode=listener&passphrase=hunter2hunter2",
		"rist://@AT?buffer=90&secret=hunter2&aes-type=128":       "-f mpegts rist://AT?secret=hunter2&aes-type=128",
		"rist://AT?buffer=90&secret=hunter2&aes-type=256":        "-f mpegts rist://@AT?secret=hunter2&aes-type=256",
		"rist://AT?buffer=90&username=hunter2&password=hunter2":  "-f mpegts rist://@AT",
		"rtmp://AT/live/hunter2":                                 "-listen 1 -f flv rtmp://AT/live/hunter2",
		"rtsp://admin:%68unter2@AT/main?key=hunter2":             "-f rtsp -rtsp_transport tcp rtsp://AT/main",
	} {
		var src source.Source
		src.Name, src.Listen = strings.CutPrefix(name, "--listen ")
		scheme := address.Parse(src.Name).Scheme
		t.Run(strings.Split(name, ":")[0], func(t *testing.T) {
			t.Parallel()
			place := freeAddress()
			if scheme != "rtsp" {
				needProtocol(t, scheme)
			} else if !src.Listen {
				serveRTSP(t, place, &ipCamera{password: "hunter2"})
			}
			src.Name = strings.Replace(src.Name, "AT", place, 1)
			background(t, func(ctx context.Context) {
				newDrone().fly(ctx, "-s 320x180 "+strings.Replace(output, "AT", place, 1))
			})
			readsUnseen(t, src)
		})
	}
}

func TestAPinnedWebSourceIsReadWithNoSecretInFFmpegsArguments(t *testing.T) {
	folder := t.TempDir()
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=3 -c:v libx264 -preset ultrafast -g 25 -f hls -hls_time 1 "+filepath.Join(folder, "v.m3u8"))...).Output())
	camera := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "hunter2" && r.FormValue("key") != "hunter2" {
			w.Header().Set("WWW-Authenticate", `Basic realm="r"`)
			w.WriteHeader(http.StatusUnauthorized)
		} else if r.URL.Path == "/moved" {
			http.Redirect(w, r, "/v0.ts", http.StatusFound)
		} else {
			http.FileServer(http.Dir(folder)).ServeHTTP(w, r)
		}
	}))
	defer camera.Close()
	list := strings.NewReplacer("\nv", "\n"+camera.URL+"/v", ".ts", ".ts?key=hunter2").Replace(string(testkit.Must(os.ReadFile(filepath.Join(folder, "v.m3u8")))))
	os.WriteFile(filepath.Join(folder, "whole.m3u8"), []byte(list), 0o600)
	for _, url := range []string{"admin:hunter2@AT/v0.ts", "admin:hunter2@AT/moved", "admin:hunter2@AT/v.m3u8", "AT/whole.m3u8?key=hunter2"} {
		readsUnseen(t, source.Source{Name: "https://" + strings.Replace(url, "AT", camera.Listener.Addr().String(), 1), Pins: testPin()})
	}

	// The name is never looked up, since the operator's proxy is asked for it.
	var tunnels atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Proxy-Authorization") == "" {
			w.Header().Set("Proxy-Authenticate", `Basic realm="r"`)
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		tunnels.Add(1)
		near, _, _ := http.NewResponseController(w).Hijack()
		far := testkit.Must(net.Dial("tcp", camera.Listener.Addr().String()))
		io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		var link longLink
		go link.carry(far, near)
		go link.carry(near, far)
	}))
	defer proxy.Close()
	t.Setenv("no_proxy", "")
	t.Setenv("http_proxy", "http://van:word@"+proxy.Listener.Addr().String())
	if readsUnseen(t, source.Source{Name: "https://admin:hunter2@camera.invalid/v0.ts", Pins: testPin()}); tunnels.Load() == 0 {
		t.Error("the operator's proxy was not used")
	}
}

func TestAnRTMPServerIsToldItsKeyAndPassword(t *testing.T) {
	listener, asked := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), make(chan string, 1)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if server := (&gortmplib.ServerConn{RW: conn}); server.Initialize() == nil && server.AcceptConnIfCredentialsMatch("ada", "hunter/2") == nil {
				asked <- server.URL.String()
			}
			conn.Close()
		}
	}()
	want := listener.Addr().String() + "/live/drone-1.sdp?key=a%2Bb&c=d"
	_, err := open(t.Context(), source.Source{Name: "rtmp://ada:hunter%2F2@" + want})
	if len(asked) == 0 {
		t.Fatalf("the password was not taken: %v", err)
	}
	if got := <-asked; got != "rtmp://"+want {
		t.Errorf("the server was asked for %s", got)
	}
}

func TestAnSRTServerIsToldItsStreamIDAndPassphrase(t *testing.T) {
	const id = "#!::r=drone-1,m=request"
	listener := testkit.Must(srt.Listen("srt", "127.0.0.1:0", srt.DefaultConfig()))
	background(t, func(ctx context.Context) {
		defer listener.Close()
		open(ctx, source.Source{Name: "srt://" + listener.Addr().String() + "?passphrase=hunter2%2Fhunter2&streamid=" + id})
	})
	call := testkit.Must(listener.Accept2())
	if err := call.SetPassphrase("hunter2/hunter2"); err != nil || call.StreamId() != id {
		t.Errorf("the server was asked for %q: %v", call.StreamId(), err)
	}
}
