package server

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/server/durable"
)

// postdatedFile is the durable.Copy of the postdated tokens, so that no restart lets one escape its name's revocation.
type postdatedFile struct {
	durable.File
	denials *denials
	saved   durable.Records[denylist.Sighting]
}

// keepPostdated follows openState.
func (d *denials) keepPostdated() {
	if d.dir != nil {
		d.door.postdated.fresh = make(chan sighted, 1024)
		d.keepOnDisk("postdated tokens", &postdatedFile{File: durable.File{Path: filepath.Join(d.config.StateDir, "postdated.json")}, denials: d}, time.Second)
	}
}

func (f *postdatedFile) Load() (err error) {
	f.saved, err = durable.ReadList[denylist.Sighting](&f.File, "seen")
	f.denials.takeSightings(f.saved)
	if err != nil {
		f.saved = append(f.saved, denylist.Sighting{}) // so that it is written again
	}
	return err
}

func (f *postdatedFile) Save() error {
	ahead := append(durable.Records[denylist.Sighting]{}, sightingsOf(f.denials.door.postdated.sightings())...)
	if slices.Equal(ahead, f.saved) {
		return nil
	}
	err := durable.WriteList(&f.File, ahead)
	if err == nil {
		f.saved = ahead
	}
	return err
}
