package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os/exec"
	"strings"
)

// spell is how many frames the scene moves for, and then rests for.
const spell = 18 * 30

const sceneWidth, sceneHeight = 1280, 720

// stage writes the scene as raw 720p video. A square in its corner is white
// while it rests, since an encoder does not say which picture a frame is of.
func stage(ctx context.Context, video string) error {
	filters := fmt.Sprintf("%[1]s,scale=%[4]d:%[5]d,format=yuv420p,setpts=N/30/TB,fps=30,trim=end_frame=%[2]d,tpad=stop=%[2]d:stop_mode=clone,"+
		"noise=alls=%[3]d:allf=t,drawbox=w=32:h=32:t=fill:c=black,drawbox=w=32:h=32:t=fill:c=white:enable='gte(n,%[2]d)'", *filter, spell, *noise, sceneWidth, sceneHeight)
	_, err := ffmpeg(ctx, nil, "-stream_loop", "-1", "-i", *footage, "-vf", filters, "-r", "30", "-frames:v", fmt.Sprint(2*spell), video)
	return err
}

// stillness decodes a layer, and reports of each frame whether the scene was at rest.
func stillness(ctx context.Context, fourCC string, frames []frame) (still []bool, err error) {
	le := binary.LittleEndian
	ivf := []byte("DKIF\x00\x00\x20\x00" + fourCC + "\x00\x00\x00\x00")
	ivf = le.AppendUint64(le.AppendUint32(le.AppendUint32(ivf, 30), 1), 0)
	for i, f := range frames {
		ivf = append(le.AppendUint64(le.AppendUint32(ivf, uint32(len(f.data))), uint64(i)), f.data...)
	}
	corners, err := ffmpeg(ctx, ivf, strings.Fields("-f ivf -i pipe:0 -fps_mode passthrough -vf crop=4:4:0:0,scale=1:1 -pix_fmt gray -f rawvideo pipe:1")...)
	if err != nil {
		return nil, err
	}
	if len(corners) != len(frames) {
		return nil, fmt.Errorf("only %d of %d frames could be decoded", len(corners), len(frames))
	}
	for _, brightness := range corners {
		still = append(still, brightness > 128)
	}
	return still, nil
}

func ffmpeg(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, "ffmpeg", append([]string{"-loglevel", "error"}, args...)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &complaint
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("ffmpeg (make tools installs it): %w: %s", err, &complaint)
	}
	return output, nil
}
