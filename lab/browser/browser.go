// Package browser runs real browsers, for tests and measurements. A [Page] is
// one in headless Chromium, to be asked what it holds. A [Window] is Chromium or
// Firefox on a screen of its own, to be watched from outside.
package browser

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/chromedp/chromedp"
)

// Page is one tab, in a browser of its own.
type Page struct {
	ctx   context.Context
	Close func()

	mu         sync.Mutex
	exceptions []string
}

// Open starts Chromium and loads a page. The browser ends with ctx, or at Close.
func Open(ctx context.Context, url string, more ...chromedp.ExecAllocatorOption) (*Page, error) {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.DisableGPU, chromedp.WindowSize(1440, 900),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium has none for root
		// So that a machine with nothing but loopback will do, and nothing is multicast.
		chromedp.Flag("allow-loopback-in-peer-connection", true),
		chromedp.Flag("disable-features", "WebRtcHideLocalIpsWithMdns"))
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, append(options, more...)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	p := &Page{ctx: ctx, Close: func() { closeTab(); stopBrowser() }}
	console := chromedp.Console(ctx)
	go func() {
		for message, err := range console {
			if err == nil && message.IsException() {
				p.mu.Lock()
				p.exceptions = append(p.exceptions, message.String())
				p.mu.Unlock()
			}
		}
	}()
	if err := p.Do(chromedp.Navigate(url)); err != nil {
		p.Close()
		return nil, fmt.Errorf("opening a page in Chromium (make tools installs it): %w", err)
	}
	return p, nil
}

// Do acts on the page.
func (p *Page) Do(steps ...chromedp.Action[chromedp.Void]) error { return chromedp.Do(p.ctx, steps...) }

// Exceptions returns what the page's scripts have thrown and not caught.
func (p *Page) Exceptions() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.exceptions
}

// Eval returns the value of a JavaScript expression, or of its promise.
func Eval[T any](p *Page, expression string) (T, error) {
	return chromedp.Run(p.ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
}
