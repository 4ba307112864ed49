package findings

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

const (
	// A finding's clip goes from so long before its frame until as long after.
	clipMargin = 5 * time.Second
	// mostClips bounds one finding's, which are several where takes overlap or the format changes.
	mostClips = 6
)

// Cutter cuts a clip, and shows it to use. If the recording is why there is none, its error is an *archive.Refusal, archive.ErrCorrupt or ErrDamaged.
type Cutter func(ctx context.Context, request archive.Request, use func(*archive.Clip) error) error

// Report is the index of a report's files, and is among them as findings.json.
type Report struct {
	Version int          `json:"version"`
	Camera  string       `json:"camera"`
	From    archive.Time `json:"from,omitzero"`
	To      archive.Time `json:"to,omitzero"`
	// Limited says in words of which time its asker may see findings, if that is less than was asked for.
	Limited    string   `json:"limited,omitempty"`
	Findings   []Entry  `json:"findings"`
	Unreadable []string `json:"unreadable,omitempty"`

	by Access
}

// Entry is one finding in a Report.
type Entry struct {
	Kept
	File  string `json:"file,omitempty"` // its picture
	Clips []Clip `json:"clips"`
	// Lacks says in words what could not be put in, and why.
	Lacks []string `json:"lacks,omitempty"`
}

// Clip is a file of the recording around a finding.
type Clip struct {
	File      string       `json:"file"`
	SHA256    string       `json:"sha256"`
	Start     archive.Time `json:"start"`
	End       archive.Time `json:"end"`
	Estimated bool         `json:"estimated"`
	Holes     int          `json:"holes"`
	Take      string       `json:"take,omitempty"`
}

// ErrTooMany is why a report is refused.
var ErrTooMany = fmt.Errorf("a report has %d findings at most; ask for a shorter time", MostListed)

// Plan returns a Report that has no files yet.
func (b Book) Plan(ctx context.Context, by Access, q Query) (*Report, error) {
	l, err := b.List(ctx, by, Query{From: q.From, To: q.To})
	switch {
	case err != nil:
		return nil, err
	case l.Next != "":
		return nil, ErrTooMany
	case len(l.Findings)+len(l.Unreadable) == 0:
		return nil, fmt.Errorf("%w of %s in that time, among those that you may see", ErrNotFound, by.Camera)
	}
	r := &Report{Version: version, Camera: by.Camera, From: archive.Time{Time: q.From}, To: archive.Time{Time: q.To}, Findings: []Entry{}, Unreadable: l.Unreadable, by: by}
	if q.From.Before(by.Span.From) || !by.Span.To.IsZero() && (q.To.IsZero() || q.To.After(by.Span.To)) {
		r.Limited = "Whoever downloaded it could see only some of the time that was asked for."
	}
	for _, k := range l.Findings {
		r.Findings = append(r.Findings, Entry{Kept: k, Clips: []Clip{}})
	}
	return r, nil
}

// FileName returns what to call it.
func (r *Report) FileName() string {
	return fmt.Sprintf("%s_%s_findings.zip", r.Camera, stampOf(r.date()))
}

func (r *Report) date() time.Time {
	if len(r.Findings) > 0 {
		return r.Findings[0].Time.Time
	}
	t, _ := timeOf(r.Unreadable[0])
	return t
}

// Write writes a ZIP file. The same objects in the store make the same bytes.
// If it fails, the file has no directory, and so cannot pass for whole.
func (b Book) Write(ctx context.Context, w io.Writer, r *Report, cut Cutter) error {
	files := bundle{zip: zip.NewWriter(w), date: r.date(), has: map[string]bool{}}
	for i := range r.Findings {
		e := &r.Findings[i]
		if err := b.addPicture(ctx, &files, e, i+1); err != nil {
			return err
		}
		if err := addClips(ctx, &files, e, r.by, cut); err != nil {
			return err
		}
	}
	var page bytes.Buffer
	index, err := json.MarshalIndent(r, "", "  ")
	if err := errors.Join(err, pageTemplate.Execute(&page, r)); err != nil {
		return err
	}
	if err := errors.Join(files.add("findings.json", bytes.NewReader(index)), files.add("report.html", &page)); err != nil {
		return err
	}
	if err := files.add("SHA256SUMS", bytes.NewReader(files.sums)); err != nil {
		return err
	}
	return files.zip.Close()
}

func (b Book) addPicture(ctx context.Context, files *bundle, e *Entry, number int) error {
	picture, err := b.pictureOf(ctx, e.Kept)
	if err == ErrDamaged {
		e.Lacks = append(e.Lacks, "No picture: "+err.Error())
		return nil
	}
	if err != nil {
		return err
	}
	e.File = fmt.Sprintf("pictures/%03d_%s_%s.jpg", number, e.Camera, stampOf(e.Time.Time))
	return files.add(e.File, bytes.NewReader(picture))
}

func addClips(ctx context.Context, files *bundle, e *Entry, by Access, cut Cutter) error {
	owed := []archive.Request{{Camera: e.Camera, From: e.Time.Add(-clipMargin), To: e.Time.Add(clipMargin), Take: e.Take, Part: true, Within: archive.Window(by.Span)}}
	for tries := 0; len(owed) > 0 && tries < mostClips; tries++ {
		request := owed[0]
		owed = owed[1:]
		err := cut(ctx, request, func(clip *archive.Clip) error {
			name := "clips/" + clip.FileName(e.Camera)
			e.Clips = append(e.Clips, Clip{name, clip.SHA256, clip.Start, clip.End, archive.Estimated(clip.Basis), clip.Holes, request.Take})
			if rest := request; !clip.Next.IsZero() && !clip.Next.After(request.To) {
				rest.From = clip.Next.Time
				owed = append(owed, rest)
			}
			return files.add(name, clip)
		})
		switch refusal, refused := errors.AsType[*archive.Refusal](err); {
		case refused && len(refusal.Takes) > 0:
			for _, request.Take = range refusal.Takes {
				owed = append(owed, request)
			}
		case refused && refusal.Status == http.StatusForbidden: // its words are of tokens, and a report goes to other people
			e.Lacks = append(e.Lacks, "No clip: it needs video of a time that whoever downloaded this could not open")
		case refused || errors.Is(err, archive.ErrCorrupt):
			e.Lacks = append(e.Lacks, "No clip: "+err.Error())
		case errors.Is(err, ErrDamaged):
			e.Lacks = append(e.Lacks, "No clip: the store cannot read a piece of it")
		case err != nil:
			return err
		}
	}
	if len(owed) > 0 {
		e.Lacks = append(e.Lacks, "Some of its clip is left out, since the recording is in too many parts there")
	}
	return nil
}

// bundle is a ZIP file, and its checksums as sha256sum -c reads them.
type bundle struct {
	zip  *zip.Writer
	date time.Time
	has  map[string]bool
	sums []byte
}

// add does not compress, since video and pictures would gain nothing for the CPU.
func (b *bundle) add(name string, content io.Reader) error {
	if b.has[name] { // two findings of one frame have one clip
		return nil
	}
	file, err := b.zip.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store, Modified: b.date})
	if err != nil {
		return err
	}
	sum := sha256.New()
	_, err = io.Copy(io.MultiWriter(file, sum), content)
	b.has[name], b.sums = true, fmt.Appendf(b.sums, "%x  %s\n", sum.Sum(nil), name)
	return errors.Join(err, b.zip.Flush())
}
