package main

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// site runs our commands, each as a process, in one directory.
type site struct {
	*testing.T
	dir string
	env []string
}

func (s site) command(line string, a ...any) *exec.Cmd {
	args := strings.Fields(fmt.Sprintf(line, a...))
	if args[0] == "steadycast" {
		args = append([]string{testkit.Must(os.Executable()), "-test.run=^" + s.Name() + "$"}, args...)
	}
	c := exec.CommandContext(s.Context(), args[0], args[1:]...)
	c.Dir, c.Env, c.Stderr = s.dir, append(os.Environ(), s.env...), s.Output()
	c.Env = append(c.Env, "XDG_STATE_HOME="+filepath.Join(s.dir, "state-home"))
	return c
}

func (s site) start(line string, a ...any) *exec.Cmd {
	c := s.command(line, a...)
	log := testkit.Must(os.OpenFile(filepath.Join(s.dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	c.Stderr = io.MultiWriter(c.Stderr, log)
	if err := c.Start(); err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { c.Wait(); log.Close() })
	return c
}

func (s site) run(status int, line string, a ...any) string {
	s.Helper()
	c := s.command(line, a...)
	out, _ := c.Output()
	if c.ProcessState.ExitCode() != status {
		s.Fatalf("%v: %v, want status %d", c.Args, c.ProcessState, status)
	}
	return strings.TrimSuffix(string(out), "PASS\n")
}

func (s site) write(name string, data []byte) string {
	os.WriteFile(filepath.Join(s.dir, name), data, 0o600)
	return filepath.Join(s.dir, name)
}

func (s site) pictures(file string) []string {
	return regexp.MustCompile(`(?m), [0-9a-f]{32}$`).FindAllString(s.run(0, "ffmpeg -v error -i %s -fps_mode passthrough -pix_fmt rgb24 -f framemd5 -", file), -1)
}

func (s site) list(flags string) (l archive.Listing) {
	json.Unmarshal([]byte(s.run(0, "steadycast recording list drone-1 --json %s", flags)), &l)
	return l
}

// unusedAddress is below the ports that the system gives out, so no other socket takes it before its program listens, or between restarts.
func unusedAddress() string { return cameratest.FreeAddress() }

// ranCommand runs one, if a site has started this process for that.
func ranCommand() bool {
	at := slices.Index(os.Args, "steadycast")
	if at > 0 {
		os.Args = os.Args[at:]
		main()
	}
	return at > 0
}

func TestARecordingOutlivesTheRelayTheTokenAKillAndTheCamera(t *testing.T) {
	if ranCommand() {
		return
	}
	relay, door, signer := unusedAddress(), unusedAddress(), token.NewSigner()
	pass := testkit.Must(signer.Sign("ada", token.Everything, time.Now().Add(time.Hour)))
	s := site{t, t.TempDir(), []string{"STEADYCAST_RELAY=http://" + relay, "SSL_CERT_FILE=cert", "AWS_ACCESS_KEY_ID=", "AWS_PROFILE=", "AWS_SHARED_CREDENTIALS_FILE=aws", "GORACE=atexit_sleep_ms=0"}}
	authority := httptest.NewTLSServer(nil)
	authority.Close()
	store := "https://" + s3test.Start(t,
		"--cert", s.write("cert", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate().Raw})),
		"--key", s.write("key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(authority.TLS.Certificates[0].PrivateKey))})),
	).Address + "/video"
	s.write("aws", []byte("[default]\naws_access_key_id="+s3test.ID+"\naws_secret_access_key="+s3test.Secret))
	s.write("keys", signer.PublicPEM())
	s.write("token", []byte(testkit.Must(token.NewSigner().Sign("eve", token.Everything, time.Now().Add(time.Hour)))))
	s.run(0, "ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25 -t 6 -c:v libx264 -g 25 source.flv")
	source, until := s.pictures("source.flv"), testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until
	const agent, push = "steadycast camera --name drone-1 --token-file token --listen rtmp://%s/live/a --record video --store %s", "ffmpeg -v error -re -i source.flv -c copy -f flv rtmp://%s/live/a"
	startAgent := func() *exec.Cmd {
		c := s.start(agent, door, store)
		until(t, "the agent listens", func() bool { conn, err := net.Dial("tcp", door); return err == nil && conn.Close() == nil })
		return c
	}

	// There is no relay yet.
	first := startAgent()
	s.run(2, agent, unusedAddress(), store)
	s.run(0, push, door)
	first.Process.Kill()
	first.Wait()
	s.run(0, "steadycast recording clip drone-1 --in video --save killed.mp4 --for 1m --from %s", s.list("--in video").From)
	survived := s.pictures("killed.mp4")
	if twoSeconds := 50; len(survived) < len(source)-twoSeconds || !slices.Equal(survived[:len(source)-twoSeconds], source[:len(source)-twoSeconds]) {
		t.Errorf("after a kill, %d pictures of %d are left", len(survived), len(source))
	}

	// Now there is, and it refuses the agent's token until that is changed.
	s.start("steadycast relay --listen %s --udp 127.0.0.1:0 --keys keys --store %s", relay, store)
	second := startAgent()
	s.run(0, push, door)
	s.write("token", []byte(pass))
	until(t, "the agent publishes", func() bool { return strings.Contains(s.run(0, "cat log"), "msg=connected") })
	second.Process.Signal(syscall.SIGTERM)
	if err := second.Wait(); err != nil {
		t.Fatal(err)
	}
	os.RemoveAll(filepath.Join(s.dir, "video"))

	s.run(2, "steadycast recording list drone-1")
	s.env = append(s.env, "STEADYCAST_TOKEN="+pass, "STEADYCAST_RELAY=http://"+door+",http://"+relay)
	l := s.list("")
	if len(l.Spans) != 2 || len(l.Holes) != 1 || l.Holes[0].Cause != archive.Restart {
		t.Fatalf("it lists %+v", l)
	}
	for i, want := range [][]string{survived, source} {
		sum, file, _ := strings.Cut(strings.TrimSpace(s.run(0, "steadycast recording clip drone-1 --take %s --from %s --to %s", l.Spans[i].Take, l.From, l.To)), "  ")
		if !slices.Equal(s.pictures(file), want) || sum != fmt.Sprintf("%x", sha256.Sum256(testkit.Must(os.ReadFile(filepath.Join(s.dir, file))))) ||
			!strings.Contains(file, l.Spans[i].From.Format(archive.FileTime)) {
			t.Errorf("%s, with the sum %s, is not run %d", file, sum, i+1)
		}
	}
	still := fmt.Sprintf("steadycast recording still drone-1 --save a.png --at %s", archive.Time{Time: l.Spans[1].From.Add(102 * 40 * time.Millisecond)})
	if s.run(0, "%s", still); !slices.Equal(s.pictures("a.png"), source[102:103]) {
		t.Error("the still is of another frame")
	}
	s.run(2, "%s", still)
}

func TestAGatewayRecordsItsPilotsWhileItsTokenIsRefusedOrMissing(t *testing.T) {
	if ranCommand() {
		return
	}
	relay, door, signer := unusedAddress(), unusedAddress(), token.NewSigner()
	s := site{t, t.TempDir(), []string{"STEADYCAST_RELAY=http://" + relay, "GORACE=atexit_sleep_ms=0"}}
	s.env = append(s.env, "STEADYCAST_GATEWAY_SECRET="+strings.TrimSpace(s.run(0, "steadycast token secret")))
	until := testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until
	await := func(pattern string) {
		until(t, "the log has "+pattern, func() bool {
			log := s.run(0, "cat log")
			if strings.Contains(log, "a pilot has gone") {
				t.Fatal("a pilot was hung up on")
			}
			return regexp.MustCompile(pattern).MatchString(log)
		})
	}
	s.write("keys", signer.PublicPEM())
	s.write("token", []byte(testkit.Must(token.NewSigner().Sign("eve", token.Everything, time.Now().Add(time.Hour)))))
	s.run(0, "ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25 -t 120 -c:v libx264 -preset ultrafast -g 25 source.flv")
	s.start("steadycast relay --listen %s --udp 127.0.0.1:0 --keys keys", relay)
	gateway := s.start("steadycast gateway --token-file token --rtmp %s --srt= --record video --drain-for 0", door)
	await("waiting for pilots")
	cameras := []string{"refused", "tokenless"}
	for _, camera := range cameras {
		s.start("ffmpeg -v error -re -i source.flv -c copy -f flv rtmp://%s/live/%s", door, s.run(0, "steadycast gateway key %s", camera))
		await("nobody can watch.* camera=" + camera)
		s.write("token", nil)
	}
	s.write("token", []byte(testkit.Must(signer.Sign("ada", token.Everything, time.Now().Add(time.Hour)))))
	for _, camera := range cameras {
		await("msg=connected camera=" + camera)
	}
	var frames atomic.Int32
	viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: []string{"http://" + relay}, Camera: "refused", Token: s.run(0, "cat token"), OnFrame: func(client.Frame) { frames.Add(1) }}))
	defer viewer.Close()
	until(t, "the camera can be watched", func() bool { return frames.Load() > 0 })
	gateway.Process.Signal(syscall.SIGTERM)
	if err := gateway.Wait(); err != nil {
		t.Fatal(err)
	}
	source := s.pictures("source.flv")
	for _, camera := range cameras {
		s.run(0, "steadycast recording clip %s --in video --save %[1]s.mp4 --for 1h --from %s", camera, archive.Time{Time: time.Now().Add(-time.Hour)})
		if got := s.pictures(camera + ".mp4"); len(got) < 25 || !slices.Equal(got, source[:len(got)]) {
			t.Errorf("%s has %d pictures, which are not the first that were sent", camera, len(got))
		}
	}
}

