package browser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"image/png"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"time"
)

// Blank is the page that a browser starts on.
const Blank = "about:blank"

// Options says how to launch a browser.
type Options struct {
	Brand string         // chromium or firefox
	Proxy netip.AddrPort // an HTTP proxy for all that it fetches
	Hosts []string       // that it will visit, by plain HTTP
	Log   string         // a file for what the browser prints, if it is to be kept
	// DefaultRouteOnly leaves Firefox the addresses that it has for a page which may use no camera.
	DefaultRouteOnly bool
}

// Window is a stock browser on a screen of its own, which is watched from
// outside. One goroutine may drive it while others watch.
type Window struct {
	*process
	screen  *screen
	profile string
	remote  *remote
	tab     tab
}

// Installed returns an error if this machine cannot launch a browser of that brand.
func Installed(brand string) error {
	if runtime.GOOS != "linux" {
		return errors.New("a browser's screen can be watched only on Linux")
	}
	if _, err := exec.LookPath("Xvfb"); err != nil {
		return errors.New("there is no Xvfb to give it a screen; make tools installs it")
	}
	_, err := program(brand)
	return err
}

func program(brand string) (string, error) {
	for _, name := range brands[brand].programs {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("%s is not installed; make tools installs it", brand)
}

// Launch returns once the browser can be driven. It has a new profile, and runs until Close.
func Launch(ctx context.Context, o Options) (*Window, error) {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	w := new(Window)
	if err := w.launch(ctx, brands[o.Brand], o); err != nil {
		w.Close()
		return nil, fmt.Errorf("launching %s: %w", o.Brand, err)
	}
	return w, nil
}

func (w *Window) launch(ctx context.Context, b brand, o Options) error {
	path, err := program(o.Brand)
	if err != nil {
		return err
	}
	if w.profile, err = os.MkdirTemp("", "browser"); err != nil {
		return err
	}
	log, err := os.Create(cmp.Or(o.Log, filepath.Join(w.profile, "log")))
	if err != nil {
		return err
	}
	defer log.Close()
	if w.screen, err = openScreen(log); err != nil {
		return err
	}
	args, err := b.prepare(w.profile, o)
	if err != nil {
		return err
	}
	command := exec.Command(path, args...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + w.profile, "TMPDIR=" + w.profile, fmt.Sprintf("DISPLAY=:%d", w.screen.display)}
	command.Stdout, command.Stderr = log, log
	if w.process, err = start(command); err != nil {
		return err
	}
	address, err := w.awaitAddress(ctx, log.Name())
	if err != nil {
		return err
	}
	if w.remote, err = dial(ctx, address+b.path); err != nil {
		return err
	}
	if w.tab, err = b.attach(ctx, w.remote); err != nil {
		return err
	}
	return w.Load(ctx, Blank)
}

var listening = regexp.MustCompile(`listening on (ws://\S+)\n`)

// awaitAddress returns where the browser says that it can be driven.
func (w *Window) awaitAddress(ctx context.Context, log string) (string, error) {
	for {
		printed, _ := os.ReadFile(log)
		if match := listening.FindSubmatch(printed); match != nil {
			return string(match[1]), nil
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-w.exited:
			return "", fmt.Errorf("it stopped, saying: %.1000s", printed)
		case <-ctx.Done():
			return "", context.Cause(ctx)
		}
	}
}

// Go opens an address, and does not wait for it to load.
func (w *Window) Go(url string) error { return w.remote.send(w.tab.navigate(url)) }

// Run runs a script in the page, and does not wait for it.
func (w *Window) Run(script string) error { return w.remote.send(w.tab.evaluate(script)) }

// Eval returns the value of an expression in the page, which must be a string, a number or a boolean.
func (w *Window) Eval(ctx context.Context, expression string) (any, error) {
	var got struct{ Result struct{ Value any } }
	err := w.remote.call(ctx, w.tab.evaluate(expression), &got)
	return got.Result.Value, err
}

// Load opens an address, and returns once it has loaded.
func (w *Window) Load(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	if err := w.Go(url); err != nil {
		return err
	}
	loaded := fmt.Sprintf("location.href.startsWith(%q) && document.readyState === 'complete'", url)
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		// A script fails if the page changes under it, which is what we are waiting for.
		if got, _ := w.Eval(ctx, loaded); got == true {
			return nil
		}
	}
	return fmt.Errorf("loading %s: %w", url, context.Cause(ctx))
}

// Exited is closed if the browser stops.
func (w *Window) Exited() <-chan struct{} { return w.exited }

// Picture returns a copy of what is on the screen.
func (w *Window) Picture() *image.RGBA { return w.screen.picture() }

// Screenshot writes the screen to a PNG file.
func (w *Window) Screenshot(name string) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(png.Encode(file, w.Picture()), file.Close())
}

// Close ends the browser and its screen, which nobody may still be watching.
func (w *Window) Close() {
	if w.remote != nil {
		w.remote.conn.Close()
	}
	if w.process != nil {
		w.stop()
	}
	if w.screen != nil {
		w.screen.close()
	}
	os.RemoveAll(w.profile)
}
