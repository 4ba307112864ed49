package findings

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/share"
)

const (
	// Patience is how long the store has for one request's objects.
	Patience = 15 * time.Second
	// MostListed is how many findings one list or report has.
	MostListed = 500

	mostStoredBytes = 64 << 10
)

// ErrDamaged is why something that the store lists cannot be given.
var ErrDamaged = share.ErrUnreadable

// Book is all the findings of a store.
type Book struct {
	Store    share.Store
	Complain func(error) // of the store, whose own words are only for the log
}

// Access is a person's leave to one camera's findings.
type Access struct {
	Camera string
	Name   string
	Span   token.Span // of the frames
	// Operates lets them withdraw the findings of others.
	Operates bool
}

func (b Book) failed(err error) error { return share.Explain(err, b.Complain) }

var errAltered = errors.New("it is not what its name says")

// Keep returns nil once the store has a finding and its picture. If it fails, the finding may be there or not, and can be sent again.
func (b Book) Keep(ctx context.Context, by Access, draft, picture []byte) (Kept, error) {
	f, err := compose(by.Camera, by.Name, draft, picture, time.Now())
	if err != nil {
		return Kept{}, err
	}
	if !by.Span.Has(f.Time.Time) {
		return Kept{}, fmt.Errorf("%w: the frame is of %s, and you may keep findings %s", ErrForbidden, f.Time, by.Span)
	}
	stored, err := json.Marshal(f)
	if err != nil {
		return Kept{}, err
	}
	id := idOf(f.Time.Time, stored)
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	// What is there already is written again, since whoever wrote it may have died before it was safe.
	if err := b.Store.Put(ctx, picturesOf(f.Camera)+"/"+f.Picture.SHA256+".jpg", picture); err != nil {
		return Kept{}, b.failed(err)
	}
	if err := b.Store.Put(ctx, keyOf(f.Camera, id, findingSuffix), stored); err != nil {
		return Kept{}, b.failed(err)
	}
	switch listed, withdrawn, err := b.look(ctx, f.Camera, id); {
	case err != nil:
		return Kept{}, err
	case !listed:
		return Kept{}, b.failed(errors.New("it does not list a finding that it has just confirmed"))
	case withdrawn:
		return Kept{}, ErrWithdrawn
	}
	return Kept{id, f}, nil
}

func (b Book) look(ctx context.Context, camera, id string) (listed, withdrawn bool, _ error) {
	keys, err := b.Store.List(ctx, folderOf(camera), inFolder(id), 2)
	return slices.Contains(keys, inFolder(id)+findingSuffix), slices.Contains(keys, inFolder(id)+withdrawalSuffix), b.failed(err)
}

// read returns a listed finding as somebody may see it.
func (b Book) read(ctx context.Context, by Access, id string) (Kept, error) {
	var f Finding
	err := share.Read(ctx, b.Store, keyOf(by.Camera, id, findingSuffix), mostStoredBytes, func(stored []byte) error {
		if !utf8.Valid(stored) || json.Unmarshal(stored, &f) != nil || f.Version != version || f.Camera != by.Camera || f.Ring == nil || idOf(f.Time.Time, stored) != id {
			return errAltered
		}
		return nil
	})
	if err != nil {
		return Kept{}, b.failed(err)
	}
	if f.Position != nil && f.Time.Add(-f.Position.age()).Before(by.Span.From) { // it may be one from an earlier flight
		f.Position = nil
	}
	return Kept{id, f}, nil
}

// find says of a finding outside the asker's span just what it says of none.
func (b Book) find(ctx context.Context, by Access, id string) (_ Kept, withdrawn bool, _ error) {
	if t, ok := timeOf(id); !ok || !by.Span.Has(t) {
		return Kept{}, false, ErrNotFound
	}
	listed, withdrawn, err := b.look(ctx, by.Camera, id)
	if err != nil {
		return Kept{}, false, err
	}
	if !listed {
		return Kept{}, false, ErrNotFound
	}
	k, err := b.read(ctx, by, id)
	return k, withdrawn, err
}

