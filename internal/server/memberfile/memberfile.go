// Package memberfile keeps what a relay knows of its cluster's members, edges and cameras, so that this outlives a restart of them all.
package memberfile

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/durable"
	"github.com/steadycast/steadycast/internal/server/overview"
)

const (
	// fileName has the format's version in it, so that no version overwrites another's.
	fileName = "members-1.json"
	// Word that only repeats what is saved is saved again once it is later by refreshAfter.
	refreshAfter = time.Minute
)

// Known is what a relay knows at one time, from which all its ages count back.
type Known struct {
	At       time.Time
	Relays   []cluster.Record
	Edges    []cluster.EdgeWord
	Reports  []overview.Edge
	Gateways []overview.Gateway

	TrueNames map[session.Address]session.Address // by alias
	Cameras   cluster.CameraNews                  // since the last Known
	Upstream  *Upstream                           // nil except on an edge
}

// Upstream is how an edge can reach its cluster without the relays of its --upstream.
type Upstream struct {
	Named  []session.Address   `json:"named"` // that setting, at the time
	Spares []session.Address   `json:"spares"`
	Keys   []ed25519.PublicKey `json:"keys,omitempty"` // by which relays on http:// prove themselves
}

// entry is one of those. The file is a JSON list of them.
type entry struct {
	Saved  int64             `json:"saved"` // Unix milliseconds
	Relay  *cluster.Record   `json:"relay,omitempty"`
	Edge   *cluster.EdgeWord `json:"edge,omitempty"`
	Report *overview.Edge    `json:"report,omitempty"`
	Alias  *alias            `json:"alias,omitempty"`
	Camera *camera           `json:"camera,omitempty"`

	Gateway  *overview.Gateway `json:"gateway,omitempty"`
	Upstream *Upstream         `json:"upstream,omitempty"`
}

type alias struct {
	Address session.Address `json:"address"`
	Of      session.Address `json:"of"`
}

type camera struct {
	Name string `json:"name"`
	Own  bool   `json:"own,omitempty"`
}

// File is the durable.Copy.
type File struct {
	file    durable.File
	recall  func(k Known, whole bool)
	current func() *Known
	saved   map[string]int64 // when each fact last held
	cameras map[string]keptCamera
}

// keptCamera has its entry encoded once. A large fleet has too many to do that whenever one comes or goes.
type keptCamera struct {
	own   bool
	entry []byte
}

// New returns the one in a directory. It is loaded into recall, and saved from current, unless that gives nil.
func New(directory string, recall func(k Known, whole bool), current func() *Known) *File {
	return &File{file: durable.File{Path: filepath.Join(directory, fileName), Merges: true}, recall: recall, current: current, cameras: map[string]keptCamera{}}
}

// Load recalls each entry that is whole, older by the time since it was saved.
func (f *File) Load() error {
	f.saved = nil
	entries, err := durable.ReadList[entry](&f.file, "saved")
	k := Known{At: time.Now(), TrueNames: map[session.Address]session.Address{}, Cameras: cluster.CameraNews{Live: map[string]bool{}, Whole: true}}
	for _, e := range entries {
		switch since := max(0, k.At.UnixMilli()-e.Saved); {
		case e.Relay != nil:
			e.Relay.AgeMs += since
			k.Relays = append(k.Relays, *e.Relay)
		case e.Edge != nil:
			e.Edge.AgoMs += since
			k.Edges = append(k.Edges, *e.Edge)
		case e.Report != nil:
			e.Report.HeardMs += since
			k.Reports = append(k.Reports, *e.Report)
		case e.Gateway != nil:
			e.Gateway.HeardMs += since
			k.Gateways = append(k.Gateways, *e.Gateway)
		case e.Alias != nil:
			k.TrueNames[e.Alias.Address] = e.Alias.Of
		case e.Camera != nil:
			k.Cameras.Live[e.Camera.Name] = e.Camera.Own
		case e.Upstream != nil:
			k.Upstream = e.Upstream
		}
	}
	f.recall(k, err == nil)
	return err
}

// Save replaces the file, if there is news.
func (f *File) Save() error {
	k := f.current()
	if k == nil {
		return nil
	}
	at, entries, facts := k.At.UnixMilli(), durable.Records[entry]{}, map[string]int64{}
	for _, r := range k.Relays {
		entries, facts[fmt.Sprintln("relay", r.Address, r.Standing)] = append(entries, entry{Saved: at, Relay: &r}), at-r.AgeMs
	}
	for _, e := range k.Edges {
		entries, facts[fmt.Sprintln("edge", e.Pass)] = append(entries, entry{Saved: at, Edge: &e}), at-e.AgoMs
	}
	for _, r := range k.Reports {
		entries, facts[fmt.Sprintln("report", r.Name, r.Relay)] = append(entries, entry{Saved: at, Report: &r}), at-r.HeardMs
	}
	for _, g := range k.Gateways {
		entries, facts[fmt.Sprintln("gateway", g.Holder, g.Name, g.State)] = append(entries, entry{Saved: at, Gateway: &g}), at-g.HeardMs
	}
	for address, of := range k.TrueNames {
		entries, facts[fmt.Sprintln("alias", address, of)] = append(entries, entry{Saved: at, Alias: &alias{address, of}}), 0
	}
	if k.Upstream != nil {
		entries, facts[fmt.Sprintln("upstream", *k.Upstream)] = append(entries, entry{Saved: at, Upstream: k.Upstream}), 0
	}
	recent := func(a, b int64) bool { return max(a-b, b-a) < refreshAfter.Milliseconds() }
	if changed := f.takeCameras(at, k.Cameras); !changed && f.saved != nil && maps.EqualFunc(facts, f.saved, recent) {
		return nil
	}
	f.saved = nil
	err := durable.WriteListWith(&f.file, entries, func(yield func([]byte) bool) {
		for _, c := range f.cameras {
			if !yield(c.entry) {
				return
			}
		}
	})
	if err == nil {
		f.saved = facts
	}
	return err
}

// takeCameras brings them up to date, and reports whether that has changed any.
func (f *File) takeCameras(at int64, news cluster.CameraNews) (changed bool) {
	before := len(f.cameras)
	if news.Whole {
		maps.DeleteFunc(f.cameras, func(name string, _ keptCamera) bool {
			_, live := news.Live[name]
			return !live
		})
	}
	for _, name := range news.Gone {
		delete(f.cameras, name)
	}
	changed = len(f.cameras) < before
	for name, own := range news.Live {
		if kept, ok := f.cameras[name]; !ok || kept.own != own {
			text, _ := durable.Sealed[entry]{Record: entry{Saved: at, Camera: &camera{name, own}}}.MarshalJSON() // its types cannot fail
			f.cameras[name], changed = keptCamera{own, text}, true
		}
	}
	return changed
}

// Unread is as in durable.Copy.
func (f *File) Unread() bool { return f.file.Unread() }
