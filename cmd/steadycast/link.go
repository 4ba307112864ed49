//go:build unix

package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

type linkCommand struct {
	Servers []string `arg:"" name:"url" help:"WHIP or WHEP servers, such as http://127.0.0.1:8080. All share the link."`
	Link    []string `required:"" sep:"none" placeholder:"YAML" help:"A link as in a scenario, such as 'capacity: 2Mbps, delay: 30ms'. Repeat it for a chain, in the order that video crosses it."`
	Listen  string   `default:"127.0.0.1:8090" help:"Where the first server appears. The others get free ports."`
	Camera  bool     `help:"The client is a camera, so what it uploads by HTTP goes the way of the video."`
	Seed    uint64   `default:"1" help:"For ranges, loss, jitter and cross traffic."`
}

func (c *linkCommand) Help() string {
	return "Point a client at the printed URL, and its signalling and video cross the link. " +
		"Type another link on standard input to put it in the first one's place."
}

func (c *linkCommand) Run(ctx context.Context) error {
	var links []*link.Link
	for i, text := range c.Link {
		parsed, err := parseLink("--link", text, c.Seed+uint64(i))
		if err != nil {
			return badInput(err)
		}
		links = append(links, link.NewLink(parsed.Spec, time.Now(), parsed.Seed))
	}
	network, err := link.NewNetwork()
	if err != nil {
		return err
	}
	defer network.Close()
	front, err := link.NewFront(&link.Gateway{Path: network.NewPath(links...), Publishes: c.Camera}, c.Listen, c.Servers...)
	if err != nil {
		return badInput(err)
	}
	for _, server := range c.Servers {
		door, _ := front.URL(server) // open already
		fmt.Printf("%s leads to %s\n", door, server)
	}
	go c.reshape(links[0])

	<-ctx.Done()
	for i, l := range links {
		forward, reverse := l.Counts()
		fmt.Printf("link %d: with the video, %s; back, %s\n", i+1, describeCounts(forward), describeCounts(reverse))
	}
	timing := network.Timing()
	fmt.Printf("99%% of packets left within %v of their time\n", timing.Within(0.99))
	return nil
}

// reshape gives l each link that is typed on standard input.
func (c *linkCommand) reshape(l *link.Link) {
	signal.Ignore(syscall.SIGTTIN) // in the background, reading would stop the whole process
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if strings.TrimSpace(lines.Text()) == "" {
			continue
		}
		parsed, err := parseLink("input", lines.Text(), c.Seed)
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			continue
		}
		l.Reshape(parsed.Spec)
		fmt.Println("the link has changed")
	}
}

// parseLink lets a link's outer braces be left out.
func parseLink(source, text string, seed uint64) (scenario.Link, error) {
	if !strings.HasPrefix(strings.TrimSpace(text), "{") {
		text = "{" + text + "}"
	}
	return scenario.ParseLink(source, []byte(text), seed)
}

func describeCounts(counts netem.Counts) string {
	text := fmt.Sprintf("%d packets delivered", counts[netem.Delivered])
	for verdict, count := range counts {
		if netem.Verdict(verdict) > netem.Held && count > 0 {
			text += fmt.Sprintf(", %d %v", count, netem.Verdict(verdict))
		}
	}
	return text
}
