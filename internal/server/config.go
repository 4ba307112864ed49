package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/internal/server/acme"
	"github.com/steadycast/steadycast/internal/server/signin"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// Config is a relay's settings. The tags give each its flag, and so its key in
// the config file and its variable in the environment. From Go, the defaults
// do not apply: an empty Listen or UDP is any free port on loopback.
type Config struct {
	Listen    string   `group:"Addresses" env:"LISTEN" default:":8080" placeholder:"HOST:PORT" help:"For the pages, the API and offers (default: ${default})."`
	URL       string   `group:"Addresses" env:"URL" placeholder:"URL" help:"Where clients and other relays reach --listen. It is this relay's name in a cluster."`
	UDP       string   `group:"Addresses" env:"UDP" default:":8189" placeholder:"HOST:PORT" help:"For video, over UDP and over TCP (default: ${default})."`
	Advertise []string `group:"Addresses" env:"ADVERTISE" placeholder:"IP[:PORT]" help:"Where clients reach --udp, if this relay is behind a NAT."`
	// Admin gains metrics, alerts and profiles; neither that nor their cost was measured. It is off because it asks
	// for no token. Turn it on wherever a private address can be scraped. No journal entry weighs it;
	// journal/decisions/speed/a-crowded-relay.md shows what its traces found.
	Admin string `group:"Addresses" env:"ADMIN" placeholder:"HOST:PORT" help:"For metrics and profiles, which ask for no token: keep it private."`

	Keys []string `group:"Access" env:"KEYS" sep:"none" placeholder:"FILE|URL" help:"The public keys that tokens are checked with, as PEM or a JWKS. Give it again for more. Changes apply without a restart."`
	// StateDir lets tokens be revoked, which has no figure. It is off because only the operator knows a disk that
	// lasts. Give every relay one of its own. See journal/decisions/access/revocation.md.
	StateDir string `group:"Access" env:"STATE_DIR" placeholder:"DIRECTORY" help:"Where this relay keeps what must outlast it, such as revocations. Each relay needs its own."`
	// Open spares making keys and tokens; that gain was not measured. It is off because anybody could then watch, or
	// take a camera's name. Turn it on only for a trial, on a network that is all yours. No journal entry weighs it;
	// journal/decisions/operations/relay-shell.md has what checking tokens costs.
	Open bool `group:"Access" env:"OPEN" help:"Ask for no tokens: anybody may watch, publish and operate."`
	// TLSCert keeps tokens from crossing the network in the clear; its cost was not measured by itself. It is off
	// because only the operator has a certificate. Turn it on unless a proxy adds HTTPS. No journal entry weighs it;
	// journal/decisions/tcp/one-feed-over-tcp.md has what such a proxy costs.
	TLSCert string `group:"Access" env:"TLS_CERT" name:"tls-cert" placeholder:"FILE" help:"Serve HTTPS with this certificate chain. Renewals apply without a restart."`
	TLSKey  string `group:"Access" env:"TLS_KEY" name:"tls-key" placeholder:"FILE" help:"The certificate's private key."`
	// PlainHTTP spares certificates, and lets pages and stock clients move between http:// relays. It is off because
	// tokens are then only as safe as the network. Turn it on behind a proxy on another machine that adds HTTPS, or in a
	// network that you trust. See journal/decisions/access/proved-connections.md.
	PlainHTTP bool `group:"Access" env:"PLAIN_HTTP" name:"plain-http" help:"Take and send tokens over plain HTTP between machines, as from a proxy that adds HTTPS. They are then only as safe as that network."`

	// ACME spares getting and renewing certificates, which has no figure. It is off because it needs a public name, port 80,
	// and the operator's consent to an authority's terms. Turn it on in place of TLSCert. See journal/decisions/operations/certificates.md.
	ACME acme.Config `embed:"" group:"Certificates"`

	// SignIn spares people pasting tokens, which has no figure. It is off because only the operator has a provider.
	// Give every relay the same. See journal/decisions/access/signing-in.md.
	SignIn signin.Config `embed:"" group:"Signing in"`

	Secret token.Secret `group:"Cluster" env:"SECRET" placeholder:"TEXT" help:"What the cluster's relays know each other by, from: steadycast token secret."`
	// OtherSecret lets the secret be changed with no split, which has no figure. It is off because whoever has either is let in.
	// Give it only during a change. See journal/decisions/access/revocation.md.
	OtherSecret token.Secret `group:"Cluster" env:"OTHER_SECRET" placeholder:"TEXT" help:"A second secret to accept while the cluster's is being changed: first the new one, then the old."`
	Peers       []string     `group:"Cluster" env:"PEERS" placeholder:"URL" help:"Other relays, which are then found without NATS."`
	Capacity    int          `group:"Cluster" env:"CAPACITY" default:"600" help:"The most viewers to carry, a dead neighbour's included."`
	// Egress keeps a relay under a limit that it would otherwise find by losing packets, which freezes its viewers for a second or two.
	// It is off because only the operator knows the limit. Give it wherever the host's network is slower than its CPU. See journal/decisions/cluster/leaving-a-bad-relay.md.
	Egress string `group:"Cluster" env:"EGRESS" placeholder:"RATE" help:"The most that this host can send, such as 1Gbps. The relay keeps its video under 85% of that."`
	// Zone keeps cameras in their region and standbys in another zone. In simulation it took local viewers of three regions from
	// 55% of their time on the top layer to over 99.9%. It is off because only the operator knows where a relay is.
	// Give it to every relay of a cluster that spans zones or regions, or whose relays differ in size. See journal/decisions/cluster/zones.md.
	Zone         string   `group:"Cluster" env:"ZONE" placeholder:"REGION/ZONE" help:"Where this relay is, such as eu/a. Cameras then stay in their region, and standbys go to another zone."`
	Loops        int      `group:"Cluster" env:"LOOPS" placeholder:"N" help:"The most loops to carry video on, up to 16 (default: one for each core). Those that are not needed sleep."`
	BusListen    string   `group:"Cluster" env:"BUS_LISTEN" placeholder:"HOST:PORT" help:"Where the embedded NATS server takes those of other relays."`
	BusAdvertise string   `group:"Cluster" env:"BUS_ADVERTISE" placeholder:"HOST:PORT" help:"Where they reach --bus-listen, if that differs."`
	BusRoutes    []string `group:"Cluster" env:"BUS_ROUTES" placeholder:"HOST:PORT" help:"The --bus-listen of some other relays."`
	NATS         []string `group:"Cluster" env:"NATS" name:"nats" placeholder:"URL" help:"Use these NATS servers, and embed none."`
	NATSCreds    string   `group:"Cluster" env:"NATS_CREDS" name:"nats-creds" placeholder:"FILE" help:"The .creds file for them."`
	// RemoveOnStop spares an operator the removal of each relay whose machine goes; that has no figure. It is off because
	// a relay that did start again, beyond a cut, would have its cameras denied. Turn it on where a relay's address is never
	// used twice, as under an autoscaler. See journal/decisions/cluster/silence-is-not-no.md.
	RemoveOnStop bool `group:"Cluster" env:"REMOVE_ON_STOP" help:"Your word that this relay will not start again after SIGTERM, as under an autoscaler. It then removes itself from the cluster."`

	// Upstream makes the relay an edge's. In simulation that took an office of 400 on 200 Mbps from 90% of its time on the base
	// layer to 99% on the top one. It is off because it needs machines on site. Turn it on for the two relays of an office
	// whose uplink is too thin for a copy for each viewer, or of a vessel. See journal/decisions/edges/edges.md.
	Upstream  []string `group:"Edge" env:"UPSTREAM" placeholder:"URL" help:"Be an edge of the cluster with these relays, and only dial out to it. --secret and --peers are then the edge's own."`
	EdgeToken string   `group:"Edge" env:"EDGE_TOKEN" placeholder:"FILE" help:"What the edge shows the cluster, from: steadycast token --edge NAME. Changes apply without a restart."`

	// Sites spares finding out by trial who shares a link. Of 132 made-up crowds, 79 kept every promise untold, 88
	// with their addresses and 107 with their capacity too; padding was 8.9%, 6.9% and 4.1%. It is off because only
	// the operator knows these, and relays obey a capacity that the link has outgrown. Turn it on for any office whose
	// addresses you know. See journal/decisions/shared-links/named-sites.md.
	Sites []site.Site `group:"Viewers" env:"SITES" placeholder:"'NAME RANGE... [CAPACITY]'" help:"Viewers who share an uplink, such as 'office 203.0.113.0/24 900Mbps'. Give every relay the same."`
	// MaxAsymmetry gives far viewers a picture. At 2, in simulation, good-picture time went from 71.1% to 99.9% at a
	// round trip of 220 to 300 ms, and from none to 98.0% at 340 to 400 ms; journal/bugs/ages/far-credit-renewed.md has what
	// later fixes took back. It is off because no relay can check it: where it is false, a frame shown as live can be
	// late by 1/(1+N) of the round trip. Turn it on for viewers that far away, if you know that their paths are not
	// lopsided, as a satellite downlink with a land line back is. See journal/decisions/ages/asymmetry.md.
	MaxAsymmetry wayback.Asymmetry `group:"Viewers" env:"MAX_ASYMMETRY" placeholder:"N" help:"Your word that no path takes over N times as long toward a viewer as back, such as 2. Far viewers then get a picture; if it is false, a late one can pass for live."`
	// MaxDelay lets inspectors choose a delayed picture. From 600 ms away, or behind a radio of 1 s, that moves all the
	// time, where a live one never does. Set it to 0 if somebody might steer by an old picture in spite of its badge, or if
	// cameras must spend no data on late frames. See journal/decisions/clients/a-delayed-picture.md.
	MaxDelay time.Duration `group:"Viewers" env:"MAX_DELAY" default:"3s" placeholder:"TIME" help:"Let viewers choose a picture that is marked DELAYED, and up to this old; 0 refuses (default: ${default}). Give every relay the same."`

	// Store serves recordings; there is no measured gain. It is off because only the operator has one.
	// Give every relay the one that the cameras upload to. See journal/decisions/recording/a-whole-recording.md.
	Store string `group:"Viewers" env:"STORE" placeholder:"URL" help:"Serve the recordings in this S3 bucket, such as https://s3.example.com/BUCKET, or in this directory."`
	// Share lets inspectors keep findings and let a guest in, and has downloads recorded; that has no figure. It is off because relays then need
	// keys that may write to one folder of the store. Give every relay the same. See journal/decisions/access/sharing-one-flight.md.
	Share bool `group:"Viewers" env:"SHARE" help:"Keep findings, let groups that may share make links, and record every download. Relays then write to --store, only under steadycast.shared/."`

	HistoryMB int `group:"History and webhooks" env:"HISTORY_MB" name:"history-mb" placeholder:"N" help:"The memory for the history of viewings, with the copies that it keeps for other relays (default: 64)."`
	// Webhook spares polling the API; there is no measured gain. It is off because only the operator has a receiver.
	// Give every relay the same. See journal/decisions/operations/webhooks.md.
	Webhook       string `group:"History and webhooks" env:"WEBHOOK" placeholder:"URL" help:"Post to this when a camera comes up, goes down or is late. Give every relay the same."`
	WebhookSecret string `group:"History and webhooks" env:"WEBHOOK_SECRET" placeholder:"TEXT" help:"What those are signed with: whsec_ and 24 bytes or more in base64."`

	// CacheDir is where the order of two stock encoders outlives the process. Empty means nowhere.
	CacheDir string `kong:"-"`
	// StateHome returns the user's state directory, in which a relay with no StateDir keeps all but revocations. With nil it keeps nothing.
	StateHome func() (string, error) `kong:"-"`

	Log *slog.Logger `kong:"-"` // nil discards
	Lab Lab          `kong:"-"`
}

