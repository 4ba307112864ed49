package share

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/lookup"
)

const (
	downloadsFolder = "downloads/v1"
	// One answer goes through so many records at most.
	mostSearched = 1000
	// lastMillisecond less a time is that time's age, which sorts the latest first.
	lastMillisecond = 9_999_999_999_999
)

// Download is one clip that a relay agreed to send. A relay cannot tell playing a recording from saving it.
type Download struct {
	At      time.Time  `json:"at"`
	Name    string     `json:"name"`
	TokenID string     `json:"token_id"`
	Address netip.Addr `json:"address"`
	Relay   string     `json:"relay"`
	Camera  string     `json:"camera"`
	From    time.Time  `json:"from"`
	To      time.Time  `json:"to"`
	Bytes   int64      `json:"bytes"`
	SHA256  string     `json:"sha256"`
}

// Downloads is the record of them.
type Downloads struct{ shell Shell }

// NewDownloads needs only the Shell's Store and Complain.
func NewDownloads(shell Shell) *Downloads { return &Downloads{shell} }

// keyAt returns how the keys of a moment begin. Each folder has about three hours.
func keyAt(unixMs int64) string {
	age := fmt.Sprintf("%013d", max(0, lastMillisecond-unixMs))
	return age[:6] + "/" + age
}

// Record returns nil once the store has a Download, and only then may the clip be sent.
func (ds *Downloads) Record(ctx context.Context, d Download) error {
	ctx, cancel := context.WithTimeout(ctx, 2*Patience)
	defer cancel()
	key := fmt.Sprintf("%s/%s-%s.%s.json", downloadsFolder, keyAt(d.At.UnixMilli()), d.Camera, rand.Text()[:12])
	return ds.shell.failed(write(ctx, ds.shell.Store, key, struct {
		versioned
		Download
	}{versioned{version}, d}))
}

// Query picks the downloads of a time whose name and camera contain its own, as a lookup.Term.
type Query struct {
	From, To     int64 // Unix milliseconds, both included
	Name, Camera string
	After        string // an earlier answer's Next
}

// Found is some downloads, the latest first.
type Found struct {
	Downloads []Download `json:"downloads"`
	// Next, if there is one, says where to go on searching. There may be more, even if none has been found so far.
	Next string `json:"next,omitempty"`
	// Unreadable counts the records that may match, and cannot be read. UnreadableKeys has their keys, within the folder of downloads.
	Unreadable     int      `json:"unreadable,omitempty"`
	UnreadableKeys []string `json:"unreadable_keys,omitempty"`
}

// Search reads the records that match by their keys, which have the time and the camera.
func (ds *Downloads) Search(ctx context.Context, q Query) (Found, error) {
	keys, err := ds.shell.Store.List(ctx, downloadsFolder, max(keyAt(q.To), q.After), mostSearched)
	if err != nil {
		return Found{}, ds.shell.failed(err)
	}
	found, beyond := Found{}, keyAt(q.From)+"~" // which sorts after every key of that moment
	if len(keys) == mostSearched && keys[len(keys)-1] < beyond {
		found.Next = keys[len(keys)-1]
	}
	var wanted []string
	camera, person := lookup.For(q.Camera), lookup.ForPerson(q.Name)
	for _, key := range keys {
		_, rest, _ := strings.Cut(key, "-")
		if its, _, _ := strings.Cut(rest, "."); key < beyond && camera.In(its) {
			wanted = append(wanted, key)
		}
	}
	records, unreadable, err := ReadEach(ctx, wanted, func(ctx context.Context, key string) (Download, error) {
		d, err := read[Download](ctx, ds.shell.Store, downloadsFolder+"/"+key)
		return d, ds.shell.failed(err)
	})
	if err != nil {
		return Found{}, err
	}
	found.Unreadable, found.UnreadableKeys = len(unreadable), unreadable
	found.Downloads = slices.DeleteFunc(records, func(d Download) bool { return !person.Is(d.Name, d.Address) })
	return found, nil
}
