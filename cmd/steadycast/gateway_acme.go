package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/steadycast/steadycast/internal/camera/gateway"
	"github.com/steadycast/steadycast/internal/server/acme"
)

// acmeFlags are server.Config.ACME, which says what they gain and why they are off.
type acmeFlags struct {
	acme.Config `embed:""`
}

func (f acmeFlags) check(certFile string) error {
	if f.On() && certFile != "" {
		return errors.New("--acme gets the certificate that --tls-cert would give; give one of the two")
	}
	return f.Check()
}

// start gives a gateway its certificates, which are kept under the user's state directory, in a folder for each first name.
func (f acmeFlags) start(c *gateway.Config, log *slog.Logger) (stop func(), _ error) {
	secret := cmp.Or(c.Secrets...)
	if !f.On() || secret.Validate() != nil { // which the gateway refuses, in its own words
		return func() {}, nil
	}
	home, err := userStateDir()
	if err != nil {
		return nil, fmt.Errorf("--acme has nowhere to keep certificates; set XDG_STATE_HOME: %w", err)
	}
	name, _ := acme.ParseName(f.Names[0]) // which check has tried
	root := filepath.Join(home, "steadycast", "certificates")
	folders, _ := os.ReadDir(root) // there are none at the first start
	var former []string
	for _, folder := range folders {
		if folder.Name() != name {
			former = append(former, filepath.Join(root, folder.Name()))
		}
	}
	keeper, err := acme.Start(f.Config, secret, filepath.Join(root, name), log, former...)
	if err != nil {
		return nil, err
	}
	c.Certificates = &gateway.Certificates{Get: keeper.GetCertificate, Status: keeper.Status, Listen: f.Listen, Challenges: keeper.Challenges(nil)}
	return keeper.Close, nil
}
