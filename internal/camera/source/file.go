package source

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/pipe"
)

// A recording is paced from its first picture, so anything live that passed for one would be shown as old as that is.

// FinishedAfter is how long a file that has grown must be left alone. A playlist grows only with each segment.
const FinishedAfter = 15 * time.Second

// ErrGrowing ends the decoder of a file that has changed.
var ErrGrowing error = ffmpeg.Verdict("the file is still being written, so it is neither live nor a recording; send live video through a named pipe")

// ErrSwapped says that the new file is to be played at once.
var ErrSwapped = errors.New("another file has taken its name")

// piped reports whether the source is a pipe or a socket.
func (s Source) piped() bool {
	info, err := os.Stat(s.Name)
	return err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0
}

// StandardInput reports whether the source is that.
func (s Source) StandardInput() bool { return pipe.IsStandardInput(s.Name) }

// File returns the source's file as it is now, or nil if it is not one.
func (s Source) File() fs.FileInfo {
	if info, err := os.Stat(s.Name); err == nil && info.Mode().IsRegular() && s.Name != "test" {
		return info
	}
	return nil
}

// Written reports whether the source's file has grown or been replaced.
func (s Source) Written(since fs.FileInfo) bool {
	if since == nil {
		return false
	}
	now := s.File()
	return now != nil && (now.Size() != since.Size() || !os.SameFile(now, since))
}

// Swapped reports whether a finished file has made way for another, which is then as new as at the start.
// One that is replaced often is live, as a camera's snapshot is.
func (s Source) Swapped(old fs.FileInfo) bool {
	now := s.File()
	return now != nil && !os.SameFile(now, old) && time.Since(old.ModTime()) >= FinishedAfter
}

// AwaitFinished returns once the source's file is no longer written.
func (s Source) AwaitFinished(ctx context.Context) {
	for was, since := s.File(), time.Now(); ctx.Err() == nil && time.Since(since) < FinishedAfter; time.Sleep(100 * time.Millisecond) {
		if s.Written(was) {
			was, since = s.File(), time.Now()
		}
	}
}

// livePlaylist reports whether the source's file is a list of segments that is yet to end (RFC 8216 §4.3.3.4),
// or names one or a pipe, as a master playlist or one of ffmpeg's own lists may.
func (s Source) livePlaylist() bool {
	const mostFiles = 10_000
	names, seen := []string{s.Name}, map[string]bool{s.Name: true}
	for i := 0; i < len(names); i++ {
		list := readList(names[i])
		if info, err := os.Stat(names[i]); err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket|fs.ModeDevice) != 0 ||
			strings.Contains(list, "#EXTINF") && !strings.Contains(list, "#EXT-X-ENDLIST") {
			return true
		}
		for line := range strings.Lines(list) {
			name := listedName(strings.TrimSpace(line))
			if name = strings.TrimPrefix(name, "file:"); !filepath.IsAbs(name) {
				name = filepath.Join(filepath.Dir(names[i]), name)
			}
			if line[0] != '#' && !seen[name] && len(names) < mostFiles {
				names, seen[name] = append(names, name), true
			}
		}
	}
	return false
}

var (
	fileDirective = regexp.MustCompile(`^file\s+`)
	quoting       = regexp.MustCompile(`'([^']*)'|\\(.)`)
)

// listedName returns the file that a line of a list names. Only ffmpeg's own lists have quotes.
func listedName(line string) string {
	if name := fileDirective.ReplaceAllString(line, ""); name != line {
		return quoting.ReplaceAllString(name, "$1$2")
	}
	return line
}

// readList returns a file's text if it is a list of others, and otherwise nothing.
func readList(name string) string {
	const longest = 16 << 20
	if (Source{Name: name}).File() == nil { // to open a pipe would wait for its writer
		return ""
	}
	file, err := os.Open(name)
	if err != nil {
		return ""
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, 8))
	if !strings.HasPrefix(string(start), "#EXTM3U") && string(start) != "ffconcat" {
		return ""
	}
	rest, _ := io.ReadAll(io.LimitReader(file, longest))
	return string(start) + string(rest)
}
