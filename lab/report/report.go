// Package report puts a run's verdict before people and programs: a summary
// for the terminal, report.json, a self-contained report.html, and for each
// shared link the picture of its viewers' layers as shared-NAME.svg.
package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// Options says what a run leaves behind.
type Options struct {
	Dir    string // for the files; with none, nothing is written
	Record bool   // also keep the record, as record.gz
	Title  string // how the run was made, such as "sim, plain-gcc"
}

// Judge is the record.Sink of a run. It checks events as they come.
type Judge struct {
	record.Sink
	// Notes are shown with the verdict, for what bears on it but is no promise.
	Notes []string

	options Options
	checker *check.Checker
	writer  *record.Writer
}

// Report is the verdict on a run.
type Report struct {
	Title string   `json:"run,omitempty"`
	Notes []string `json:"notes,omitempty"`
	*check.Result

	dir string
}

// Begin returns the Judge for one run of s.
func Begin(s *scenario.Scenario, o Options) (*Judge, error) {
	j := &Judge{options: o, checker: check.New(s)}
	j.Sink = j.checker
	if o.Dir != "" {
		if err := os.MkdirAll(o.Dir, 0o777); err != nil {
			return nil, err
		}
	}
	if o.Record {
		var err error
		if j.writer, err = record.Create(filepath.Join(o.Dir, "record.gz"), s); err != nil {
			return nil, err
		}
		j.Sink = record.Tee(j.checker, j.writer)
	}
	return j, nil
}

// Finish gives the verdict and writes the files. Call it once, after the last event.
func (j *Judge) Finish() (*Report, error) {
	r := &Report{Title: j.options.Title, Notes: j.Notes, Result: j.checker.Finish(), dir: j.options.Dir}
	if r.Bytes.Sealed > 0 {
		r.Notes = append(r.Notes, "Some video came SEALED in its carrier: its age on the wire was not checked, and its padding and repair are not counted.")
	}
	if d := r.Delayed; d != nil {
		r.Notes = append(r.Notes, fmt.Sprintf("%s had a DELAYED picture, and count toward no figure. By their own deadline: decodable %s, fresh %s. The worst one's moved %.1f%% of the time.",
			plural(d.Viewers, "viewer"), verdict(d.Promises[check.Decodable.String()]), verdict(d.Promises[check.Fresh.String()]), 100*d.LeastMoving))
	}
	var err error
	if j.writer != nil {
		err = j.writer.Close()
	}
	if r.dir != "" {
		err = errors.Join(err, r.write())
	}
	return r, err
}

func (r *Report) write() error {
	figures, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	var html bytes.Buffer
	if err := r.writePage(&html); err != nil {
		return err
	}
	files := map[string][]byte{"report.json": append(figures, '\n'), "report.html": html.Bytes()}
	for _, l := range r.SharedLinks {
		files["shared-"+url.PathEscape(l.Name)+".svg"] = []byte(r.drawShared(l))
	}
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(r.dir, name), content, 0o666))
	}
	return err
}
