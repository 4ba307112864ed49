package share

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/signin"
)

const (
	// mostLinks is how many one person may have that have not expired, revoked ones included.
	mostLinks = 200
	// mostEntries bounds a person's list, which also has those that were never made.
	mostEntries = 5 * mostLinks
	// Patience is how long the store has for a request. A page waits a little longer.
	Patience = 3500 * time.Millisecond

	grantFile, revokedFile, unmadeFile = "grant.json", "revoked.json", "unmade.json"
)

var (
	// ErrStore is wrapped by a failure of the store. Its own words are only for the log.
	ErrStore = errors.New("the store does not answer as it should; try again, or see the relay's log")
	// ErrTooMany is why a person can make no further link.
	ErrTooMany = fmt.Errorf("you have %d links that have not expired, which is the limit", mostLinks)
	errCrowded = fmt.Errorf("the links that you asked for at the same moment would pass the limit of %d; try again", mostLinks)

	linkID = regexp.MustCompile(`^[0-9a-f]{32}$`)
)

// Shell is what Links need of their relay.
type Shell struct {
	Store    Store
	Groups   func() signin.Groups
	Revokes  func(token.Pass) bool // by an operator's word
	Complain func(error)           // of the store
}

func (s Shell) failed(err error) error { return Explain(err, s.Complain) }

// Links makes, lists, checks and revokes them. Run must be running.
type Links struct {
	// Secrets, if they are set before any call, mark new links, so that no flood of made-up ones keeps those waiting.
	Secrets token.Secrets

	shell  Shell
	leases leases
}

// NewLinks calls the store only when it is asked something.
func NewLinks(shell Shell) *Links {
	l := &Links{shell: shell}
	l.leases.init(l.look)
	return l
}

// Link is one as its maker and its holder are told of it.
type Link struct {
	ID string `json:"id"`
	Terms
	Maker   string `json:"maker"`
	Revoked bool   `json:"revoked"`
	// Token is the link's text. It is stored nowhere, and so is given only as the link is made.
	Token string `json:"token,omitempty"`
}

// standing is what the store says of a link.
type standing struct {
	grant   *Grant // nil if it has none
	revoked bool
}

func folderOf(id string) string { return "links/v1/" + id }

func makersFolder(name string) string {
	return fmt.Sprintf("makers/v1/%.16x", sha256.Sum256([]byte(name)))
}

// look learns of the grant and of its revocation from one listing, so a store that has lost sight of the one has lost the other too.
// It reads the grant unless that is given, since none changes.
func (l *Links) look(ctx context.Context, id string, known *Grant) (standing, error) {
	files, err := l.shell.Store.List(ctx, folderOf(id), "", 10)
	if err != nil || !slices.Contains(files, grantFile) || slices.Contains(files, unmadeFile) {
		return standing{}, l.shell.failed(err)
	}
	if known == nil {
		grant, err := read[Grant](ctx, l.shell.Store, folderOf(id)+"/"+grantFile)
		if err != nil {
			return standing{revoked: slices.Contains(files, revokedFile)}, l.shell.failed(err)
		}
		known = &grant
	}
	return standing{known, slices.Contains(files, revokedFile)}, nil
}

func (l *Links) describe(id string, s standing) Link {
	return Link{ID: id, Terms: s.grant.Terms, Maker: s.grant.Maker.Name, Revoked: s.revoked || l.shell.Revokes(s.grant.holder(id))}
}

