package admin

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

func TestNoReplacementStageHasShortLivedCertificate(t *testing.T) {
	directory := t.TempDir()
	previousPath, nextPath := filepath.Join(directory, AuthorityFileName), filepath.Join(directory, "next.pem")
	credentialsPath := filepath.Join(directory, "node.pem")
	previous := testutil.MustSucceed(pki.NewAuthority("test"))
	previous.Lifetime = time.Hour
	credentials := testutil.MustSucceed(previous.Issue(rpc.NodePeer(1)))
	testutil.RequireNoError(t, errors.Join(previous.Save(previousPath), credentials.Save(credentialsPath)))

	for _, authorityPath := range []string{"", nextPath} {
		if _, err := WriteReplacementStages(authorityPath, nextPath, credentialsPath); err == nil {
			t.Errorf("previous_authority_path=%q was accepted for a certificate of lifetime=1h", authorityPath)
		}
	}
	for index, path := range testutil.MustSucceed(WriteReplacementStages(previousPath, nextPath, credentialsPath)) {
		stage := testutil.MustSucceed(pki.LoadCredentials(path))
		hasPreviousIssuer := stage.CheckIssuer(previous) == nil
		if stage.ExpiresAt().Sub(credentials.ExpiresAt()) < pki.DefaultLifetime/2 || hasPreviousIssuer != (index == 0) ||
			stage.IsReplacingAuthority() != (index < 2) {
			t.Errorf("stage=%d has expires_at=%v has_previous_issuer=%t is_replacing=%t",
				index+1, stage.ExpiresAt(), hasPreviousIssuer, stage.IsReplacingAuthority())
		}
	}
}
