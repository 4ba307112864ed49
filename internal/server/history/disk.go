package history

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/internal/server/durable"
)

// fileName has the format's version in it, so that no version overwrites another's.
const fileName = "viewings-1.jsonl"

// File is a Store's durable.Copy: a line of JSON for each Batch. Each line's Held rests on those before it,
// so a file that a crash has cut short claims no more than it has.
type File struct {
	store     *Store
	file      durable.File
	saved     Cursor // zero if the file must be written anew
	rewritten time.Time
	appended  int64 // bytes since then
}

type line struct {
	Parts durable.Records[Part] `json:"parts"`
	Held  Holdings              `json:"held,omitempty"`
}

// NewFile returns the one in a directory.
func NewFile(directory string, s *Store) *File {
	return &File{store: s, file: durable.File{Path: filepath.Join(directory, fileName), Merges: true}}
}

// Load gives the Store each Part that is whole, and the Holdings that no damaged one can belong to.
func (f *File) Load() error {
	f.saved = Cursor{}
	return f.file.Read(f.read)
}

func (f *File) read(in io.Reader) (damage error) {
	// What a damaged line had is within the next Held. A Part that goes on beyond that is written again, whole.
	var doubted Holdings
	for lines, number, afterDamage := bufio.NewReader(in), 1, false; ; number++ {
		text, end := lines.ReadBytes('\n')
		var sealed durable.Sealed[line]
		l := &sealed.Record
		if err := json.Unmarshal(text, &sealed); err != nil {
			*l, afterDamage = line{Parts: durable.Salvage[Part](text, "relay")}, true
			if damage == nil && end == nil { // or else a crash has cut it short
				damage = fmt.Errorf("line %d: %w", number, err)
			}
		} else if afterDamage && len(l.Held) > 0 {
			doubted, afterDamage = maps.Clone(l.Held), false
		}
		for relay, times := range l.Held {
			l.Held[relay] = times.less(doubted[relay])
		}
		if f.store.Apply(Batch{Parts: l.Parts, Held: l.Held}); end == io.EOF {
			return damage
		} else if end != nil {
			return end
		}
	}
}

// Save appends what has changed. It writes the file anew each day, or when that has grown by the Store's size, so that what was dropped leaves the disk too.
func (f *File) Save() error { return f.save(time.Now()) }

func (f *File) save(now time.Time) (err error) {
	defer func() {
		if err != nil {
			f.saved = Cursor{} // part of a line may have been written
		}
	}()
	if f.saved != (Cursor{}) && f.appended < f.store.limit && now.Sub(f.rewritten) < 24*time.Hour {
		return f.file.Append(f.write)
	}
	f.saved = Cursor{}
	if err := f.file.Replace(f.write); err != nil {
		return err
	}
	f.rewritten, f.appended = now, 0
	return nil
}

func (f *File) write(out io.Writer) error {
	lines := bufio.NewWriter(out)
	for more := true; more; {
		b := f.store.Changes(f.saved, Selection{})
		f.saved, more = b.Next, b.More
		text, err := json.Marshal(durable.Sealed[line]{Record: line{b.Parts, b.Held}})
		if err != nil {
			return err
		}
		n, _ := lines.Write(append(text, '\n')) // Flush reports it
		f.appended += int64(n)
	}
	return lines.Flush()
}

// Unread is as in durable.Copy.
func (f *File) Unread() bool { return f.file.Unread() }
