package drill

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/lab/browser"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/testcard"
)

// inspector is a real browser on the shipped page. The drill does with it only
// what a person could: open a link, click on a camera's name, and look.
type inspector struct {
	*viewer
	*browser.Window
	proxy *proxy

	watchers sync.WaitGroup
	lookAway context.CancelFunc
	strain   strain
}

// checkBrowsers returns an error if a browser is asked for what only the Go viewer can do.
func (o *Options) checkBrowsers(s *scenario.Scenario) error {
	for _, v := range s.Viewers {
		var err error
		switch {
		case !v.InBrowser():
		case len(o.Relays) > 0:
			err = errors.New("a browser can be kept to its links only with relays that the drill starts; leave out --relays")
		case v.Clock != scenario.Clock{}:
			err = errors.New("a browser runs on this machine's clock; leave out its clock, or give the error to the cameras")
		case v.ReportsPerSecond != scenario.UsualReportsPerSecond:
			err = errors.New("a browser reports at its own rate; leave out reports_per_second")
		case len(s.Cameras) > testcard.Cameras:
			err = fmt.Errorf("a picture can tell only %d cameras apart; have fewer", testcard.Cameras)
		default:
			err = browser.Installed(string(v.Program))
		}
		if err != nil {
			return fmt.Errorf("viewers %q use %s, but %w", v.Group, v.Program, err)
		}
	}
	return nil
}

// launchBrowsers starts them before time zero, which their starting would disturb.
func (d *drill) launchBrowsers(ctx context.Context) error {
	var launches sync.WaitGroup
	for _, v := range d.viewers {
		if v != nil && v.spec.InBrowser() && len(v.spec.Watches) > 0 {
			i := &inspector{viewer: v, proxy: &proxy{drill: d}}
			v.inspector, d.inspectors = i, append(d.inspectors, i)
			launches.Go(func() { d.must(i.launch(ctx)) })
		}
	}
	launches.Wait()
	if len(d.inspectors) > 0 {
		const settling = 2 * time.Second // a new browser goes on with chores of its own
		time.Sleep(settling)
	}
	return context.Cause(ctx)
}

func (i *inspector) launch(ctx context.Context) error {
	listener, err := net.Listen("tcp", anyLoopbackPort)
	if err != nil {
		return err
	}
	i.proxy.serve(listener)
	o := browser.Options{Brand: string(i.spec.Program), Proxy: listener.Addr().(*net.TCPAddr).AddrPort(), Log: i.file(".log")}
	for _, n := range i.relays {
		address, _ := url.Parse(n.url)
		o.Hosts = append(o.Hosts, address.Host)
	}
	if i.Window, err = browser.Launch(ctx, o); err != nil || i.spec.FirstVisit {
		return err
	}
	// An earlier visit leaves in the cache whatever the page lets it keep.
	if err := i.Load(ctx, i.nearest(&i.spec.Client, 0)[0]); err != nil {
		return err
	}
	time.Sleep(2 * time.Second) // a page counts as loaded before its worker has fetched anything
	return i.Load(ctx, browser.Blank)
}

// file returns the name of a file of this browser's among the logs, if they are kept.
func (i *inspector) file(extension string) string {
	if i.Logs == "" {
		return ""
	}
	return filepath.Join(i.Logs, url.PathEscape(i.spec.Name)+extension)
}

func (d *drill) closeBrowsers() {
	var closing sync.WaitGroup
	for _, i := range d.inspectors {
		if i.Window != nil {
			closing.Go(i.Window.Close)
		}
	}
	closing.Wait()
}

// address returns a camera's link, on a relay that a load balancer would find healthy.
func (i *inspector) address(camera string) string {
	near := i.scenario.Nearest(&i.spec.Client, i.now())
	front := i.relays[near[max(0, slices.IndexFunc(near, func(relay int) bool { return i.relays[relay].serves() }))]]
	choices := url.Values{"camera": {camera}}
	for _, w := range i.spec.Watches {
		if i.spec.Deadline != 0 {
			choices.Add("delayed", i.scenario.Cameras[w.Camera].Name)
			choices.Set("delay", fmt.Sprint(i.spec.Deadline.Milliseconds()))
		}
	}
	return front.url + "/#" + choices.Encode()
}

// join opens the page, and begins to watch the screen.
func (i *inspector) join(ctx context.Context, g *link.Gateway, camera string) (player, error) {
	g.Loopback = true
	i.proxy.gateway.Store(g)
	ctx, i.lookAway = context.WithCancel(ctx)
	i.watchers.Go(func() { i.strain.blind = i.Film(ctx, i.draw) })
	i.watchers.Go(func() { i.strain.note(i.Starvation(ctx)) })
	return i, i.Go(i.address(camera))
}

// Hop clicks on a camera's name, or opens its link if the page does not list it.
func (i *inspector) Hop(camera string) error {
	return i.Run(fmt.Sprintf(`{
		const button = [...document.querySelectorAll('button')].find(({ textContent }) => textContent === %q);
		if (button) button.click();
		else location.assign(%q);
	}`, camera, i.address(camera)))
}

// Err reports a browser that has crashed.
func (i *inspector) Err() error {
	select {
	case <-i.Exited():
		return fmt.Errorf("%s stopped by itself", i.spec.Program)
	default:
		return nil
	}
}

// Close leaves for another page, and keeps the last sight of this one.
func (i *inspector) Close() {
	if name := i.file(".png"); name != "" {
		i.must(i.Screenshot(name))
	}
	_ = i.Go(browser.Blank) // Err has told of a browser that is gone
	i.lookAway()
	i.watchers.Wait()
}

func (i *inspector) draw(seen time.Time, r testcard.Reading) {
	e := record.Draw{At: seen.Sub(i.start), Viewer: i.index}
	if r.Intact && r.Camera < len(i.cameras) && r.Layer < len(i.scenario.Cameras[r.Camera].Layers) {
		e.Intact, e.Camera, e.Layer, e.Stamp = true, r.Camera, r.Layer, r.Stamp
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.watching && i.running(e.At) {
		i.seen.note(int(i.sender.Load()), e.At)
		i.sink.Draw(e)
	}
}
