package simulation

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
)

// The emptiness check of DeleteBucket follows this change, and would miss a write that becomes chosen later.
func TestDeletionWaitsForWriteWithUnknownOutcome(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.dropRequests("register.accept")
	s.runTask(func() {
		put := s.requireCode(s.putObject(s.key, 100, object.PutInput{}), object.CodeServiceUnavailable)
		setState := func(state catalog.BucketState) error {
			_, err := s.setBucketState(s.key.Bucket(), s.current.FindBucket(s.key.Bucket()).Revision, state)
			return err
		}
		if err := setState(catalog.BucketDeleting); !errors.Is(err, controlapi.ErrNotInForce) {
			t.Errorf("error=%v, expected ErrNotInForce while the write is undecided", err)
		}
		s.dropRequests("")
		if !waitUntil(s, time.Minute, func() bool { return setState(catalog.BucketActive) == nil && setState(catalog.BucketDeleting) == nil }) {
			t.Error("the repeated change has not returned")
		}
		chosenAt := put.chosenAt
		s.dropRequests("register.fetch")
		if waitUntil(s, time.Minute, func() bool { return put.chosenAt != chosenAt }) {
			t.Error("the write was chosen after the change had returned")
		}
	})
}