// Make returns a link once the store has it. If it fails, nobody has the text of whatever was written.
func (l *Links) Make(ctx context.Context, by token.Pass, terms Terms) (Link, error) {
	grant, err := grantFor(terms, by, l.shell.Groups(), time.Now())
	if err != nil {
		return Link{}, err
	}
	whole, cancel := context.WithTimeout(ctx, Patience*4/3) // for the second count too
	defer cancel()
	ctx, cancel = context.WithTimeout(whole, Patience)
	defer cancel()
	if err := l.hasAtMost(ctx, by.Subject, mostLinks-1); err != nil {
		return Link{}, err
	}
	text := token.NewLink()
	if len(l.Secrets) > 0 && l.Secrets[0] != "" {
		text = l.Secrets[0].MarkedLink()
	}
	id, _ := token.LinkID(text)
	// The maker's list comes last, so that a failure leaves nothing there that counts toward the limit unseen.
	err = write(ctx, l.shell.Store, folderOf(id)+"/"+grantFile, grant)
	if err == nil {
		err = write(ctx, l.shell.Store, fmt.Sprintf("%s/%013d-%s.json", makersFolder(by.Subject), grant.Expires.UnixMilli(), id), versioned{version})
	}
	if err != nil {
		return Link{}, l.shell.failed(err)
	}
	// Each request counts again after its own entry. The last of several at once sees them all, on whichever relays they are.
	if err := l.hasAtMost(whole, by.Subject, mostLinks); err != nil {
		return Link{}, l.unmake(ctx, id, err)
	}
	link := l.describe(id, standing{grant: &grant})
	link.Token = text
	return link, nil
}

// unmake takes back a link whose second count has failed, and returns what its maker is told.
func (l *Links) unmake(ctx context.Context, id string, why error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), Patience)
	defer cancel()
	if err := write(ctx, l.shell.Store, folderOf(id)+"/"+unmadeFile, versioned{version}); err != nil {
		return l.shell.failed(err)
	}
	if why == ErrTooMany {
		return errCrowded
	}
	return why
}

// hasAtMost returns ErrTooMany if a person has more links. It counts only the entries that have a grant.
func (l *Links) hasAtMost(ctx context.Context, maker string, most int) error {
	ids, err := l.idsOf(ctx, maker)
	switch {
	case err != nil || len(ids) <= most:
		return err
	case len(ids) == mostEntries: // any further one would be neither listed nor counted
		return ErrTooMany
	}
	made, _, err := ReadEach(ctx, ids, func(ctx context.Context, id string) (bool, error) {
		s, err := l.look(ctx, id, &Grant{})
		return s.grant != nil, err
	})
	if len(slices.DeleteFunc(made, func(made bool) bool { return !made })) > most {
		return ErrTooMany
	}
	return err
}

// idsOf returns those of a person's links that have not expired.
func (l *Links) idsOf(ctx context.Context, maker string) (ids []string, _ error) {
	keys, err := l.shell.Store.List(ctx, makersFolder(maker), fmt.Sprintf("%013d", time.Now().UnixMilli()), mostEntries)
	for _, key := range keys {
		if _, id, _ := strings.Cut(strings.TrimSuffix(key, ".json"), "-"); linkID.MatchString(id) {
			ids = append(ids, id)
		}
	}
	return ids, l.shell.failed(err)
}

// mayManage reports whether a Pass may list and revoke a person's links.
func mayManage(pass token.Pass, maker string) bool {
	return pass.Operate || pass.Person != nil && pass.Subject == maker
}

// Listing is a person's links that have not expired, the first to do so first.
type Listing struct {
	Links []Link `json:"links"`
	// Unreadable has the IDs of those that this relay cannot read, and that have not been revoked. Another relay may honour them.
	Unreadable []string `json:"unreadable,omitempty"`
}

// List returns a person's links.
func (l *Links) List(ctx context.Context, by token.Pass, maker string) (Listing, error) {
	if !mayManage(by, maker) {
		return Listing{}, fmt.Errorf("%w: only their maker and operators can list links", ErrForbidden)
	}
	listing, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	ids, err := l.idsOf(listing, maker)
	if err != nil {
		return Listing{}, err
	}
	links, unreadable, err := ReadEach(ctx, ids, func(ctx context.Context, id string) (Link, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*Patience)
		defer cancel()
		switch s, err := l.look(ctx, id, nil); {
		case s.grant != nil:
			return l.describe(id, s), nil
		case s.revoked:
			return Link{}, nil
		default:
			return Link{}, err
		}
	})
	return Listing{slices.DeleteFunc(links, func(link Link) bool { return link.ID == "" }), unreadable}, err
}

