package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/durable"
)

type tokenCommand struct {
	Sign    signCommand    `cmd:"" default:"withargs" help:"Print a token (the default)."`
	Keygen  keygenCommand  `cmd:"" help:"Make a signing key, and the public key for relays."`
	Secret  secretCommand  `cmd:"" help:"Print a secret for the relays of a cluster to share."`
	Revoke  revokeCommand  `cmd:"" help:"End the access of one token, name or stream key, on every relay."`
	Revoked revokedCommand `cmd:"" help:"List what has been revoked."`
}

func (tokenCommand) Help() string {
	return `For example:

    steadycast token keygen
    steadycast token --publish drone-1 --for 720h
    steadycast token --watch 'drone-*' --name ada
    steadycast token --watch drone-1 --recordings all
    steadycast token --operate
    steadycast token revoke --name ada`
}

type signCommand struct {
	Key        string   `default:"steadycast.key" env:"STEADYCAST_SIGNING_KEY" placeholder:"FILE" help:"The signing key (default: ${default})."`
	Watch      []string `placeholder:"CAMERA" help:"Cameras that the holder may watch, such as 'turbine-*'."`
	Publish    []string `placeholder:"CAMERA" help:"Cameras that the holder may publish."`
	Direct     []string `placeholder:"CAMERA" help:"Cameras whose pilots the holder may send pointers and messages. It must also be allowed to watch them."`
	Pilot      []string `placeholder:"CAMERA" help:"Cameras whose pilot's page the holder may open, which shows those pointers and messages."`
	Findings   []string `placeholder:"CAMERA" help:"Cameras whose findings the holder may keep and see, of the time whose recordings it opens. It needs --watch and --name."`
	Recordings []string `sep:"none" placeholder:"SPAN" help:"The time of which it opens those cameras' recordings: all; FROM/TO, as in 2027-01-08T10:00:00Z/2027-01-08T12:00:00Z; FROM, with no end; or how far back, such as 48h. Without it, from now on."`
	// Operate gains the operator's page and API, which has no figure. It is off because they show every camera and who
	// watches it. Turn it on in the tokens of those who run the cluster. No journal entry weighs it;
	// journal/decisions/operations/relay-shell.md says how that API is served.
	Operate  bool          `help:"The holder may read the operator's page and API."`
	Edge     string        `placeholder:"NAME" help:"The holder is this edge. Its relays may pull what --watch names, and forward what --publish names."`
	At       string        `placeholder:"EDGE" help:"The token is good at this edge, and nowhere else."`
	Sessions int           `default:"64" help:"The most sessions that it may have on one relay at once; 0 for no limit. With --edge it is 1024 unless given."`
	For      time.Duration `default:"12h" help:"How long the token lasts, such as 30m or 720h."`
	Name     string        `help:"Who holds it, for the logs and the operator's page. Viewers are told a publisher's."`
	Rank     uint32        `help:"Of publishers that send under one camera's name, the highest rank is shown; between equals, the last to start."`
}

func (c *signCommand) Run() error {
	if len(c.Watch)+len(c.Publish)+len(c.Pilot) == 0 && !c.Operate {
		return badInput(errors.New("this token would allow nothing; give --watch CAMERA, --publish CAMERA or --operate"))
	}
	if len(c.Direct) > 0 && len(c.Watch) == 0 {
		return badInput(errors.New("nobody may direct a pilot without seeing the picture; give --watch CAMERA too"))
	}
	if len(c.Findings) > 0 && (len(c.Watch) == 0 || c.Name == "") {
		return badInput(errors.New("a finding is of a picture, and has an author; give --watch CAMERA and --name NAME too"))
	}
	if c.Rank != 0 && len(c.Publish) == 0 {
		return badInput(errors.New("--rank orders publishers; give --publish CAMERA too"))
	}
	signer, err := readSigner(c.Key)
	if err != nil {
		return badInput(err)
	}
	grant := token.Grant{Watch: c.Watch, Publish: c.Publish, Operate: c.Operate, Sessions: c.Sessions, Rank: c.Rank, Edge: c.Edge, At: c.At}
	grant.Inspection = token.Inspection{Direct: c.Direct, Pilot: c.Pilot, Findings: c.Findings}
	if grant.Recordings, err = c.recordings(); err != nil {
		return badInput(err)
	}
	text, err := signer.Sign(cmp.Or(c.Name, c.Edge), grant, time.Now().Add(c.For))
	if err != nil {
		return badInput(err)
	}
	_, err = fmt.Println(text) // a job that renews a token file must learn of a full disk
	return err
}

func (c *signCommand) recordings() (*token.Span, error) {
	if len(c.Recordings) == 0 {
		return nil, nil
	}
	if len(c.Recordings) > 1 {
		return nil, errors.New("a token opens one span; give --recordings once, and make a token for each flight")
	}
	if len(c.Watch) == 0 {
		return nil, errors.New("--recordings opens those of the cameras that may be watched; give --watch CAMERA too")
	}
	span, err := token.ParseSpan(c.Recordings[0], time.Now())
	if err != nil {
		return nil, fmt.Errorf("--recordings: %w", err)
	}
	return &span, nil
}

func readSigner(file string) (*token.Signer, error) {
	key, err := textfile.Read(file)
	if err != nil {
		return nil, fmt.Errorf("%w; make a key with: steadycast token keygen", err)
	}
	signer, err := token.ParseSigner(key)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return signer, nil
}

// AfterApply allows an edge, which has two for each camera, more than a person.
func (c *signCommand) AfterApply(line *kong.Context) error {
	if c.Edge != "" && !slices.ContainsFunc(line.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == "sessions" }) {
		c.Sessions = 1024
	}
	return nil
}

type keygenCommand struct {
	Name string `arg:"" default:"steadycast" help:"Writes NAME.key and NAME.pub (default: ${default})."`
}

func (c *keygenCommand) Run() error {
	private, public := c.Name+".key", c.Name+".pub"
	signer := token.NewSigner()
	err := writeNew(private, signer.PrivatePEM(), 0o600)
	if err == nil {
		if err = writeNew(public, signer.PublicPEM(), 0o644); err != nil {
			os.Remove(private) // it has signed nothing, and would be in the way of another try
		}
	}
	if taken, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(err, fs.ErrExist) {
		return badInput(fmt.Errorf("%s exists, and tokens may depend on it; name another, as in: steadycast token keygen next", taken.Path))
	} else if err != nil {
		return err
	}
	fmt.Printf("%s signs tokens: keep it to yourself.\n%s checks them: steadycast relay --keys %[2]s\n", private, public)
	return nil
}

// writeNew writes a new file whole and to the disk, or leaves none.
func writeNew(name string, text []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		os.Remove(name)
		return err
	}
	_ = durable.SyncDir(filepath.Dir(name)) // which need not be readable
	return nil
}

type secretCommand struct{}

func (secretCommand) Run() error {
	_, err := fmt.Println(token.NewSecret())
	return err
}
