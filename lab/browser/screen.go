package browser

import (
	"encoding/binary"
	"fmt"
	"image"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// A small laptop's screen. Without a graphics card, every pixel is the processor's work.
const screenWidth, screenHeight = 1024, 720

// screen is an X server with no monitor, whose memory we share.
type screen struct {
	*process
	display int
	mapped  []byte
	pixels  []byte // blue, green, red and a spare byte each
}

func openScreen(log *os.File) (_ *screen, err error) {
	dir, err := os.MkdirTemp("/dev/shm", "screen") // not on a disk, to which every frame would be written
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	ready, readyEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer ready.Close()
	command := exec.Command("Xvfb", "-displayfd", "3", "-fbdir", dir, "-nolisten", "tcp", "-noreset", "-nocursor", "-s", "0",
		"-extension", "GLX", "-screen", "0", fmt.Sprintf("%dx%dx24", screenWidth, screenHeight))
	command.ExtraFiles, command.Stderr = []*os.File{readyEnd}, log
	s := new(screen)
	s.process, err = start(command)
	if readyEnd.Close(); err != nil {
		return nil, err
	}
	_ = ready.SetReadDeadline(time.Now().Add(startPatience))
	if _, err = fmt.Fscanln(ready, &s.display); err == nil {
		err = s.share(filepath.Join(dir, "Xvfb_screen0"))
	}
	if err != nil {
		s.stop()
		return nil, fmt.Errorf("starting Xvfb: %w", err)
	}
	return s, nil
}

// share maps the server's memory, which is an XWD file: a header, a table of colours, and the pixels.
func (s *screen) share(name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	var header struct {
		Size    uint32
		_       [18]uint32
		Colours uint32
	}
	if err := binary.Read(file, binary.BigEndian, &header); err != nil {
		return err
	}
	const colourSize = 12
	offset := int(header.Size + header.Colours*colourSize)
	if s.mapped, err = syscall.Mmap(int(file.Fd()), 0, offset+4*screenWidth*screenHeight, syscall.PROT_READ, syscall.MAP_SHARED); err != nil {
		return err
	}
	s.pixels = s.mapped[offset:]
	return nil
}

func (s *screen) close() {
	s.stop()
	_ = syscall.Munmap(s.mapped)
}

// Size implements testcard.Picture.
func (s *screen) Size() (width, height int) { return screenWidth, screenHeight }

// Grey implements testcard.Picture. A card has no colour, so green will do.
func (s *screen) Grey(x, y int) uint8 { return s.pixels[4*(y*screenWidth+x)+1] }

// settle returns once the server has finished what it was painting. It does
// one thing at a time, so its answer to a greeting is proof enough.
func (s *screen) settle() {
	// The abstract socket is surely its own. The file of that name is taken by a server in another network namespace.
	conn, err := net.Dial("unix", fmt.Sprintf("@/tmp/.X11-unix/X%d", s.display))
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = conn.Write([]byte{'l', 0, 11, 0, 0, 0, 0, 0, 0, 0, 0, 0}) // little-endian, X11, no credentials
	_, _ = conn.Read(make([]byte, 1))
}

func (s *screen) picture() *image.RGBA {
	picture := image.NewRGBA(image.Rect(0, 0, screenWidth, screenHeight))
	for i := 0; i < len(picture.Pix); i += 4 {
		copy(picture.Pix[i:], []byte{s.pixels[i+2], s.pixels[i+1], s.pixels[i], 0xff})
	}
	return picture
}
