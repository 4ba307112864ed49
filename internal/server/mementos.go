package server

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/relay"
)

// diskPatience is the longest that a relay waits for its cache, as it starts and as it stops.
const diskPatience = time.Second

// mementos is the one file that a relay keeps, and only while some name has a displaced stock encoder.
type mementos struct {
	At      time.Time                  `json:"at"`
	Cameras map[string]json.RawMessage `json:"cameras"`
}

// mementoFile is named after the relay, since several may share the directory.
func (s *Server) mementoFile() string {
	return filepath.Join(s.config.CacheDir, fmt.Sprintf("encoders-%.8x.json", sha256.Sum256([]byte(s.addrs.URL))))
}

// recallMementos hands the relay what the last process left, and starts keeping the file.
// Nothing can interrupt a call to a disk that hangs, so its goroutine may be left behind.
func (s *Server) recallMementos() {
	if s.config.CacheDir == "" {
		return
	}
	taken, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		text, err := os.ReadFile(s.mementoFile())
		s.takeMementos(text) // however late, since encoders that were taken for new are then judged again
		close(taken)
		s.keepMementos(err == nil)
	}()
	s.goroutines.Go(func() {
		<-s.life.Done()
		select {
		case <-done:
		case <-time.After(diskPatience):
		}
	})
	select {
	case <-taken:
	case <-time.After(diskPatience):
		s.log.Warn("the cache directory does not answer; going on without it for now", "directory", s.config.CacheDir)
	}
}

func (s *Server) takeMementos(text []byte) {
	var kept mementos
	if json.Unmarshal(text, &kept) != nil {
		return
	}
	for camera, memento := range kept.Cameras {
		s.endpoint.Do(s.life, func(now units.Instant) {
			if age := time.Since(kept.At); age >= 0 && age < relay.MementoLasts {
				s.relay.TakeMemento(now, camera, memento, age)
			}
		})
	}
}

// keepMementos has a goroutine to itself, so that a slow disk holds up nothing else.
func (s *Server) keepMementos(exists bool) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for warned := false; ; {
		select {
		case <-tick.C:
		case <-s.life.Done():
			return
		}
		cameras, err := askBeside(s.life, s, (*relay.Relay).Mementos)
		if err != nil {
			return
		}
		kept := mementos{time.Now(), cameras}
		if len(kept.Cameras) > 0 {
			err = kept.write(s.mementoFile())
		} else if exists {
			os.Remove(s.mementoFile())
		}
		if exists = len(kept.Cameras) > 0; err != nil && !warned {
			warned = true
			s.log.Warn("two encoders have one name, and may swap if this relay restarts; give each its own, or let the relay write its cache directory", "error", err)
		}
	}
}

// write replaces the file in one step, so that a crash leaves the old one.
func (m mementos) write(file string) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(file+".new", text, 0o600); err != nil {
		os.Remove(file + ".new")
		return err
	}
	return os.Rename(file+".new", file)
}
