package hls

import (
	"bufio"
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

// Getter makes a request, as tap.Client does.
type Getter func(ctx context.Context, u *url.URL, byteRange string) (*http.Response, error)

var (
	errStalled = fmt.Errorf("its server's answer has stalled: %w", os.ErrDeadlineExceeded)
	errPadding = fmt.Errorf("a segment's key is wrong, or its end is missing: %w", io.ErrUnexpectedEOF)
	errTooLong = errors.New("its playlist, key or initialization section is too long")
)

const sampleAES = "SAMPLE-AES"

// SampleKey decrypts the pictures of a segment whose container is in clear (§4.3.2.4).
type SampleKey struct {
	cipher.Block
	IV [aes.BlockSize]byte
}

// answer is the bytes of a resource, as they come.
type answer struct {
	io.Reader
	head  *http.Response
	close func()
	key   *SampleKey // if its pictures are encrypted, and not its file
}

// sized reports whether the server had all of it when it answered.
func (a *answer) sized() bool { return a.head.ContentLength >= 0 }

// endsUnmarked reports whether it ends only with its connection, so that a break would pass for its end.
func (a *answer) endsUnmarked() bool {
	return !a.sized() && len(a.head.TransferEncoding) == 0 && !a.head.Uncompressed
}

// fetcher asks for resources, and keeps the last key.
type fetcher struct {
	get   Getter
	key   resource
	block cipher.Block
}

// open fails, then or later, if the server is silent for longer than its patience.
func (f *fetcher) open(ctx context.Context, r resource, patience time.Duration) (*answer, error) {
	block, err := f.keyOf(ctx, r, patience)
	if err != nil {
		return nil, err
	}
	u, err := r.url()
	if err != nil {
		return nil, err
	}
	var byteRange string
	if r.length > 0 {
		byteRange = fmt.Sprintf("%d-%d", r.offset, r.offset+r.length-1)
	}
	call, hangUp := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { hangUp(errStalled) })
	head, err := f.get(call, u, byteRange)
	if timer.Stop(); err != nil {
		defer hangUp(nil)
		return nil, causeOf(call, err)
	}
	a := &answer{Reader: watched{head.Body, call, timer, patience}, head: head, close: func() { head.Body.Close(); hangUp(nil) }}
	if r.length > 0 {
		a.Reader = rangeOf(a.Reader, r, head.StatusCode != http.StatusPartialContent)
	}
	if r.key.method == sampleAES {
		a.key = &SampleKey{block, r.key.iv}
	} else if block != nil {
		a.Reader = &decrypter{from: bufio.NewReaderSize(a.Reader, readSize), mode: cipher.NewCBCDecrypter(block, r.key.iv[:])}
	}
	return a, nil
}

// whole returns all of a small resource, and the head of its answer.
func (f *fetcher) whole(ctx context.Context, r resource, patience time.Duration) ([]byte, *http.Response, error) {
	a, err := f.open(ctx, r, patience)
	if err != nil {
		return nil, nil, err
	}
	defer a.close()
	data, err := ReadList(a)
	return data, a.head, err
}

// ReadList returns all of a playlist or the like, unless it is longer than any should be.
func ReadList(r io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, longestList))
	if len(data) == longestList {
		return nil, errTooLong
	}
	return data, err
}

// keyOf returns nil for a resource that is not encrypted.
func (f *fetcher) keyOf(ctx context.Context, r resource, patience time.Duration) (cipher.Block, error) {
	switch r.key.method {
	case "":
		return nil, nil
	case "AES-128", sampleAES:
	default:
		return nil, errors.New("its segments are encrypted by another method than AES-128 or SAMPLE-AES")
	}
	key := resource{base: r.base, uri: r.key.uri}
	if f.block != nil && key.same(f.key) {
		return f.block, nil
	}
	secret, err := f.secretOf(ctx, key, patience)
	if err != nil {
		return nil, err
	}
	f.key = key
	f.block, err = aes.NewCipher(secret[:min(len(secret), aes.BlockSize)])
	return f.block, err
}

// secretOf returns the bytes of a key, which its playlist may have in place of a name (RFC 2397).
func (f *fetcher) secretOf(ctx context.Context, key resource, patience time.Duration) ([]byte, error) {
	if _, encoded, found := strings.Cut(key.uri, ";base64,"); found && strings.HasPrefix(key.uri, "data:") {
		return base64.StdEncoding.DecodeString(encoded)
	}
	secret, _, err := f.whole(ctx, key, patience)
	return secret, err
}

// forgetKey has it asked for again, since a packager may put another under the same name.
func (f *fetcher) forgetKey() { f.block = nil }

func causeOf(call context.Context, err error) error {
	if err != nil && err != io.EOF && call.Err() != nil {
		return context.Cause(call)
	}
	return err
}

// watched runs a timer only while it waits for the server, and not while its own reader is slow.
type watched struct {
	body     io.Reader
	call     context.Context
	timer    *time.Timer
	patience time.Duration
}

func (w watched) Read(p []byte) (int, error) {
	w.timer.Reset(w.patience)
	defer w.timer.Stop()
	n, err := w.body.Read(p)
	return n, causeOf(w.call, err)
}

// byteRange is just so many bytes, after some that are passed over.
type byteRange struct {
	from       io.Reader
	skip, left int64
}

// rangeOf takes an answer that has a resource's range, or else the whole of its file.
func rangeOf(body io.Reader, r resource, wholeFile bool) io.Reader {
	b := &byteRange{from: body, left: int64(r.length)}
	if wholeFile {
		b.skip = int64(r.offset)
	}
	return b
}

func (b *byteRange) Read(p []byte) (n int, err error) {
	if b.left <= 0 {
		return 0, io.EOF
	}
	if _, err = io.CopyN(io.Discard, b.from, b.skip); err == nil {
		n, err = b.from.Read(p[:min(int64(len(p)), b.left)])
	}
	b.skip, b.left = 0, b.left-int64(n)
	if err == io.EOF && b.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// decrypter reads AES-128 in CBC mode, with the padding of PKCS #7 (§4.3.2.4).
type decrypter struct {
	from  *bufio.Reader
	mode  cipher.BlockMode
	plain bytes.Buffer
	ended error
}

func (d *decrypter) Read(p []byte) (int, error) {
	for d.plain.Len() == 0 && d.ended == nil {
		d.ended = d.decrypt()
	}
	if d.plain.Len() == 0 {
		return 0, d.ended
	}
	return d.plain.Read(p)
}

// decrypt takes the blocks that have come, but for the last, which is padded unless more follows.
func (d *decrypter) decrypt() error {
	blocks, err := d.from.Peek(aes.BlockSize + 1)
	if err == nil {
		blocks, _ = d.from.Peek((d.from.Buffered() - 1) / aes.BlockSize * aes.BlockSize)
	} else if err != io.EOF {
		return err
	} else if len(blocks) != aes.BlockSize {
		return errPadding
	}
	d.mode.CryptBlocks(blocks, blocks)
	defer d.from.Discard(len(blocks))
	plain := blocks
	if err == io.EOF {
		padding := int(blocks[aes.BlockSize-1])
		if padding == 0 || !bytes.HasSuffix(blocks, bytes.Repeat([]byte{byte(padding)}, padding)) {
			return errPadding
		}
		plain = blocks[:aes.BlockSize-padding]
	}
	d.plain.Write(plain)
	return err
}
