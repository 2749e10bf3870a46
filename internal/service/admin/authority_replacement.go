package admin

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"ringstore/internal/transport/pki"
)

// minStageValidity is the validity that stage 1 needs, because nothing renews a certificate during a replacement.
const minStageValidity = 30 * 24 * time.Hour

// WriteReplacementStages writes the stages of pki.Credentials.PlanReplacement to credentialsPath.1 and so
// on, and returns their paths. It creates the authority at authorityPath unless that file exists.
// previousAuthorityPath may be empty if the certificate is valid for minStageValidity.
func WriteReplacementStages(previousAuthorityPath, authorityPath, credentialsPath string) (paths []string, err error) {
	credentials, err := pki.LoadCredentials(credentialsPath)
	if err != nil {
		return nil, err
	}
	authority, err := pki.LoadAuthority(authorityPath)
	if errors.Is(err, fs.ErrNotExist) {
		if authority, err = pki.NewAuthority(credentials.ClusterID()); err == nil {
			err = authority.Save(authorityPath)
		}
	}
	if err != nil {
		return nil, err
	}
	stages, err := credentials.PlanReplacement(authority)
	if err == nil {
		err = renewFirstStage(stages[0], previousAuthorityPath)
	}
	if err != nil {
		return nil, fmt.Errorf("credentials=%q: %w", credentialsPath, err)
	}
	for index, stage := range stages {
		paths = append(paths, fmt.Sprintf("%s.%d", credentialsPath, index+1))
		if err := stage.Save(paths[index]); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// renewFirstStage gives stage a certificate for pki.DefaultLifetime if its own expires within minStageValidity.
func renewFirstStage(stage *pki.Credentials, previousAuthorityPath string) error {
	if time.Until(stage.ExpiresAt()) >= minStageValidity {
		return nil
	}
	if previousAuthorityPath == "" {
		return fmt.Errorf(`the certificate has expires_at=%v, and could expire in stage 1: pass --config with a file whose key "authority" `+
			"names the current authority.pem", stage.ExpiresAt())
	}
	previous, err := pki.LoadAuthority(previousAuthorityPath)
	if err != nil {
		return err
	}
	return stage.Renew(previous.WithNonce(stage.Nonce()).MakeSigner(stage.Peer()))
}
