package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// access is how a client command reaches the cluster.
type access struct {
	Relay     []string `default:"http://localhost:8080" env:"STEADYCAST_RELAY" placeholder:"URL" help:"A relay of the cluster, or several (default: ${default})."`
	Token     string   `env:"STEADYCAST_TOKEN" help:"From: steadycast token."`
	TokenFile string   `env:"STEADYCAST_TOKEN_FILE" placeholder:"FILE" help:"Take the token from a file instead. Write a new one there before the old expires, and the video goes on unbroken."`
	// PlainHTTP is client.Network's, which says what it gains and why it is off.
	PlainHTTP bool `name:"plain-http" help:"Send the token to http:// relays on other machines. It is then only as safe as the network ($$STEADYCAST_PLAIN_HTTP)."`

	paths []client.Path // of a command that has pathFlags
}

// network leaves the environment to the client, which reads it for every program.
func (a access) network() client.Network {
	return client.Network{PlainHTTP: a.PlainHTTP, Paths: a.paths}
}

// token returns the token as it is now.
func (a access) token() (string, error) {
	if a.TokenFile == "" {
		return a.Token, nil
	}
	text, err := textfile.Read(a.TokenFile)
	if err != nil {
		return "", fmt.Errorf("--token-file: %w", err)
	}
	if token := strings.TrimSpace(string(text)); token != "" {
		return token, nil
	}
	return "", fmt.Errorf("--token-file %s %w", a.TokenFile, errEmptyToken)
}

// errEmptyToken may be the doing of a job that renews it, so it stops no recording.
var errEmptyToken = errors.New("is empty; fill it with the output of: steadycast token")

// check finds the mistakes that a publisher which keeps trying would only log.
func (a access) check() error {
	if len(a.Relay) == 0 {
		return errors.New("no relay to connect to; give the URL of one")
	}
	_, badRelay := whip.ParseAddresses(a.Relay)
	_, badToken := a.token()
	return cmp.Or(badRelay, client.CheckPaths(a.paths), badToken)
}

// expires returns when the token says that it does, or zero.
func (a access) expires() time.Time {
	text, _ := a.token()
	pass, _ := token.Inspect(text)
	return pass.Expires
}

// publishing returns a camera.Publication's Start.
func (a access) publishing(log *slog.Logger, c client.PublishConfig) func(context.Context) (*client.Publisher, error) {
	c.Relays, c.Network = a.Relay, a.network()
	return func(ctx context.Context) (publisher *client.Publisher, err error) {
		if c.Token, err = a.token(); err == nil {
			publisher, err = client.Publish(c)
		}
		if err != nil {
			return nil, badInput(err)
		}
		go a.keepRenewing(ctx, log, c.Token, publisher.Renew)
		go logPaths(ctx, log, publisher.Paths)
		return publisher, nil
	}
}

// keepRenewing gives renew each token that follows the last in the file, until ctx ends.
func (a access) keepRenewing(ctx context.Context, log *slog.Logger, last string, renew func(context.Context, string) error) {
	var refused string
	var refusedAt time.Time
	for tick := time.Tick(time.Second); a.TokenFile != ""; {
		var now time.Time
		select {
		case now = <-tick:
		case <-ctx.Done():
			return
		}
		next, err := a.token()
		if err != nil || next == last { // a file that is being rewritten is empty for a moment
			continue
		}
		if next == refused && now.Sub(refusedAt) < camera.RetryRefused {
			continue
		}
		switch err := renew(ctx, next); {
		case err == nil:
			last = next
			log.Info("renewed the token")
		case errors.Is(err, client.ErrRefused):
			if next != refused {
				log.Error("keeping the old token, until the new one is taken", "why", err)
			}
			refused, refusedAt = next, now
		default:
			log.Warn("not every relay has the new token yet", "why", err)
		}
	}
}

// stopped turns the reason that a client stopped into the command's error.
func (a access) stopped(err error) error {
	switch {
	case !errors.Is(err, client.ErrRefused):
		return err
	case a.Token == "" && a.TokenFile == "":
		return badInput(errors.New("the relay asks for a token; make one with `steadycast token`, and give it as --token or --token-file"))
	default:
		return badInput(err)
	}
}
