package whip

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
)

// transferring marks the context of a Transfer, which must not take the connections that offers and renewals wait for.
type transferring struct{}

// Transfer makes a request whose body, or whose answer's, may take minutes. Only ctx ends it.
func (d *Dialer) Transfer(ctx context.Context, method, target, token string, header http.Header, body io.Reader, size int) (*http.Response, error) {
	request, err := http.NewRequestWithContext(context.WithValue(ctx, transferring{}, true), method, target, body)
	if err != nil {
		return nil, err
	}
	if request.Header, request.ContentLength = header, int64(size); token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	return d.http.Transport.RoundTrip(request)
}

// ProblemOf reads a refusal, or returns false if it is no relay's.
func ProblemOf(response *http.Response) (p Problem, ok bool) {
	err := json.NewDecoder(io.LimitReader(response.Body, MaxSDP)).Decode(&p)
	return p, err == nil && p.Error != ""
}

// Paced returns a reader that passes on only as much as await grants, of the bytes that are ready.
func Paced(r io.Reader, await func(ready int) (int, error)) io.Reader {
	return paced{bufio.NewReaderSize(r, 32<<10), await}
}

type paced struct {
	from  *bufio.Reader
	await func(ready int) (int, error)
}

func (p paced) Read(b []byte) (int, error) {
	if _, err := p.from.Peek(1); err != nil || len(b) == 0 {
		return 0, err
	}
	n, err := p.await(min(len(b), p.from.Buffered()))
	if err != nil {
		return 0, err
	}
	return p.from.Read(b[:n])
}
