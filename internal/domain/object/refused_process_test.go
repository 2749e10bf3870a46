package object

import (
	"testing"

	"ringstore/internal/transport/rpc"
)

func TestRefusalOfRevokedProcessIsUnavailability(t *testing.T) {
	t.Parallel()
	refusal := rpc.Errorf(rpc.CodeForbidden, "the credentials of gateway-1 are revoked")
	for _, err := range []error{convertError(refusal, CodeSlowDown), convertCommitError(refusal), convertReadError(refusal)} {
		checkCode(t, err, CodeServiceUnavailable)
	}
}
