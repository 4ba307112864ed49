package main

import (
	"errors"
	"os"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/archiver"
)

// recordFlags keep every frame that reaches the agent, where watch --save lacked 17 s of 60 on a dipping link. They are off because
// only the operator has a disk and a store. Give them wherever video is evidence. See journal/a-whole-recording.md.
type recordFlags struct {
	Record     string        `placeholder:"DIR" help:"Keep the source's own video there, late frames too, in MP4 pieces."`
	Store      string        `placeholder:"URL" help:"Upload the pieces to https://HOST/BUCKET in the uplink's spare room, with $$AWS_ACCESS_KEY_ID and $$AWS_SECRET_ACCESS_KEY. Those that it has confirmed are deleted from DIR when its disk is short of room."`
	RecordKeep time.Duration `placeholder:"TIME" help:"Delete pieces from DIR at this age, such as 720h, even if no store has them."`
}

// start returns nil unless the camera is to be recorded.
func (f recordFlags) start(name string, source *camera.Camera, room func() client.Room) (*archiver.Archiver, error) {
	switch {
	case f == recordFlags{}:
		return nil, nil
	case f.Record == "":
		return nil, errors.New("--store and --record-keep need --record DIR")
	case f.RecordKeep < 0:
		return nil, errors.New("--record-keep is an age, such as 720h, so it cannot be negative")
	case !source.Source.HasUnits() && source.Codec != client.H264:
		return nil, errors.New("--record: " + archiver.ErrNeedsH264.Error())
	}
	recorder, err := archiver.Start(archiver.Config{
		Dir: f.Record, Camera: name, Basis: source.Source.Basis(), Codec: source.Codec, Store: f.Store, Keep: f.RecordKeep, Room: room, Log: source.Log,
	})
	if err == nil {
		source.Observers = append(source.Observers, recorder)
	}
	os.Unsetenv(archive.SecretVariable) // ffmpeg has no need of them
	os.Unsetenv(archive.SessionVariable)
	return recorder, err
}
