package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

type recordingCommand struct {
	List   listCommand   `cmd:"" help:"Say what is recorded of a camera, what is missing, when no frame arrived, and what is not known."`
	Clip   clipCommand   `cmd:"" help:"Save some of it as MP4, and print its checksum."`
	Still  frameCommand  `cmd:"" help:"Save the frame that shows at a time, as PNG. Needs ffmpeg."`
	Upload uploadCommand `cmd:"" help:"Send a store what it lacks from a directory whose agent has stopped."`
}

// shelf is where a camera's recording is asked for: at relays, or in a store.
type shelf struct {
	Camera string `arg:"" help:"The camera's name."`
	In     string `placeholder:"DIR" help:"Read the directory that camera --record was given, or a store's URL, and ask no relay."`
	Access access `embed:""`
}

// instant is a flag's time.
type instant struct{ at time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (i *instant) UnmarshalText(text []byte) (err error) {
	i.at, err = archive.ParseTime(string(text))
	return err
}

// ask puts a question to the store, or to each relay until one can answer.
func (s shelf) ask(direct func(archive.Store) error, remote func(archive.Relay) error) (err error) {
	if err := token.CheckCamera(s.Camera); err != nil {
		return badInput(err)
	}
	if s.In != "" {
		store, err := archive.OpenStore(s.In)
		if err != nil {
			return badInput(fmt.Errorf("--in: %w", err))
		}
		return direct(store)
	}
	bearer, err := s.Access.token()
	if err != nil {
		return badInput(err)
	}
	err = badInput(errors.New("give a --relay to ask, or a directory as --in"))
	for _, relay := range s.Access.Relay {
		address, bad := whip.ParseAddress(relay)
		if bad != nil {
			return badInput(bad)
		}
		err = remote(archive.Relay{URL: string(address), Token: bearer, HTTP: whip.TrustGiven([]session.Address{address}, s.Access.plainHTTP()).Guard(nil)})
		switch no, refused := errors.AsType[*archive.Refusal](err); {
		case refused && (no.Status == http.StatusUnauthorized || no.Status == http.StatusForbidden):
			return badInput(err)
		case err == nil || refused && no.Status < http.StatusInternalServerError || errors.As(err, &exitError{}):
			return err
		}
	}
	return err
}

// clip gives save a clip, once more from the next relay if that fails.
func (s shelf) clip(ctx context.Context, r archive.Request, save func(archive.Label, io.Reader) error) error {
	return s.ask(func(store archive.Store) error {
		plan, err := archive.PlanClip(ctx, store, r)
		if err != nil {
			return err
		}
		clip, err := plan.Cut(ctx, store)
		if err != nil {
			return err
		}
		return save(clip.Label, clip)
	}, func(relay archive.Relay) error {
		label, body, err := relay.Clip(ctx, r)
		if err != nil {
			return err
		}
		defer body.Close()
		return save(label, body)
	})
}

// list gives each page of a listing to show.
func (s shelf) list(ctx context.Context, from, to time.Time, show func(archive.Listing) error) error {
	for {
		var l archive.Listing
		err := s.ask(func(store archive.Store) (err error) {
			l, err = archive.List(ctx, store, s.Camera, from, to, time.Now())
			return err
		}, func(relay archive.Relay) (err error) {
			l, err = relay.List(ctx, archive.Request{Camera: s.Camera, From: from, To: to})
			return err
		})
		if err == nil {
			err = show(l)
		}
		if from = l.Next.Time; err != nil || from.IsZero() {
			return err
		}
	}
}

type listCommand struct {
	Shelf shelf   `embed:""`
	From  instant `placeholder:"TIME" help:"Such as 2027-01-08T10:40:00Z. Without it, from the first that there is."`
	To    instant `placeholder:"TIME" help:"Without it, until now."`
	JSON  bool    `help:"Print the API's answer, a line for each page."`
}

func (c *listCommand) Run(ctx context.Context) error {
	if !c.To.at.IsZero() && c.To.at.Before(c.From.at) {
		return badInput(errors.New("--to is before --from"))
	}
	return c.Shelf.list(ctx, c.From.at, c.To.at, func(l archive.Listing) error {
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(l)
		}
		if c.From.at.IsZero() && l.Limited != "" {
			if len(l.Spans) == 0 {
				return fmt.Errorf("no recording of %s is listed, and %s", l.Camera, l.Limited)
			}
			fmt.Fprintf(os.Stderr, "There may be more: %s.\n", l.Limited)
		}
		if c.From.at.IsZero() && len(l.Spans) == 0 {
			return fmt.Errorf("there is no recording of %s there until %s; check its name, or wait for its upload", l.Camera, l.To)
		}
		return printListing(os.Stdout, l)
	})
}

func printListing(w io.Writer, l archive.Listing) error {
	var rows []string
	row := func(when archive.Period, what, detail string) {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s\n", when.From, when.To, when.To.Sub(when.From.Time), what, detail))
	}
	for _, s := range l.Spans {
		origin := map[bool]string{false: "the source's own", true: "encoded by the agent"}[s.Reencoded]
		size := strings.TrimSuffix(fmt.Sprintf(" %dx%d", s.Width, s.Height), " 0x0")
		row(s.Period, "recorded", fmt.Sprintf("%s%s, %s, %.1f MB, timed by %s, take %s", s.Codec, size, origin, float64(s.Bytes)/1e6, timedBy(s.Basis), s.Take)+boundOf(s))
	}
	for _, run := range runsOf(l.Silences) {
		row(archive.Period{From: run[0].From, To: run[len(run)-1].To}, "silence", describeSilences(run))
	}
	for _, h := range l.HolesIn("") {
		if h.Take != "" {
			h.Why = "in take " + h.Take + ": " + h.Why
		}
		row(h.Period, "HOLE", h.Why)
	}
	for _, h := range slices.Concat(l.Unknown, l.Unchecked()) {
		row(h.Period, map[bool]string{false: "not known", true: "withheld"}[h.Withheld], h.Why)
	}
	slices.Sort(rows)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	io.WriteString(table, strings.Join(rows, ""))
	return table.Flush()
}

func timedBy(basis string) string { return strings.Replace(basis, "recorded", "playback", 1) }

type uploadCommand struct {
	Camera string `arg:"" help:"The camera's name."`
	In     string `required:"" placeholder:"DIR" help:"The directory that camera --record was given."`
	Store  string `required:"" placeholder:"URL" help:"As for steadycast camera."`
}

func (c *uploadCommand) Run(ctx context.Context) error {
	if err := token.CheckCamera(c.Camera); err != nil {
		return badInput(err)
	}
	store, err := archive.OpenS3(c.Store)
	if err != nil {
		return badInput(fmt.Errorf("--store: %w", err))
	}
	log, done := openLog("text", slog.LevelInfo)
	defer done()
	sent, err := archiver.Upload(ctx, archiver.Config{Dir: c.In, Camera: c.Camera, Store: store, Log: log})
	if err == nil {
		fmt.Printf("The store has every piece. It lacked %d.\n", sent)
	}
	return err
}
