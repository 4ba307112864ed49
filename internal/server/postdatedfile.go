package server

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/durable"
)

// postdatedFile is the durable.Copy of the postdated tokens whose dates are still to come, so that no restart lets one escape its name's revocation.
type postdatedFile struct {
	durable.File
	denials *denials
	saved   durable.Records[sighting]
}

// sighting has its times in seconds since 1970.
type sighting struct {
	Seen    int64  `json:"seen"`
	ID      string `json:"id"`
	Name    string `json:"name"`
	Issued  int64  `json:"issued"`
	Expires int64  `json:"expires"`
}

// keepPostdated follows openState.
func (d *denials) keepPostdated() {
	if d.dir != nil {
		d.keepOnDisk("postdated tokens", &postdatedFile{File: durable.File{Path: filepath.Join(d.config.StateDir, "postdated.json")}, denials: d}, time.Second)
	}
}

func (f *postdatedFile) Load() (err error) {
	door := f.denials.door
	f.saved, err = durable.ReadList[sighting](&f.File, "seen")
	for _, s := range f.saved {
		door.postdated.note(time.Unix(s.Seen, 0), token.Pass{ID: s.ID, Subject: s.Name, Issued: time.Unix(s.Issued, 0), Expires: time.Unix(s.Expires, 0)})
	}
	f.denials.with(func(r *denylist.Replica) { r.Merge(f.denials.withDeposits(door.postdated.missedBy(r.State().List))) })
	if err != nil {
		f.saved = append(f.saved, sighting{}) // so that it is written again
	}
	return err
}

func (f *postdatedFile) Save() error {
	ahead := durable.Records[sighting]{}
	for _, s := range f.denials.door.postdated.sightings() {
		if s.pass.Issued.After(time.Now()) {
			ahead = append(ahead, sighting{s.at.Unix(), s.pass.ID, s.pass.Subject, s.pass.Issued.Unix(), s.pass.Expires.Unix()})
		}
	}
	if slices.Equal(ahead, f.saved) {
		return nil
	}
	err := durable.WriteList(&f.File, ahead)
	if err == nil {
		f.saved = ahead
	}
	return err
}