// Picture returns a finding's JPEG file.
func (b Book) Picture(ctx context.Context, by Access, id string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	switch k, withdrawn, err := b.find(ctx, by, id); {
	case withdrawn:
		return nil, ErrNotFound
	case err != nil:
		return nil, err
	default:
		return b.pictureOf(ctx, k)
	}
}

func (b Book) pictureOf(ctx context.Context, k Kept) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	var picture []byte
	err := share.Read(ctx, b.Store, picturesOf(k.Camera)+"/"+k.Picture.SHA256+".jpg", MostPictureBytes, func(stored []byte) error {
		if sumOf(stored) != k.Picture.SHA256 {
			return errAltered
		}
		picture = stored
		return nil
	})
	return picture, b.failed(err)
}

// Withdraw returns nil once the store has that. The finding stays there, and is in no list or report.
func (b Book) Withdraw(ctx context.Context, by Access, id string) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	k, _, err := b.find(ctx, by, id)
	if err != nil && (err != ErrDamaged || !by.Operates) { // nobody is known to be the author of a damaged one
		return err
	}
	if k.Author != by.Name && !by.Operates {
		return fmt.Errorf("%w: only its author and operators can withdraw a finding", ErrForbidden)
	}
	withdrawal, _ := json.Marshal(map[string]any{"version": version, "by": by.Name, "at": archive.Time{Time: time.Now()}})
	return b.failed(b.Store.PutOnce(ctx, keyOf(by.Camera, id, withdrawalSuffix), withdrawal))
}

// Query is a time of frames, with both ends included. A zero end sets no bound.
type Query struct {
	From, To time.Time
	After    string // an earlier Listing's Next
}

// Listing is some findings, in the order of their frames.
type Listing struct {
	Findings []Kept `json:"findings"`
	// Unreadable has the IDs of those that cannot be read.
	Unreadable []string `json:"unreadable,omitempty"`
	// Next, if there is one, says where to go on. There may be more, even if none has been found so far.
	Next string `json:"next,omitempty"`
}

// List returns those that are in the asker's span, and have not been withdrawn.
func (b Book) List(ctx context.Context, by Access, q Query) (Listing, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	ids, err := b.listIDs(ctx, by, q)
	if err != nil {
		return Listing{}, err
	}
	next := ""
	if len(ids) > MostListed {
		ids, next = ids[:MostListed], ids[MostListed-1]
	}
	all, unreadable, err := share.ReadEach(ctx, ids, func(ctx context.Context, id string) (Kept, error) { return b.read(ctx, by, id) })
	return Listing{all, unreadable, next}, err
}

// listIDs returns one more than MostListed, if there are more.
func (b Book) listIDs(ctx context.Context, by Access, q Query) (ids []string, _ error) {
	const page = 1000 // keys
	after := max(inFolder(stampOf(q.From)), inFolder(stampOf(by.Span.From)))
	if idPattern.MatchString(q.After) {
		after = max(after, inFolder(q.After)+withdrawalSuffix)
	}
	for {
		keys, err := b.Store.List(ctx, folderOf(by.Camera), after, page)
		if err != nil {
			return nil, b.failed(err)
		}
		for _, key := range keys { // a withdrawal comes just after its finding
			parts := keyPattern.FindStringSubmatch(key)
			if parts == nil {
				continue
			}
			id := parts[1]
			switch t, ok := timeOf(id); {
			case !ok || t.Before(q.From) || t.Before(by.Span.From):
			case !by.Span.Has(t) || !q.To.IsZero() && t.After(q.To):
				return ids, nil
			case parts[2] == withdrawalSuffix:
				ids = slices.DeleteFunc(ids, func(other string) bool { return other == id })
			case len(ids) > MostListed:
				return ids, nil
			default:
				ids = append(ids, id)
			}
		}
		if len(keys) < page {
			return ids, nil
		}
		after = keys[len(keys)-1]
	}
}
