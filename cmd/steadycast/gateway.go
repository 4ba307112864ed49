package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/gateway"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

type gatewayCommand struct {
	Secret []token.Secret `env:"STEADYCAST_GATEWAY_SECRET" placeholder:"TEXT" help:"What stream keys are made with, from: steadycast token secret. To change it, give the new one, a comma, and the old."`

	Serve serveGatewayCommand `cmd:"" default:"withargs" help:"Run a gateway (the default)."`
	Key   streamKeyCommand    `cmd:"" help:"Print a stream key for a camera."`
}

func (gatewayCommand) Help() string {
	return `For example:

    export STEADYCAST_GATEWAY_SECRET=$(steadycast token secret)
    steadycast gateway key drone-1
    steadycast gateway --token-file gateway.token

The pilot then pushes to rtmp://HOST/live/KEY. For the flags, see: steadycast gateway serve --help`
}

type streamKeyCommand struct {
	Camera string        `arg:"" help:"The name that its stream is published under."`
	For    time.Duration `default:"8760h" help:"How long the key lasts, rounded up to a whole hour (default: a year)."`
}

func (c *streamKeyCommand) Run(g *gatewayCommand) error {
	key, id, err := gateway.NewKey(cmp.Or(g.Secret...), c.Camera, c.For)
	if err != nil {
		return badInput(err)
	}
	fmt.Fprintf(os.Stderr, "The key's ID, for SRT's stream id and for revoking it, is %s. The key is:\n", id)
	_, err = fmt.Println(key)
	return err
}

type serveGatewayCommand struct {
	RTMP      string  `name:"rtmp" default:":1935" placeholder:"HOST:PORT" help:"For RTMP and RTMPS; empty for neither (default: ${default})."`
	SRT       string  `name:"srt" default:":9000" placeholder:"HOST:PORT" help:"For SRT; empty for none (default: ${default})."`
	Admin     string  `placeholder:"HOST:PORT" help:"For /metrics, /healthz, /readyz and profiles, which ask for no token: keep it private."`
	Telemetry string  `placeholder:"HOST:PORT" help:"For positions that are posted to /telemetry with a pilot's stream key. It is HTTPS if there is a certificate."`
	TLSCert   string  `name:"tls-cert" placeholder:"FILE" help:"Take RTMPS too, with this certificate chain. Renewals apply without a restart."`
	TLSKey    string  `name:"tls-key" placeholder:"FILE" help:"The certificate's private key."`
	Cores     float64 `help:"How many it may plan to use, beyond which it refuses newcomers (default: all)."`

	Access      access   `embed:""`
	Codec       string   `default:"auto" enum:"auto,vp8,h264" help:"vp8, h264, or auto, which is h264 until a viewer of that camera has none."`
	Encoding    layering `embed:""`
	PassThrough bool     `default:"true" negatable:"" help:"Send a pilot's own H.264 as the top layer, while its rate and keyframes fit (the default)."`
	// Hardware should spare a watched camera's decoder its half core; that has not been measured. It is off because it has never run on a GPU,
	// whose driver may garble a picture, or pass a damaged one, without a word. Turn it on once you have seen yours right. See journal/decisions/gateway/the-gateway.md.
	Hardware bool `help:"Decode with a GPU, if ffmpeg finds one, though that may not report a damaged picture."`
	// SourceDelay is cameraCommand's, which says what it gains and why it is off.
	SourceDelay time.Duration `placeholder:"TIME" help:"How old every pilot's pictures are when they are sent. It counts toward the 400 ms."`
	// SourceLossless is cameraCommand's too.
	SourceLossless bool   `help:"Nothing is lost unseen on any pilot's way here: show VP9, AV1 and what follows a skipped picture, though a loss could garble them unnoticed."`
	LogFormat      string `default:"text" enum:"text,json" help:"text or json."`

	Place     placeFlags     `embed:"" group:"In /cluster:"`
	ACME      acmeFlags      `embed:"" group:"Certificates:" envprefix:"STEADYCAST_"`
	Transcode transcodeFlags `embed:"" prefix:"transcode-" group:"Sharing transcoding with other gateways:"`
	Drain     drainFlags     `embed:"" group:"Stopping and upgrading:"`
	Keep      recordFlags    `embed:"" group:"Recording:"`
	recorders *archiver.Fleet
	siblings  *gateway.Siblings
}

type transcodeFlags struct {
	Listen string   `placeholder:"HOST:PORT" help:"Transcode for other gateways that have the same secret and --zone, as on :7935."`
	Peers  []string `placeholder:"HOST:PORT" help:"The gateways that may transcode for this one when it has no room. Every address of a name is one."`
}