// Lab is how experiments reach into a relay. The zero value leaves it alone.
type Lab struct {
	// Fill is relay.Config.Fill. A small one puts a few sessions on several loops.
	Fill   int
	Policy feed.NewPolicy
	// Thrifty is relay.Config.Thrifty.
	Thrifty bool
	// ClockError is added to the wall clock by which the relay keeps the beat and dates webhooks.
	ClockError time.Duration
	// HTTP carries what this relay starts toward the others.
	HTTP http.RoundTripper
	// RenewEvery, if set, is how often it renews its sessions with them.
	RenewEvery time.Duration
	// Tap stands between the relay and its shell. For each loop it calls build once, with
	// the shell that the relay is to see, and returns what the real shell is to drive.
	Tap func(shell session.Shell, build func(session.Shell) session.Server) session.Server
	// ContainPanics has a relay in a test, or with a Tap, outlive a session's panic as any other does.
	// That lets containment itself be tested, which has no figure. It is off so that a panic fails any other test. See
	// journal/decisions/access/containing-panics.md.
	ContainPanics bool
	// BlindToTCP has a relay do as on a system that is neither Linux nor macOS.
	// That lets its refusal of TCP be tested, which has no figure. It is off because it takes WebSockets
	// away; only that test turns it on. See journal/bugs/tcp/bug-29-stale-frames-over-tcp.md.
	BlindToTCP bool
}

