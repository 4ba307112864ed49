package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"iter"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/steadycast/steadycast/internal/base/textfile"
)

// S3 is a bucket, or a folder in one, that has the layout of a [Dir].
type S3 struct {
	client         *minio.Core
	keys           *credentials.Credentials
	secure         bool
	host, region   string
	bucket, prefix string
	inOrderAt      *atomic.Pointer[time.Time] // when a long page of pieces last was
	seeks          *atomic.Pointer[bool]      // whether a listing begins where it is asked to, once that is known
}

// The variables that have a store's secrets.
const (
	SecretVariable  = "AWS_SECRET_ACCESS_KEY"
	SessionVariable = "AWS_SESSION_TOKEN"
)

// OpenS3 takes https://HOST/BUCKET[/FOLDER][?region=REGION], and calls nobody yet. Its keys come from the environment or
// from AWS's credentials file.
func OpenS3(address string) (*S3, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" {
		return nil, errors.New("a store is a URL such as https://s3.eu-west-1.amazonaws.com/BUCKET")
	}
	s, options := &S3{}, u.Query()
	s.bucket, s.prefix, _ = strings.Cut(strings.Trim(u.Path, "/"), "/")
	// plain-http spares a store its certificate; there is no measured gain. It is off because whoever has the address
	// then gets the video, and can confirm it falsely. Turn it on in a network that you trust. See journal/decisions/recording/a-whole-recording.md.
	region, plain := cmp.Or(options.Get("region"), s3utils.GetRegionFromURL(*u), os.Getenv("AWS_REGION")), options.Get("plain-http") == "true"
	options.Del("region")
	options.Del("plain-http")
	switch {
	case strings.Contains(address, "@"):
		return nil, errors.New("a store's keys do not go in its URL; give them as AWS_ACCESS_KEY_ID and " + SecretVariable)
	case s3utils.CheckValidBucketName(s.bucket) != nil:
		return nil, errors.New("a store's URL needs a bucket's name after its host, as in https://s3.eu-west-1.amazonaws.com/BUCKET")
	case len(options) > 0:
		return nil, errors.New("a store's URL has no options but region=REGION and plain-http=true")
	case u.Scheme == "http" && !plain:
		return nil, errors.New("nothing proves who answers at an http:// store; use https://, or add ?plain-http=true if its network is safe")
	}
	s.keys = credentials.NewFileAWSCredentials("", "")
	if id := os.Getenv("AWS_ACCESS_KEY_ID"); id != "" {
		s.keys = credentials.NewStaticV4(id, os.Getenv(SecretVariable), os.Getenv(SessionVariable))
	}
	s.secure, s.host, s.region = u.Scheme == "https", u.Host, region
	if keysAreEmpty() {
		return s, cmp.Or(s.connect(nil), ErrEmptyKeys)
	}
	if keys, err := s.keys.GetWithContext(nil); err != nil || keys.SecretAccessKey == "" { // the error may quote the file
		return nil, errors.New("there are no keys for the store; set AWS_ACCESS_KEY_ID and " + SecretVariable + ", or name a credentials file in AWS_SHARED_CREDENTIALS_FILE, which is UTF-8 with LF or CRLF as AWS's own tools need it")
	}
	return s, s.connect(nil)
}

// ErrEmptyKeys comes with a store, which works once the file has been filled.
var ErrEmptyKeys = errors.New("the store's credentials file is empty")

func keysAreEmpty() bool {
	home, _ := os.UserHomeDir() // without one, there is no such file
	name := cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), home+"/.aws/credentials")
	if file, err := os.Stat(name); err != nil || !file.Mode().IsRegular() || os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		return false
	}
	text, err := textfile.Read(name)
	return err == nil && len(bytes.TrimSpace(text)) == 0
}

// Through returns the same store, with connections of its own that wrap is given first. What that returns must time its writes.
func (s S3) Through(wrap func(*net.TCPConn) net.Conn) *S3 {
	s.connect(wrap) // it has taken these settings before
	return &s
}

func (s *S3) connect(wrap func(*net.TCPConn) net.Conn) (err error) {
	// A connection that is closed holds its port for a minute, and with thousands of those each new one costs a search.
	// So there is room for all that a relay's links can have in use at once.
	const mostIdle = 2048
	dialer := net.Dialer{Timeout: Patience}
	s.inOrderAt, s.seeks = new(atomic.Pointer[time.Time]), new(atomic.Pointer[bool])
	s.client, err = minio.NewCore(s.host, &minio.Options{
		Creds: s.keys, Secure: s.secure, Region: s.region, BucketLookup: minio.BucketLookupPath, MaxRetries: 1,
		Transport: genuineTransport{watchedTransport{&awaitingTransport{RoundTripper: &http.Transport{
			Proxy: http.ProxyFromEnvironment, TLSHandshakeTimeout: Patience,
			IdleConnTimeout: time.Minute, MaxIdleConnsPerHost: mostIdle, DisableCompression: true,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dialer.DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				if wrap == nil {
					return watchedConn{conn}, nil
				}
				return wrap(conn.(*net.TCPConn)), nil
			},
		}}}},
	})
	if err == nil { // or the library calls another of AWS's hosts than the URL has
		s.client.SetS3EnableDualstack(strings.Contains(s.host, ".dualstack."))
	}
	return err
}

func (s *S3) folder(camera string) string { return path.Join(s.prefix, camera, Version) + "/" }

