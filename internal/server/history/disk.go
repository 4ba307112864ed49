package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/internal/server/durable"
)

// fileName has the format's version in it, so that no version overwrites another's.
const fileName = "viewings-1.jsonl"

// File is a Store's copy on a disk: a line of JSON for each Batch. Each line's Held rests on those before it,
// so a file that a crash has cut short claims no more than it has.
type File struct {
	store     *Store
	path      string
	saved     Cursor // zero if the file must be written anew
	rewritten time.Time
	appended  int64 // bytes since then
}

// OpenFile loads what a directory has into a Store. If that is damaged, it returns an error as well as a File, having loaded what came before.
func OpenFile(now time.Time, directory string, s *Store) (*File, error) {
	f := &File{store: s, path: filepath.Join(directory, fileName)}
	in, err := os.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return f, err
	}
	defer in.Close()
	for lines := json.NewDecoder(in); ; {
		var b Batch
		if err := lines.Decode(&b); err == io.EOF {
			return f, nil
		} else if err != nil {
			return f, fmt.Errorf("%s, after byte %d: %w", f.path, lines.InputOffset(), err)
		}
		s.Apply(now, b)
	}
}

// Save appends what has changed. It writes the file anew each day, or when that has grown by the Store's size, so that what was dropped leaves the disk too.
func (f *File) Save(now time.Time) (err error) {
	defer func() {
		if err != nil {
			f.saved = Cursor{} // part of a line may have been written
		}
	}()
	if f.saved != (Cursor{}) && f.appended < f.store.limit && now.Sub(f.rewritten) < 24*time.Hour {
		return f.append()
	}
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	f.saved = Cursor{}
	if err := durable.Replace(f.path, f.write); err != nil {
		return err
	}
	f.rewritten, f.appended = now, 0
	return nil
}

func (f *File) append() error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.write(out), out.Sync(), out.Close())
}

func (f *File) write(out io.Writer) error {
	lines := bufio.NewWriter(out)
	for more := true; more; {
		b := f.store.Changes(f.saved, Selection{})
		f.saved, more = b.Next, b.More
		line, err := json.Marshal(Batch{Parts: b.Parts, Held: b.Held})
		if err != nil {
			return err
		}
		n, _ := lines.Write(append(line, '\n')) // Flush reports it
		f.appended += int64(n)
	}
	return lines.Flush()
}
