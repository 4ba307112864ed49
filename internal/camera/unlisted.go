package camera

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Every user of a machine can read ffmpeg's arguments, and any part of a URL may be a secret. So a URL that ffmpeg must
// open by itself comes on its standard input, as a list of one file for its concat demuxer.

// carriers are the protocols on which ffmpeg builds others. A list may use only those that are named.
const carriers = "pipe,tcp,udp,rtp,http,httpproxy,ffrtmphttp,ffrtmpcrypt,crypto,data"

// decodeUnlisted has ffmpeg open url, which is kept out of its arguments.
func (s Source) decodeUnlisted(ctx context.Context, url address, t *tap.Tap, prepare func(*child)) (*decoder, error) {
	list := "file " + quote(url.String()) + "\n"
	// With nofillin the file has no start, to which its timestamps would be moved. They must be compared across connections.
	for option := range slices.Chunk(slices.Concat(s.probing(), []string{"-fpsprobesize", "0", "-fflags", "+nofillin"}), 2) {
		list += fmt.Sprintf("option %s %s\n", option[0][1:], option[1])
	}
	s.standIn = "pipe:0"
	s.feed = func(_ *decoder, ffmpeg io.Writer) error {
		io.WriteString(ffmpeg, list) // ffmpeg has the better account of why it ends
		return nil
	}
	allowed := strings.Join(append(word.FindAllString(url.scheme, -1), carriers), ",")
	return s.decode(ctx, t, prepare, "-f", "concat", "-safe", "0", "-auto_convert", "0", "-protocol_whitelist", allowed)
}

// quote does so as ffmpeg's lists and filter graphs want it.
func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
