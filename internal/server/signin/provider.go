package signin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	discoveryPath = "/.well-known/openid-configuration"
	// The provider is read every followEvery. A token that no known key has signed has it read sooner, but not within leastGap.
	followEvery, leastGap = 10 * time.Second, time.Second
	// patience is how long a request waits for such a reading.
	patience = 3 * time.Second
)

// ErrUnreached is why a sign-in can be neither taken nor refused.
var ErrUnreached = errors.New("this relay cannot read the sign-in provider's keys just now; try again, or see the relay's log")

// Shell is what a Provider needs of its relay.
type Shell struct {
	Groups   func() Groups
	Fetch    func(*url.URL) ([]byte, error)
	Checking chan struct{} // holds one for each signature that is being checked
	Log      *slog.Logger
}

// Client is what a page needs to sign in. None of it is secret.
type Client struct {
	Issuer                string `json:"issuer"`
	ClientID              string `json:"client_id"`
	Scope                 string `json:"scope"`
	AuthorizationEndpoint string `json:"authorization_endpoint"`
	TokenEndpoint         string `json:"token_endpoint"`
	RevocationEndpoint    string `json:"revocation_endpoint,omitempty"`
	Cluster               string `json:"cluster,omitempty"` // added by the relay: the same wherever a sign-out here should count
}

// published is what the provider says of itself.
type published struct {
	client Client
	keys   token.Keys
}

// Provider follows an issuer's endpoints and keys. While it cannot, the last that it read stay in force.
type Provider struct {
	config Config
	shell  Shell
	wanted chan struct{} // holds one if a request waits for the next reading

	mu      sync.Mutex
	last    published
	failing bool
	next    chan struct{} // closed once a reading that has yet to begin has ended
}

// New returns a Provider that knows nothing until Follow runs.
func New(c Config, shell Shell) *Provider {
	return &Provider{config: c, shell: shell, wanted: make(chan struct{}, 1), next: make(chan struct{})}
}

// Follow reads the provider until ctx ends.
func (p *Provider) Follow(ctx context.Context) {
	complain := rate.Sometimes{Interval: time.Minute}
	for pace := rate.NewLimiter(rate.Every(leastGap), 1); pace.Wait(ctx) == nil; {
		if err := p.refresh(); err != nil && ctx.Err() == nil {
			complain.Do(func() {
				p.shell.Log.Error("the sign-in provider cannot be read; its last keys stay in force", "error", err)
			})
		}
		select {
		case <-p.wanted:
		case <-time.After(followEvery):
		case <-ctx.Done():
		}
	}
}

func (p *Provider) refresh() error {
	p.mu.Lock()
	done := p.next
	p.next = make(chan struct{})
	p.mu.Unlock()
	defer close(done)

	found, err := p.read()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failing = err != nil
	if err == nil || errors.Is(err, token.ErrPassedOver) {
		p.last = found
	}
	return err
}

// read follows OpenID Connect Discovery §4.
func (p *Provider) read() (published, error) {
	text, err := p.fetch(strings.TrimSuffix(p.config.Issuer, "/") + discoveryPath)
	if err != nil {
		return published{}, err
	}
	var said struct {
		Client
		Keys   string   `json:"jwks_uri"`
		Scopes []string `json:"scopes_supported"`
	}
	if err := json.Unmarshal(text, &said); err != nil {
		return published{}, fmt.Errorf("its discovery document cannot be read: %w", err)
	}
	if said.Issuer != p.config.Issuer {
		return published{}, fmt.Errorf("it calls itself %.200q, and --oidc-issuer must be exactly that", said.Issuer)
	}
	for name, endpoint := range map[string]string{"authorization_endpoint": said.AuthorizationEndpoint, "token_endpoint": said.TokenEndpoint} {
		if _, err := secureURL(endpoint); err != nil {
			return published{}, fmt.Errorf("its %s: %w", name, err)
		}
	}
	if _, err := secureURL(said.RevocationEndpoint); err != nil {
		said.RevocationEndpoint = ""
	}
	said.ClientID, said.Scope = p.config.ClientID, p.config.scope(said.Scopes)
	if text, err = p.fetch(said.Keys); err != nil {
		return published{}, err
	}
	keys, err := token.ParseKeys(text)
	return published{said.Client, keys}, err
}

func (p *Provider) fetch(address string) ([]byte, error) {
	u, err := secureURL(address)
	if err != nil {
		return nil, err
	}
	text, err := p.shell.Fetch(u)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	return text, nil
}

func (p *Provider) current() published {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// Failing reports whether the last reading failed, or had keys that cannot be used.
func (p *Provider) Failing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failing
}

// reread waits for a reading that begins after the call, and reports whether that was good.
func (p *Provider) reread(ctx context.Context) bool {
	p.mu.Lock()
	done := p.next
	p.mu.Unlock()
	select {
	case p.wanted <- struct{}{}:
	default:
	}
	select {
	case <-done:
		return !p.Failing()
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return false
}

// Client returns where a page signs in.
func (p *Provider) Client(ctx context.Context) (Client, error) {
	if p.current().client == (Client{}) {
		p.reread(ctx)
	}
	if client := p.current().client; client != (Client{}) {
		return client, nil
	}
	return Client{}, ErrUnreached
}