// failed has the credentials file read again after an error, since that may have new keys.
// What the store lacks or forbids matches the error that a disk would give.
func (s *S3) failed(err error) error {
	if err != nil {
		s.keys.Expire()
	}
	if minio.ToErrorResponse(err).Code == "InvalidObjectState" {
		return kindOfError{ErrArchived, fs.ErrPermission}
	}
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusNotFound:
		return kindOfError{err, fs.ErrNotExist}
	case http.StatusForbidden:
		return kindOfError{err, fs.ErrPermission}
	}
	return err
}

// ErrArchived is a refusal of one piece, and not of the keys.
var ErrArchived = &Refusal{Status: http.StatusServiceUnavailable, Why: "that time is recorded, but the store has moved it to an archive class such as Glacier; restore it there first"}

type kindOfError struct {
	error
	kind error
}

func (e kindOfError) Unwrap() []error { return []error{e.error, e.kind} }

// Cameras implements Store.
func (s *S3) Cameras(ctx context.Context) ([]string, error) {
	return retry(ctx, func() ([]string, error) { return s.cameras(ctx) })
}

func (s *S3) cameras(ctx context.Context) (names []string, err error) {
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(s.prefix+"/", "/")}) {
		if object.Err != nil {
			return nil, s.failed(object.Err)
		}
		if strings.HasSuffix(object.Key, "/") {
			names = append(names, path.Base(object.Key))
		}
	}
	slices.Sort(names)
	return names, ctx.Err()
}

// Pieces implements Store.
func (s *S3) Pieces(ctx context.Context, camera string, from time.Time) iter.Seq2[Piece, error] {
	return func(yield func(Piece, error) bool) {
		folder := s.folder(camera)
		var marks []Piece // those that may be of pieces still to come
		last := minio.ObjectInfo{Key: folder + keyAt(from)}
		for length := s.firstPage(); ; length = s.nextPage() {
			objects, err := s.page(ctx, folder, last.Key, length)
			if err != nil {
				yield(Piece{}, err)
				return
			}
			if len(objects) > shortestPage {
				s.inOrderAt.Store(new(time.Now()))
			}
			for _, object := range objects {
				p, ok := ParseKey(strings.TrimPrefix(object.Key, folder))
				if marked, isMark := parseMark(strings.TrimPrefix(object.Key, folder)); isMark {
					marks = append(slices.DeleteFunc(marks, func(m Piece) bool { return marked.Start.Sub(m.Start) >= redated }), marked)
				}
				p.Unchecked, last = last.Size > 0 && last.Key == strings.TrimSuffix(object.Key, ".mp4")+uncheckedSuffix, object
				if p.Size = object.Size; ok && !slices.ContainsFunc(marks, p.hiddenBy) && !yield(p, nil) {
					return
				}
			}
			if len(objects) < length {
				return
			}
		}
	}
}

// SetAside has Pieces pass over one, whether or not the store has it yet. It deletes nothing.
func (s *S3) SetAside(ctx context.Context, camera string, p Piece) error {
	return s.put(ctx, s.folder(camera)+p.AsideKey(), []byte(AsideText), minio.PutObjectOptions{})
}

// Open implements Store.
func (s *S3) Open(ctx context.Context, camera string, p Piece) (io.ReadCloser, error) {
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.folder(camera)+p.Key(), minio.GetObjectOptions{})
	return body, s.failed(err)
}

// Put returns nil once the store has confirmed a piece, which it checks against the sums that go with it.
func (s *S3) Put(ctx context.Context, camera string, p Piece, data []byte) error {
	return s.put(ctx, s.folder(camera)+p.Key(), data, minio.PutObjectOptions{})
}

// trialKey is in a camera's folder, and is written to learn whether the store has conditional writes.
const trialKey = "conditional-write"

// PutIfAbsent is Put, but fails rather than replace a copy that the store has.
// Some stores ignore that condition in silence. They are sent no piece, and the error is [errors.ErrUnsupported].
func (s *S3) PutIfAbsent(ctx context.Context, camera string, p Piece, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	for range 2 {
		switch err := s.put(ctx, s.folder(camera)+trialKey, []byte("\n"), options); {
		case minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed:
			return s.put(ctx, s.folder(camera)+p.Key(), data, options)
		case minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented:
			return errors.ErrUnsupported
		case err != nil:
			return err
		}
	}
	return errors.ErrUnsupported
}

func (s *S3) put(ctx context.Context, key string, data []byte, options minio.PutObjectOptions) error {
	return s.putFrom(ctx, key, section(data), options)
}

func (s *S3) putFrom(ctx context.Context, key string, file *io.SectionReader, options minio.PutObjectOptions) error {
	weak, strong := md5.New(), sha256.New()
	if _, err := io.Copy(io.MultiWriter(weak, strong), rewound(file)); err != nil {
		return err
	}
	options.ContentType, options.DisableContentSha256 = cmp.Or(options.ContentType, "video/mp4"), true // for the sum of the whole, and not of each chunk
	_, err := retry(ctx, func() (minio.UploadInfo, error) {
		return s.client.PutObject(ctx, s.bucket, key, rewound(file), file.Size(),
			base64.StdEncoding.EncodeToString(weak.Sum(nil)), hex.EncodeToString(strong.Sum(nil)), options)
	})
	return s.failed(err)
}

// Size returns that of the store's copy of a piece, or -1 if it has none now.
func (s *S3) Size(ctx context.Context, camera string, p Piece) (int64, error) {
	object, err := retry(ctx, func() (minio.ObjectInfo, error) {
		return s.client.StatObject(ctx, s.bucket, s.folder(camera)+p.Key(), minio.StatObjectOptions{})
	})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		return -1, nil
	}
	return object.Size, s.failed(err)
}