// When the first frames reach the disk, SRT holds the next five seconds.
func TestAnAgentOrAGatewayThatIsStoppedRecordsWhatSRTHolds(t *testing.T) {
	if ranCommand() {
		return
	}
	agent, gateway := unusedAddress(), unusedAddress()
	s := site{t, t.TempDir(), []string{"STEADYCAST_RELAY=http://" + unusedAddress(), "GORACE=atexit_sleep_ms=0"}}
	if !slices.Contains(strings.Fields(s.run(0, "ffmpeg -v error -protocols")), "srt") {
		t.Skip("this ffmpeg cannot send SRT")
	}
	s.env = append(s.env, "STEADYCAST_GATEWAY_SECRET="+strings.TrimSpace(s.run(0, "steadycast token secret")))
	until := testkit.Poll{Every: 100 * time.Millisecond, Patience: time.Minute}.Until
	for _, tc := range []struct{ dir, command, ready, url string }{
		{"agent", "camera --name drone-1 --listen srt://" + agent, "waiting for the camera", agent + "?"},
		{"gateway", "gateway --drain-for 0 --rtmp= --srt " + gateway, "waiting for pilots", gateway + "?streamid=" + strings.TrimSpace(s.run(0, "steadycast gateway key drone-1")) + "&"},
	} {
		recorder := s.start("steadycast %s --record %s", tc.command, tc.dir)
		until(t, "it listens", func() bool { return strings.Contains(s.run(0, "cat log"), tc.ready) })
		s.start("ffmpeg -v error -re -f lavfi -i testsrc2=size=160x90 -c:v libx264 -preset ultrafast -tune zerolatency -f mpegts srt://%slatency=5000000", tc.url)
		recorded := func() (length time.Duration) {
			for p := range archive.Dir(filepath.Join(s.dir, tc.dir)).Pieces(t.Context(), "drone-1", time.Time{}) {
				length += p.Length
			}
			return length
		}
		until(t, "it records", func() bool { return recorded() > 0 })
		before := recorded()
		recorder.Process.Signal(syscall.SIGTERM)
		if err := recorder.Wait(); err != nil || recorded() < before+3*time.Second {
			t.Errorf("the %s had %v at its stop, and has %v, after %v", tc.dir, before, recorded(), err)
		}
	}
}

