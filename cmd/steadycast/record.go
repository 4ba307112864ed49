package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/archiver"
)

// recordFlags keep every frame that reaches the agent, where watch --save lacked 17 s of 60 on a dipping link. They are off because
// only the operator has a disk and a store. Give them wherever video is evidence. See journal/decisions/recording/a-whole-recording.md.
type recordFlags struct {
	Record     string        `placeholder:"DIR" help:"Keep the source's own video there, late frames too, in MP4 pieces."`
	Store      string        `placeholder:"URL" help:"Upload the pieces to https://HOST/BUCKET in the uplink's spare room, with $$AWS_ACCESS_KEY_ID and $$AWS_SECRET_ACCESS_KEY. Those that it has given back are deleted from DIR when its disk is short of room."`
	RecordKeep time.Duration `placeholder:"TIME" help:"Delete pieces from DIR at this age, such as 720h. With --store, each waits until it has been read back from there."`
}

func (f recordFlags) config(log *slog.Logger) (c archiver.Config, err error) {
	c = archiver.Config{Dir: f.Record, Keep: f.RecordKeep, Basis: client.Arrival, Log: log}
	if state, err := userStateDir(); err == nil {
		c.Notes = filepath.Join(state, "steadycast", "last-runs")
	}
	switch {
	case f.Record == "" && f != recordFlags{}:
		return c, errors.New("--store and --record-keep need --record DIR")
	case strings.Contains(f.Record, "://"):
		return c, errors.New("--record takes a directory; give a bucket's URL as --store")
	case f.RecordKeep < 0:
		return c, errors.New("--record-keep is an age, such as 720h, so it cannot be negative")
	case f.Store != "":
		if c.Store, err = archive.OpenS3(f.Store); err == archive.ErrEmptyKeys {
			log.Error("the recording will wait on the disk", "because", err)
		} else if err != nil {
			return c, fmt.Errorf("--store: %w", err)
		}
		os.Unsetenv(archive.SecretVariable) // ffmpeg has no need of them
		os.Unsetenv(archive.SessionVariable)
	}
	return c, nil
}

// outlives reports whether there is a recording to go on with after an error.
func (f recordFlags) outlives(err error) bool { return f.Record != "" && errors.Is(err, errEmptyToken) }

// start returns nil unless the camera is to be recorded.
func (f recordFlags) start(name string, source *camera.Camera, publisher func() *client.Publisher) (*archiver.Archiver, error) {
	c, err := f.config(source.Log)
	if err != nil || f.Record == "" {
		return nil, err
	}
	if !source.Source.HasUnits() && source.Codec != client.H264 {
		return nil, fmt.Errorf("--record: %w", archiver.ErrNeedsH264)
	}
	c.Camera, c.Basis, c.Codec, c.Publisher = name, source.Source.Basis(), source.Codec, publisher
	c.Unchecked = source.Source.Unchecked
	recorder, err := archiver.Start(c)
	if err != nil {
		return nil, fmt.Errorf("--record: %w", err)
	}
	source.Recorder, source.LayerRecorder = recorder, recorder
	return recorder, nil
}

// startFleet is start for a gateway.
func (f recordFlags) startFleet(log *slog.Logger, siblings archiver.Siblings, mostQueued int) (*archiver.Fleet, error) {
	c, err := f.config(log)
	if err != nil || f.Record == "" {
		return nil, err
	}
	c.Siblings, c.MostQueued = siblings, mostQueued
	fleet, err := archiver.StartFleet(c)
	if err != nil {
		return nil, fmt.Errorf("--record: %w", err)
	}
	return fleet, nil
}
