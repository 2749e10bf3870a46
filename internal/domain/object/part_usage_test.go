package object

import (
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// The gateway loses all updates after its first, as in a crash.
func TestInterruptedPartIsNeverUncounted(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		const partSize = 100
		uploadID, updateCount := f.createUpload(checksum.None), 0
		f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name != "register.update" {
				return 0, false
			}
			updateCount++
			return 0, updateCount > 1
		}
		_, err := f.gateway.UploadPart(UploadPartInput{
			Target: f.target, UploadID: uploadID, PartNumber: 1, Payload: makePayload(f.makeData(partSize)),
		})
		checkCode(t, err, CodeServiceUnavailable)
		f.checkUploads([]string{uploadID}, partSize)
	})
}

// cancelingAuthorizer cancels its request after one commit.
type cancelingAuthorizer struct {
	registertest.Authorizer
	checkCount int
}

func (a *cancelingAuthorizer) CheckCanceled() error {
	a.checkCount++
	if a.checkCount > 1 {
		return newError(CodeSlowDown, "the request is canceled")
	}
	return nil
}

func TestRefusalOfCountedPartHasUnknownOutcome(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		input := UploadPartInput{Target: f.target, UploadID: f.createUpload(checksum.None), PartNumber: 1, Payload: makePayload(f.makeData(1))}
		input.Authorizer = &cancelingAuthorizer{}
		_, err := f.gateway.UploadPart(input)
		checkCode(t, err, CodeServiceUnavailable)
		f.checkUploads([]string{input.UploadID}, 1)
	})
}
