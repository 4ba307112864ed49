package history

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

// A search sees only its own time, and so not always when a viewing began. An ID therefore names
// a moment of the viewing, by which a search of any other time can tell it from the player's others.

// Reference is what a Viewing's ID says.
type Reference struct {
	player  string
	subject string // a digest of the name and the camera, if it has one
	At      int64  // zero if it is only the player's, and so stands for all its viewings
}

func idOf(player string, visit []placed) string {
	first := visit[0].part
	return fmt.Sprintf("%s@%d.%s", player, first.during().From, subjectOf(first.Name, first.Camera))
}

func subjectOf(name, camera string) string {
	return fmt.Sprintf("%.4x", sha256.Sum256([]byte(camera+" "+name)))
}

// Refer reads an ID.
func Refer(id string) Reference {
	player, rest, _ := strings.Cut(id, "@")
	moment, subject, _ := strings.Cut(rest, ".")
	at, err := strconv.ParseUint(moment, 10, 48)
	if err != nil {
		return Reference{player: id}
	}
	return Reference{player, subject, int64(at)}
}

// MayBe reports whether a Viewing is of that player, name and camera.
func (r Reference) MayBe(v Viewing) bool {
	own := Refer(v.ID)
	return r.player == own.player && (r.subject == "" || r.subject == own.subject)
}

// Is reports whether a Viewing is the one that is meant, as far as its own time shows.
func (r Reference) Is(v Viewing) bool {
	return r.MayBe(v) && (r.At == 0 || Refer(v.ID).At <= r.At && r.At <= v.To)
}
