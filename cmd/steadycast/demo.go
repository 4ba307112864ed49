//go:build unix

package main

import (
	"context"
	"fmt"
	"net"
	"os"

	"github.com/steadycast/steadycast/lab/demo"
)

type demoCommand struct {
	Listen string `default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"Where to serve the page (default: a free port, for this machine alone)."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return badInput(fmt.Errorf("%w; give another --listen", err))
	}
	if listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		return badInput(fmt.Errorf("--listen %s names no host; give the address that the browser will use, such as 192.168.1.20:8000", c.Listen))
	}
	fmt.Println("Starting three relays and three cameras.")
	return demo.Run(ctx, executable, listener, func() {
		fmt.Printf("\n    Open http://%s\n\nCtrl-C stops it all.\n", listener.Addr())
	})
}
