package camera

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"
)

// A recording is paced from its first picture, so anything live that passed for one would be shown as old as that is.

// finishedAfter is how long a file that has grown must be left alone. A playlist grows only with each segment.
const finishedAfter = 15 * time.Second

var errGrowing = errors.New("the file is still being written, so it is neither live nor a recording; send live video through a named pipe")

// piped returns ffmpeg's name for the source if it is a pipe or a socket, and otherwise nothing.
func (s Source) piped() string {
	switch info, err := os.Stat(s.Name); {
	case err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0:
		return ""
	case s.Name == "/dev/stdin" || s.Name == "/dev/fd/0":
		return "pipe:0"
	case info.Mode()&fs.ModeSocket != 0:
		return "unix:" + s.Name
	}
	return "file:" + s.Name
}

// recording returns the source's file as it is now, or nil if it is not one.
func (s Source) recording() fs.FileInfo {
	if info, err := os.Stat(s.Name); err == nil && info.Mode().IsRegular() && s.Name != "test" {
		return info
	}
	return nil
}

// written reports whether the source's file has grown or been replaced.
func (s Source) written(since fs.FileInfo) bool {
	if since == nil {
		return false
	}
	now := s.recording()
	return now != nil && (now.Size() != since.Size() || !os.SameFile(now, since))
}

// awaitFinished returns once the source's file is no longer written.
func (s Source) awaitFinished(ctx context.Context) {
	for was, since := s.recording(), time.Now(); ctx.Err() == nil && time.Since(since) < finishedAfter; time.Sleep(100 * time.Millisecond) {
		if s.written(was) {
			was, since = s.recording(), time.Now()
		}
	}
}

// livePlaylist reports whether the source's file is a list of segments that is yet to end (RFC 8216 §4.3.3.4).
func (s Source) livePlaylist() bool {
	const longest = 16 << 20
	file, err := os.Open(s.Name)
	if err != nil {
		return false
	}
	defer file.Close()
	if start, _ := io.ReadAll(io.LimitReader(file, 7)); string(start) != "#EXTM3U" {
		return false
	}
	list, _ := io.ReadAll(io.LimitReader(file, longest))
	return bytes.Contains(list, []byte("#EXTINF")) && !bytes.Contains(list, []byte("#EXT-X-ENDLIST"))
}
