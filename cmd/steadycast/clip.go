package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/recording"
	"github.com/steadycast/steadycast/internal/server/durable"
)

type clipCommand struct {
	Shelf shelf         `embed:""`
	From  instant       `required:"" placeholder:"TIME" help:"Such as 2027-01-08T10:40:00Z. The clip begins at the keyframe before."`
	To    instant       `required:"" xor:"end" placeholder:"TIME" help:"When it ends."`
	For   time.Duration `required:"" xor:"end" placeholder:"LENGTH" help:"Or how long it is, such as 30s."`
	Take  string        `help:"Which of several recordings that claim the time. Without it, each gets a file."`
	Save  string        `placeholder:"FILE" help:"Without it, the file is named for the camera and its UTC time."`

	saved []string
	held  map[string][]archive.Period // what the files have, by the take that was asked for
}

func (c *clipCommand) Run(ctx context.Context) error {
	r := archive.Request{Camera: c.Shelf.Camera, From: c.From.at, To: cmp.Or(c.To.at, c.From.at.Add(c.For)), Take: c.Take, Part: true}
	if r.To.Before(r.From) {
		return badInput(errors.New("the clip would end before it begins"))
	}
	c.held = map[string][]archive.Period{}
	var failed error
	// Each page is listed before it is saved. A later list would have pieces that came too late for the files, in place of their holes.
	err := c.Shelf.list(ctx, r.From, r.To, func(l archive.Listing) error {
		page, last := r, l.Next.IsZero()
		if !last {
			page.To, r.From = l.Next.Add(-time.Millisecond), l.Next.Time
		}
		if len(l.Of(c.Take).Spans) > 0 || last && len(c.saved) == 0 { // or else to be told why there is nothing
			err := c.saveParts(ctx, page)
			if len(c.saved) == 0 {
				return err
			}
			failed = errors.Join(failed, cmp.Or(err, c.unsaved(l)))
		}
		return printHoles(l.Of(c.Take))
	})
	return cmp.Or(failed, err)
}

// unsaved fails if a list has video where the files have none.
func (c *clipCommand) unsaved(l archive.Listing) (err error) {
	why := "the keyframe that it needs is missing or too far back, or it has just been deleted"
	if l.Limited != "" {
		why += ", or it needs a frame of a time that the token does not open"
	}
	checked := map[string]bool{}
	for _, span := range l.Of(c.Take).Spans {
		take := span.Take
		if checked[take] {
			continue
		}
		checked[take] = true
		for _, when := range l.Sound(l.Period, take, slices.Concat(c.held[""], c.held[take])...) {
			if when.To.Sub(when.From.Time) > archive.MaxOverlap {
				err = errors.Join(err, fmt.Errorf("the time from %s to %s is recorded, but is in no file: %s", when.From, when.To, why))
			}
		}
	}
	return err
}

// heldBy returns the times of which a saved clip has frames.
func heldBy(clip string) []archive.Period {
	file, err := os.Open(clip)
	if err != nil {
		return nil
	}
	defer file.Close()
	return archive.Held(file)
}

// saveParts makes as many files as it takes.
func (c *clipCommand) saveParts(ctx context.Context, r archive.Request) error {
	for !r.From.IsZero() {
		var next time.Time
		err := c.Shelf.clip(ctx, r, func(label archive.Label, body io.Reader) error {
			name := cmp.Or(c.Save, label.FileName(r.Camera))
			if kind := filepath.Ext(name); slices.Contains(c.saved, name) {
				name = fmt.Sprintf("%s-%d%s", strings.TrimSuffix(name, kind), len(c.saved)+1, kind)
			}
			if err := saveNew(name, body, label.SHA256); err != nil {
				return err
			}
			c.saved, next = append(c.saved, name), label.Next.Time
			c.held[r.Take] = append(c.held[r.Take], heldBy(name)...)
			fmt.Fprintf(os.Stderr, "%s is from %s to %s, timed by %s.%s\n", name, label.Start, label.End, timedBy(label.Basis), clipBound(label))
			if err := errors.Join(printChecksum(label.SHA256, name), saveReadings(name, readingsIn(name))); err != nil {
				return exitError{1, err} // which no other relay can mend
			}
			return nil
		})
		if no, ok := errors.AsType[*archive.Refusal](err); ok && r.Take == "" && len(no.Takes) > 0 {
			var each []error
			for _, r.Take = range no.Takes {
				each = append(each, c.saveParts(ctx, r))
			}
			return errors.Join(each...)
		} else if err != nil {
			return err
		}
		r.From = next
	}
	return nil
}

