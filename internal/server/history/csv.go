package history

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var columns = []string{
	"name", "camera", "from_utc", "to_utc", "seconds", "good_s", "reduced_s", "undelivered_s", "stopped_s", "unknown_s", "delayed_s",
	"main_reason", "relays", "addresses", "token_ids", "viewing", "note",
}

// WriteCSV writes a row for each Viewing. A file travels without its HTTP headers, so what it lacks is in rows at its end, which have only a note.
func (a Answer) WriteCSV(w io.Writer) error {
	io.WriteString(w, "\ufeff") // or Excel takes UTF-8 for something else
	out := csv.NewWriter(w)
	out.UseCRLF = true
	out.Write(columns)
	for _, v := range a.Viewings {
		out.Write([]string{
			inert(v.Name), inert(v.Camera), utc(v.From), utc(v.To), seconds(v.length()),
			seconds(v.Ms[Good]), seconds(v.Ms[Reduced]), seconds(v.Ms[Undelivered]), seconds(v.Ms[Stopped]), seconds(v.Ms[Unknown]), seconds(v.DelayedMs),
			inert(v.Reason), inert(spaced(v.Relays)), inert(spaced(v.Addresses)), inert(spaced(v.Tokens)), inert(v.ID), "",
		})
	}
	note := func(text string) { out.Write(append(make([]string, len(columns)-1), inert("Incomplete: "+text))) }
	for _, g := range a.Gaps {
		note(fmt.Sprintf("no record of %s from %s to %s: %s", g.Relay, utc(g.From), utc(g.To), g.Reason))
	}
	for _, caveat := range a.Caveats {
		note(caveat)
	}
	out.Flush()
	return out.Error()
}

// formula matches where a spreadsheet would begin one. Many split cells at semicolons or tabs, and then take no notice of our quotes.
var formula = regexp.MustCompile(`(^|[;\t\r\n])([\s\p{Z}\p{C}"]*[=+\-@＝＋－＠])`)

// inert marks as text, with an apostrophe, what would otherwise be run.
func inert(text string) string { return formula.ReplaceAllStringFunc(text, markSign) }

// markSign puts the apostrophe just before the sign, since what leads up to that may have another separator in it.
func markSign(match string) string {
	sign := strings.LastIndexAny(match, "=+-@＝＋－＠")
	return match[:sign] + "'" + match[sign:]
}

func utc(ms int64) string     { return time.UnixMilli(ms).UTC().Format(time.DateTime) }
func seconds(ms int64) string { return strconv.FormatInt((ms+500)/1000, 10) }

func spaced[T any](items []T) string {
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = fmt.Sprint(item)
	}
	return strings.Join(words, " ")
}
