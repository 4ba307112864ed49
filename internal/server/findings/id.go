package findings

import (
	"fmt"
	"regexp"
	"time"
)

const (
	stampLayout = "20060102T150405.000Z"

	findingSuffix, withdrawalSuffix = ".json", ".withdrawn.json"
)

var (
	idPattern  = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{32}$`)
	keyPattern = regexp.MustCompile(`^\d{8}/(.*?)(\.json|\.withdrawn\.json)$`)
)

func stampOf(t time.Time) string { return t.UTC().Format(stampLayout) }

func idOf(t time.Time, stored []byte) string {
	return fmt.Sprintf("%s-%.32s", stampOf(t), sumOf(stored))
}

// timeOf returns that of an ID's frame, if it is an ID.
func timeOf(id string) (time.Time, bool) {
	if !idPattern.MatchString(id) {
		return time.Time{}, false
	}
	t, err := time.Parse(stampLayout, id[:len(stampLayout)])
	return t, err == nil
}

func folderOf(camera string) string { return "findings/v1/" + camera }

// inFolder returns how the keys of an ID or a stamp begin, within their camera's folder.
func inFolder(id string) string { return id[:len("20060102")] + "/" + id }

func keyOf(camera, id, suffix string) string { return folderOf(camera) + "/" + inFolder(id) + suffix }

func picturesOf(camera string) string { return "pictures/v1/" + camera }