// carriesTCP reports whether video may go over TCP: only where what is late can be taken back.
func (c Config) carriesTCP() bool { return transport.SeesIntoTCP && !c.Lab.BlindToTCP }

// ErrConfig is wrapped by the errors that only other settings can mend.
var ErrConfig = errors.New("bad settings")

func mistake(format string, a ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{ErrConfig}, a...)...)
}

func (c Config) clustered() bool { return len(c.Peers)+len(c.NATS) > 0 || c.BusListen != "" }

// secrets returns those that the relay accepts, with its own first.
func (c Config) secrets() token.Secrets {
	if c.OtherSecret == "" {
		return token.Secrets{c.Secret}
	}
	return token.Secrets{c.Secret, c.OtherSecret}
}

// validate checks the settings against each other.
func (c Config) validate() error {
	for flag, address := range map[string]string{"--listen": c.Listen, "--udp": c.UDP, "--admin": c.Admin, "--bus-listen": c.BusListen} {
		if _, _, err := net.SplitHostPort(address); address != "" && err != nil {
			return mistake("%s %q needs a colon before its port, as in :8000 or 192.0.2.1:8000", flag, address)
		}
	}
	switch {
	case len(c.Keys) == 0 && !c.Open:
		return mistake("there is no key to check tokens with; run `steadycast token keygen` and give --keys steadycast.pub, or let anybody watch and publish with --open")
	case len(c.Keys) > 0 && c.Open:
		return mistake("--open would let in those whom --keys keeps out; give one of the two")
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return mistake("--tls-cert and --tls-key go together")
	case (len(c.Upstream) == 0) != (c.EdgeToken == ""):
		return mistake("--upstream and --edge-token go together; make the token with: steadycast token --edge NAME")
	case len(c.Upstream) > 0 && c.StateDir == "" && !c.Open:
		return mistake("an edge needs a --state-dir, to know what is revoked if it starts while its link is down")
	case len(c.Upstream) > 0 && c.Zone != "":
		return mistake("an edge is in none of the cluster's zones; leave out --zone")
	case c.SignIn.Issuer != "" && c.Open:
		return mistake("--open would let in those whom --oidc-issuer keeps out; give --keys instead")
	case c.SignIn.Issuer != "" && len(c.Upstream) > 0:
		return mistake("an edge is not trusted with sign-ins, which the cluster takes too; leave out --oidc-issuer, and make tokens with --at")
	case c.Share && c.Store == "":
		return mistake("--share keeps links and downloads in the store; give --store")
	case c.Capacity < 0:
		return mistake("--capacity is %d; give a number of viewers", c.Capacity)
	case c.Egress != "" && c.egress() < units.Mbps:
		return mistake("--egress is %q; give a rate of at least 1Mbps, such as 500Mbps or 2.5Gbps", c.Egress)
	case c.HistoryMB < 0 || c.HistoryMB > mostHistoryMB:
		return mistake("--history-mb is %d; give from 1 to %d", c.HistoryMB, mostHistoryMB)
	case c.Loops < 0 || c.Loops > maxLoops:
		return mistake("--loops is %d; give from 1 to %d", c.Loops, maxLoops)
	case len(c.NATS) > 0 && c.BusListen != "":
		return mistake("--nats replaces the embedded server that --bus-listen is for; give one of the two")
	case c.BusListen == "" && (len(c.BusRoutes) > 0 || c.BusAdvertise != ""):
		return mistake("--bus-routes and --bus-advertise need --bus-listen, such as :6222")
	case c.NATSCreds != "" && len(c.NATS) == 0:
		return mistake("--nats-creds needs --nats")
	case c.clustered() && c.Secret == "":
		return mistake("the relays of a cluster need a --secret in common; make one with: steadycast token secret")
	case c.OtherSecret != "" && c.Secret == "":
		return mistake("--other-secret needs a --secret")
	case c.OtherSecret != "" && c.OtherSecret.Validate() != nil:
		return mistake("--other-secret: %w", c.OtherSecret.Validate())
	case c.clustered() && c.nameless():
		return mistake("a relay in a cluster needs a name that others can reach it by; give --url, such as https://relay-1.example.com")
	}
	if _, err := c.certificates(); err != nil {
		return mistake("%w", err)
	}
	if err := c.SignIn.Validate(); err != nil {
		return mistake("%w", err)
	}
	if _, err := placement.ParseZone(c.Zone); err != nil {
		return mistake("--zone: %w", err)
	}
	if err := site.List(c.Sites).Check(); err != nil {
		return mistake("--sites: %w", err)
	}
	if err := c.MaxAsymmetry.Validate(); err != nil {
		return mistake("--max-asymmetry: %w", err)
	}
	if err := media.CheckDelay(c.MaxDelay); err != nil {
		return mistake("--max-delay: %w", err)
	}
	if c.Secret != "" {
		if err := c.Secret.Validate(); err != nil {
			return mistake("%w", err)
		}
	}
	return nil
}

