// Command witness has a real browser watch a camera through a relay, and prints
// what the browser itself saw, as a line of JSON.
//
//	witness [flags] chromium|firefox
//
// It is for what the simulator cannot show. scripts/behind-kernel runs it across
// a link that the kernel shapes or filters.
package main

import (
	"context"
	"embed"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
)

//go:embed witness.html
var page embed.FS

var (
	host     = flag.String("host", "127.0.0.1", "the address at which the browser reaches this program")
	via      = flag.String("via", "", "a command to start the browser under, such as nsenter")
	duration = flag.Duration("for", 30*time.Second, "how long to watch")
	settle   = flag.Duration("settle", 0, "how much of the start to leave out of the figures")
	loops    = flag.Int("loops", 1, "the relay's loops")
	emulated netem.Spec
)

func main() {
	log.SetFlags(0)
	flag.DurationVar(&emulated.Delay, "delay", 0, "put the emulator in between, with this delay each way")
	flag.DurationVar(&emulated.Jitter, "jitter", 0, "the emulator's jitter")
	flag.Float64Var(&emulated.Loss.Rate, "loss", 0, "the emulator's share of packets lost")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal("witness: ", err)
	}
}

func run(ctx context.Context) error {
	anyPort := net.JoinHostPort(*host, "0")
	relay, err := server.Start(server.Config{Open: true, Listen: anyPort, UDP: anyPort, Loops: *loops})
	if err != nil {
		return err
	}
	defer relay.Close()
	address := string(relay.Addrs().URL)
	camera, err := footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: []string{address}, Camera: "pipeline"})
	if err != nil {
		return err
	}
	defer camera.Close()

	if emulated.Delay > 0 {
		network, err := link.NewNetwork()
		if err != nil {
			return err
		}
		defer network.Close()
		front, err := link.NewFront(&link.Gateway{Path: network.NewPath(link.NewLink(emulated, time.Now(), 1))}, anyPort)
		if err != nil {
			return err
		}
		if address, err = front.URL(address); err != nil {
			return err
		}
	}

	// The page is on another origin than the relay, as a firm's own portal would be.
	listener, err := net.Listen("tcp", anyPort)
	if err != nil {
		return err
	}
	defer listener.Close()
	reports := make(chan []byte, 1)
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("POST /report", func(_ http.ResponseWriter, r *http.Request) {
		report, _ := io.ReadAll(r.Body)
		reports <- report
	})
	go http.Serve(listener, mux)

	query := url.Values{
		"relay": {address},
		"for":   {fmt.Sprint(duration.Milliseconds())}, "settle": {fmt.Sprint(settle.Milliseconds())},
	}
	closeBrowser, err := open(flag.Arg(0), listener.Addr().String(), fmt.Sprintf("http://%s/witness.html?%s", listener.Addr(), query.Encode()))
	if err != nil {
		return err
	}
	defer closeBrowser()
	select {
	case report := <-reports:
		fmt.Printf("%s\n", report)
		return nil
	case <-time.After(*duration + time.Minute):
		return errors.New("the browser never reported")
	case <-ctx.Done():
		return ctx.Err()
	}
}

// open starts a headless browser on a page, with a profile of its own. It takes
// the page's server as secure, which WebCodecs needs.
func open(browser, server, url string) (closeBrowser func(), err error) {
	profile, err := os.MkdirTemp("", "witness")
	if err != nil {
		return nil, err
	}
	var names, args []string
	switch browser {
	case "chromium":
		names = []string{"chromium", "chromium-browser", "google-chrome"}
		args = strings.Fields("--headless --remote-debugging-port=0 --disable-gpu --disable-quic --no-first-run" +
			" --disable-background-networking --disable-component-update --disable-sync --allow-loopback-in-peer-connection")
		args = append(args, "--user-data-dir="+profile, "--unsafely-treat-insecure-origin-as-secure=http://"+server)
		if os.Geteuid() == 0 {
			args = append(args, "--no-sandbox") // it has none for root
		}
	case "firefox":
		names, args = []string{"firefox-esr", "firefox"}, []string{"--headless", "--profile", profile}
		preference := fmt.Appendf(nil, `user_pref("dom.securecontext.allowlist", %q);`, *host)
		if err := os.WriteFile(filepath.Join(profile, "user.js"), preference, 0o600); err != nil {
			return nil, err
		}
	default:
		return nil, fmt.Errorf("the browser is %q; name chromium or firefox", browser)
	}
	for _, name := range names {
		if _, err = exec.LookPath(name); err != nil {
			continue
		}
		words := append(append(strings.Fields(*via), name), append(args, url)...)
		process := exec.Command(words[0], words[1:]...)
		process.Env = append(os.Environ(), "HOME="+profile)
		process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		return func() {
			_ = syscall.Kill(-process.Process.Pid, syscall.SIGKILL)
			_ = process.Wait()
			os.RemoveAll(profile)
		}, process.Start()
	}
	return nil, fmt.Errorf("%w; make tools installs it", err)
}