func printHoles(l archive.Listing) error {
	l.Unknown = append(l.Unknown, l.Unchecked()...)
	l.Spans = nil
	return printListing(os.Stderr, l)
}

// printChecksum writes a line as sha256sum does. If that goes to a file, it is as safe as the one that it is of.
func printChecksum(sum, name string) error {
	mark := ""
	if strings.ContainsAny(name, "\\\n") {
		mark, name = `\`, strings.NewReplacer(`\`, `\\`, "\n", `\n`).Replace(name)
	}
	_, err := fmt.Printf("%s%s  %s\n", mark, sum, name)
	if err = cmp.Or(err, recording.Sync(os.Stdout)); err != nil {
		return fmt.Errorf("%s is saved, but its checksum, %s, is not: %w", name, sum, err)
	}
	return nil
}

// checkFree refuses a name that is taken.
func checkFree(name string) error {
	if _, err := os.Lstat(name); err == nil {
		return badInput(fmt.Errorf("%s: file exists; choose another name with --save", name))
	}
	return nil
}

func createNew(name string) (*os.File, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, badInput(fmt.Errorf("%w; choose another name with --save", err))
	}
	return file, nil
}

// saveNew writes a file that did not exist, and has no other's telemetry beside it. It gets its name only once its bytes have that checksum.
func saveNew(name string, body io.Reader, checksum string) error {
	if err := cmp.Or(checkFree(name), checkFree(name+telemetrySuffix)); err != nil {
		return err
	}
	file, err := createNew(name + "." + rand.Text()[:6] + ".part")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	sum := sha256.New()
	_, err = io.Copy(io.MultiWriter(file, sum), body)
	if err = cmp.Or(err, file.Sync(), file.Close()); err == nil && hex.EncodeToString(sum.Sum(nil)) != checksum {
		err = errors.New("what arrived does not have the checksum that came with it")
	}
	if err != nil {
		return fmt.Errorf("%s is not saved: %w", name, err)
	}
	// The name is taken first, since a rename would replace a file that has come meanwhile. A memory card has no links.
	place, err := createNew(name)
	if err != nil {
		return err
	}
	return cmp.Or(place.Close(), os.Rename(file.Name(), name), durable.SyncDir(filepath.Dir(name)))
}

type frameCommand struct {
	Shelf shelf   `embed:""`
	At    instant `required:"" placeholder:"TIME" help:"Such as 2027-01-08T10:40:12.4Z."`
	Take  string  `help:"Which of several recordings that claim the time."`
	Save  string  `placeholder:"FILE" help:"Without it, the file is named for the camera and the frame's UTC time."`
}

func (c *frameCommand) Run(ctx context.Context) error {
	scratch, err := os.MkdirTemp("", "steadycast")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	var label archive.Label
	clip, r := filepath.Join(scratch, "clip.mp4"), archive.Request{Camera: c.Shelf.Camera, From: c.At.at, To: c.At.at, Take: c.Take}
	if err := c.Shelf.clip(ctx, r, func(l archive.Label, body io.Reader) error {
		label = l
		return saveNew(clip, body, l.SHA256)
	}); err != nil {
		return err
	}
	const rounding = 1500 * time.Microsecond
	pick := fmt.Sprintf("select=gte(t\\,%f)", (label.Frame.Sub(label.Start.Time) - rounding).Seconds())
	doubtful := "-showall"
	if label.Holes == 0 { // ffmpeg 5 doubts the last picture of a short clip with an open GOP
		doubtful = "+showall"
	}
	ffmpeg := exec.CommandContext(ctx, "ffmpeg", "-v", "error", "-flags2", doubtful, "-i", clip, "-vf", pick, "-fps_mode", "passthrough", "-frames:v", "1", "-c:v", "png", "-f", "image2pipe", "-")
	ffmpeg.Stderr = os.Stderr
	picture, err := ffmpeg.Output()
	if err != nil || len(picture) == 0 {
		return errors.Join(errors.New("ffmpeg has not decoded the frame"), err)
	}
	name := cmp.Or(c.Save, r.Camera+"_"+label.Frame.Format(archive.FileTime)+".png")
	picture = withTimes(picture, label)
	sum := fmt.Sprintf("%x", sha256.Sum256(picture))
	if err := saveNew(name, bytes.NewReader(picture), sum); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s is of %s, timed by %s.%s\n", name, label.Frame, timedBy(label.Basis), frameBound(label))
	return errors.Join(printChecksum(sum, name), saveReadings(name, readingAt(readingsIn(clip), label)),
		c.Shelf.list(ctx, r.From, r.To, func(l archive.Listing) error { return printHoles(l.Of(c.Take)) }))
}