func (c *serveGatewayCommand) Run(ctx context.Context, parent *gatewayCommand) (err error) {
	if err := errors.Join(c.Place.check(), c.Drain.check(), c.ACME.check(c.TLSCert)); err != nil {
		return badInput(err)
	}
	overseers := findOverseers()
	if c.Drain.Detach && overseers.parent == nil {
		return overseers.detach(ctx)
	}
	wait := drainOnSIGTERM()
	log, done := openLog(c.LogFormat, slog.LevelInfo)
	defer done()
	for _, secret := range []string{"STEADYCAST_GATEWAY_SECRET", "STEADYCAST_TOKEN", "STEADYCAST_ACME_EAB"} {
		os.Unsetenv(secret) // ffmpeg parses whatever a pilot sends
	}
	if err := c.Access.check(); err != nil && !c.Keep.outlives(err) {
		return badInput(err)
	}
	config := c.config(ctx, log, parent.Secret)
	if c.siblings, err = gateway.Meet(config, c.Drain.TakeOver); err != nil {
		return badInput(err)
	}
	defer c.siblings.Leave()
	if c.recorders, err = c.Keep.startFleet(log, c.siblings, config.Memory.Backlog()); err != nil {
		return badInput(err)
	}
	var g *gateway.Gateway
	defer func() {
		if c.recorders != nil && g != nil {
			err = errors.Join(err, g.CloseRecorders())
		} else if c.recorders != nil {
			err = errors.Join(err, c.recorders.Close())
		}
	}()
	life, end := context.WithCancel(context.WithoutCancel(ctx)) // which outlasts a drain
	defer end()
	revoked := c.openRevokedKeys(life, log)
	revoked.reporter = &reporter{placeFlags: c.Place, siblings: c.siblings}
	config.Revoked, config.Revocations = revoked.saved.Load, revoked.follow
	config.Siblings, config.Recorders, config.Serving = c.siblings, c.recorders, overseers.serving
	stopRenewing, err := c.ACME.start(&config, log)
	if err != nil {
		return badInput(err)
	}
	defer stopRenewing()
	g, err = gateway.Start(config)
	if err != nil {
		return badInput(err)
	}
	defer g.Close()
	if err := g.TakeOver(ctx); err != nil {
		return err
	}
	revoked.reporter.gateway.Store(g)
	go limitHeap(life, g)
	if c.recorders != nil {
		go c.recorders.Proofread(life, g.Proofreading())
	}
	log.Info("waiting for pilots", "rtmp", g.Addrs.RTMP, "srt", g.Addrs.SRT, "admin", g.Addrs.Admin, "telemetry", g.Addrs.Telemetry, "transcode", g.Addrs.Transcode,
		"cores", config.Cores, "memory_mib", config.Memory.Bytes>>20, "decoder", cmp.Or(config.Camera.Source.Hardware, "software"), "pid", os.Getpid())
	return errors.Join(wait(g), g.Finish())
}

// limitHeap has Go collect its garbage before the gateway's memory runs out, until ctx ends. GOMEMLIMIT takes its place.
func limitHeap(ctx context.Context, g *gateway.Gateway) {
	for tick, set := time.Tick(time.Second), int64(0); ctx.Err() == nil && os.Getenv("GOMEMLIMIT") == ""; <-tick {
		if limit := g.HeapLimit(); limit != set {
			debug.SetMemoryLimit(limit)
			set = limit
		}
	}
}

// config returns what the flags alone say.
func (c *serveGatewayCommand) config(ctx context.Context, log *slog.Logger, secrets []token.Secret) gateway.Config {
	source := source.Source{Delay: c.SourceDelay, Lossless: c.SourceLossless}
	if c.Hardware {
		source.Hardware = ffmpeg.FindHardware(ctx)
	}
	cores := cmp.Or(c.Cores, float64(runtime.GOMAXPROCS(0)))
	return gateway.Config{
		RTMP: c.RTMP, SRT: c.SRT, Admin: c.Admin, TLSCert: c.TLSCert, TLSKey: c.TLSKey, Secrets: secrets,
		Telemetry: c.Telemetry, DrainFor: c.Drain.DrainFor, UpgradeDrainFor: c.Drain.UpgradeDrainFor,
		Memory:       gateway.Memory{Bytes: gateway.FindMemory(c.Cores), Records: c.Keep.Record != ""},
		TokenExpires: c.Access.expires, Cores: cores, PassThrough: c.PassThrough, Publish: c.publish,
		Transcoding: gateway.Transcoding{Listen: c.Transcode.Listen, Peers: c.Transcode.Peers, Zone: c.Place.Zone},
		Camera:      camera.Config{Source: source, Codec: c.firstCodec(), Ladder: c.Encoding.Layers, Log: log},
	}
}

// firstCodec returns that with which each camera begins. If ffmpeg lacks an encoder, auto stands for VP8 alone.
func (c *serveGatewayCommand) firstCodec() client.Codec {
	switch {
	case c.Codec != "auto":
		return codecs[c.Codec]
	case encode.CheckFFmpeg(client.H264) != nil || encode.CheckFFmpeg(client.VP8) != nil:
		return client.VP8
	}
	return client.H264
}

func (c *serveGatewayCommand) publish(name, keyID string, source *camera.Camera) *camera.Publication {
	history := source.History()
	source.Observers = append(source.Observers, history)
	config := client.PublishConfig{
		Camera: name, Basis: client.Arrival, Codec: source.Codec, Layers: len(source.Ladder), Bitrates: source.Ladder.Bitrates(),
		Unwatched: c.Encoding.unwatched(client.SendNothing), OnKeyframeRequest: source.RequestKeyframe, Still: history.Still,
	}
	if c.Codec == "auto" && source.Codec == client.H264 {
		config.OnCodec = source.ChangeCodec
	}
	start := c.Access.publishing(source.Log, config)
	live := &camera.Publication{Persistent: true, Start: func(ctx context.Context) (*client.Publisher, error) {
		source.ChangeCodec(source.Codec)
		return start(ctx)
	}}
	if c.recorders == nil {
		return live
	}
	if recorder, err := c.recorders.ConnectByKey(name, keyID, live.Publisher); err != nil {
		source.Log.Error("this camera is not recorded", "why", err)
	} else {
		source.Recorder, source.LayerRecorder = recorder, recorder
	}
	return live
}