func TestAGatewayChecksWhatAnEarlierRunHadNoTimeFor(t *testing.T) {
	if ranCommand() {
		return
	}
	s := site{t, t.TempDir(), []string{"STEADYCAST_RELAY=http://" + unusedAddress(), "GORACE=atexit_sleep_ms=0"}}
	s.env = append(s.env, "STEADYCAST_GATEWAY_SECRET="+strings.TrimSpace(s.run(0, "steadycast token secret")))
	dir := archive.Dir(filepath.Join(s.dir, "video"))
	testkit.Must(0, os.CopyFS(string(dir), os.DirFS("../../internal/archive/testdata/v1")))
	testkit.Must(0, os.Mkdir(dir.UnreadFolder("drone-1"), 0o700))
	for p := range dir.Pieces(t.Context(), "drone-1", time.Time{}) {
		s.write("video/drone-1/unread/"+p.UnreadName(), nil)
	}
	unchecked := func() bool {
		return strings.Contains(s.run(0, "steadycast recording list drone-1 --in video"), "yet to check")
	}
	if !unchecked() {
		t.Fatal("it is listed as sound")
	}
	s.start("steadycast gateway --rtmp %s --srt= --record video", unusedAddress())
	testkit.Poll{Every: time.Second, Patience: time.Minute}.Until(t, "it is checked", func() bool { return !unchecked() })
}
