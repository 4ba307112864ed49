// Package demo runs a small cluster on one machine, with cameras to watch, an
// emulated network to watch them through, and a page from which to mistreat both.
package demo

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/lab/footage"
	"github.com/steadycast/steadycast/lab/link"
)

const relayCount = 3

var cameraNames = []string{"pipeline-north", "pipeline-east", "pipeline-south"}

// demo is what the page shows and acts on.
type demo struct {
	relays  []*relay
	doors   []string // to each relay, through the network
	cameras []*client.Publisher
	network *network
}

// Run serves the demo's page on listener until interrupt ends, and then stops all
// that it started. executable is the steadycast binary, to run relays from.
// ready is called once there is something to see.
func Run(interrupt context.Context, executable string, listener net.Listener, ready func()) error {
	stateHome, err := os.MkdirTemp("", "steadycast-demo-") // or a later demo's relays would miss this one's
	if err != nil {
		return err
	}
	defer os.RemoveAll(stateHome)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancelCause(interrupt)
	defer stop(nil)
	start := func(part func(context.Context) error) { running.Go(func() { stop(part(ctx)) }) }

	relays, err := newCluster(executable, stateHome, relayCount)
	if err != nil {
		return err
	}
	d := &demo{relays: relays, network: newNetwork()}
	var urls []string
	for _, r := range relays {
		start(r.run)
		urls = append(urls, r.url)
	}

	emulator, err := link.NewNetwork()
	if err != nil {
		return err
	}
	defer emulator.Close()
	host, _, _ := net.SplitHostPort(listener.Addr().String())
	front, err := link.NewFront(&link.Gateway{Path: emulator.NewPath(d.network.link)}, net.JoinHostPort(host, "0"))
	if err != nil {
		return err
	}
	for _, r := range relays {
		door, err := front.URL(r.url)
		if err != nil {
			return err
		}
		d.doors = append(d.doors, door)
		r.awaitReady(ctx)
	}

	for i, name := range cameraNames {
		camera := footage.Pipeline().Camera(float64(i) / float64(len(cameraNames)))
		publisher, err := camera.Publish(client.PublishConfig{Relays: urls, Camera: name})
		if err != nil {
			return err
		}
		defer publisher.Close()
		d.cameras = append(d.cameras, publisher)
	}

	server := &http.Server{Handler: d.handler(), ReadHeaderTimeout: 10 * time.Second}
	defer server.Close()
	start(func(context.Context) error { return fmt.Errorf("serving the page: %w", server.Serve(listener)) })
	if ctx.Err() == nil {
		ready()
	}
	<-ctx.Done()
	if interrupt.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}