// nameless reports whether the relay cannot know what clients call it. It then
// calls itself localhost, which will do while it is alone.
func (c Config) nameless() bool {
	host, _, err := net.SplitHostPort(c.Listen)
	return c.URL == "" && err == nil && (host == "" || net.ParseIP(host).IsUnspecified())
}

// address returns the relay's name, given where it came to listen.
func (c Config) address(listening *net.TCPAddr) (session.Address, error) {
	scheme := "http://"
	if c.TLSCert != "" {
		scheme = "https://"
	}
	switch {
	case c.URL != "":
		return whip.ParseAddress(c.URL)
	case listening.IP.IsUnspecified():
		return whip.ParseAddress(fmt.Sprintf("%slocalhost:%d", scheme, listening.Port))
	default:
		return whip.ParseAddress(scheme + listening.String())
	}
}

// media returns where the relay listens for video.
func (c Config) media() (string, error) {
	host, service, _ := net.SplitHostPort(cmp.Or(c.UDP, anyLoopbackPort))
	port, err := net.LookupPort("udp", service)
	if err != nil {
		return "", mistake("--udp: %w", err)
	}
	return net.JoinHostPort(host, strconv.Itoa(port)), nil
}

// advertised returns where clients reach that.
func (c Config) advertised() ([]netip.AddrPort, error) {
	var all []netip.AddrPort
	for _, text := range c.Advertise {
		address, err := netip.ParseAddrPort(text)
		if ip, noPort := netip.ParseAddr(text); noPort == nil {
			address, err = netip.AddrPortFrom(ip, 0), nil
		}
		if err != nil {
			return nil, mistake("--advertise %q is no IP address; write one such as 203.0.113.7 or 203.0.113.7:8189", text)
		}
		all = append(all, address)
	}
	return all, nil
}

// egress returns --egress, or zero if there is none.
func (c *Config) egress() units.Bitrate { return site.ParseRate(c.Egress) }