// lookToRevoke is look, but for a grant that cannot be read it returns one that has only its maker, if that is who asks.
func (l *Links) lookToRevoke(ctx context.Context, by token.Pass, id string) (standing, error) {
	s, err := l.look(ctx, id, nil)
	if err != ErrUnreadable {
		return s, err
	}
	s.grant = &Grant{}
	own, err := l.idsOf(ctx, by.Subject)
	if slices.Contains(own, id) {
		s.grant.Maker.Name = by.Subject
	}
	return s, err
}

// Revoke returns nil once the store has the revocation. If it fails, the link may be revoked or not.
func (l *Links) Revoke(ctx context.Context, by token.Pass, id string) (Link, error) {
	if by.Person == nil && !by.Operate {
		return Link{}, fmt.Errorf("%w: only its maker and operators can revoke a link", ErrForbidden)
	}
	if !linkID.MatchString(id) {
		return Link{}, fmt.Errorf("%w: a link's ID is 32 hexadecimal digits", ErrNotFound)
	}
	// A store that is just quick enough to keep a link working must be able to end it too. Each step has two requests.
	looking, cancel := context.WithTimeout(ctx, 2*leaseLife)
	defer cancel()
	s, err := l.lookToRevoke(looking, by, id)
	if err != nil {
		return Link{}, err
	}
	ctx, cancel = context.WithTimeout(ctx, 2*leaseLife)
	defer cancel()
	if s.grant == nil || !mayManage(by, s.grant.Maker.Name) {
		return Link{}, fmt.Errorf("%w: you have no link with that ID", ErrNotFound)
	}
	revocation, _ := json.Marshal(struct {
		versioned
		By string    `json:"by"`
		At time.Time `json:"at"`
	}{versioned{version}, by.Subject, time.Now().UTC()})
	if err := l.shell.Store.PutOnce(ctx, folderOf(id)+"/"+revokedFile, revocation); err != nil {
		return Link{}, l.shell.failed(err)
	}
	s.revoked = true
	l.leases.note(id, s, time.Now())
	return l.describe(id, s), nil
}

// Check returns what a link's text allows now. The caller must still ask whether an operator has revoked that.
func (l *Links) Check(ctx context.Context, text string) (token.Pass, error) {
	id, whole := token.LinkID(text)
	if !whole {
		return token.Pass{}, ErrCutShort
	}
	if err := l.leases.await(ctx, id, l.Secrets.MadeLink(text)); err != nil {
		return token.Pass{}, err
	}
	return l.current(id)
}

func (l *Links) current(id string) (token.Pass, error) {
	switch s, err := l.leases.use(id); {
	case err != nil:
		return token.Pass{}, err
	case s.revoked:
		return token.Pass{}, ErrRevoked
	default:
		return s.grant.pass(id, l.shell.Groups(), time.Now())
	}
}

// Lapsed returns why the Pass of a link no longer holds, or nil. It never waits. Whoever uses a Pass must call it every few seconds.
func (l *Links) Lapsed(pass token.Pass) error {
	now, err := l.current(pass.ID)
	if err != nil || len(pass.Watch) > 0 {
		return err
	}
	if pass.Link.Opens != nil && now.Link.Opens == nil || len(now.Findings) < len(pass.Findings) {
		return ErrOrphaned
	}
	return nil
}

// Describe returns the link of a Pass.
func (l *Links) Describe(pass token.Pass) (Link, error) {
	s, err := l.leases.use(pass.ID)
	if err != nil {
		return Link{}, err
	}
	return l.describe(pass.ID, s), nil
}

// Run keeps asking the store about the links that are in use, until ctx ends.
func (l *Links) Run(ctx context.Context) { l.leases.run(ctx) }
