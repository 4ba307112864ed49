package tap

import "strings"

// Door is the host that stands for an http:// or https:// source in ffmpeg's arguments.
const Door = "source.invalid:80"

// These stand for each folder of the source's path, and for its file.
const doorFolder, doorFile = "/the-folder", "/the-source"

// folders returns those of the source's path, each after its slash.
func (a Access) folders() (folders []string) {
	path, _, _ := strings.Cut(a.Rest, "?")
	names := strings.Split(path, "/")
	for _, name := range names[1:max(1, len(names)-1)] {
		folders = append(folders, "/"+name)
	}
	return folders
}

// StandIn returns the URL that ffmpeg is given for a source behind its proxy. That has as many folders
// as the source's own, since ffmpeg resolves the names in DASH's manifest against it.
func (t *Tap) StandIn() string {
	return "http://" + Door + strings.Repeat(doorFolder, len(t.access.folders())) + doorFile
}

// behindDoor returns the path and query at the source for those at Door.
func (a Access) behindDoor(target string) (real string) {
	for _, folder := range a.folders() {
		rest, stands := strings.CutPrefix(target, doorFolder)
		if !stands {
			break
		}
		real, target = real+folder, rest
	}
	if strings.HasPrefix(target, doorFile) {
		return a.Rest
	}
	return real + target
}
