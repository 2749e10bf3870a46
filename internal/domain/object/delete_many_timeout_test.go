package object

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
)

// slowRefusalAuthorizer fails as a partition without a quorum does.
type slowRefusalAuthorizer struct{ runtime sched.Runtime }

func (a slowRefusalAuthorizer) Authorize(*catalog.Map) (catalog.Access, error) {
	a.runtime.Sleep(15 * time.Second)
	return catalog.Access{}, &Error{Code: CodeServiceUnavailable}
}

func TestDeleteManyEndsWhileKeysAreUnavailable(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		runtime, template := f.gateway.runtime, f.makeDeletions(f.putVersions(1, 0))[0].Input
		deletions := make([]Deletion, 1000)
		for index := range deletions {
			deletions[index].Input.Target = Target{Bucket: template.Bucket, Name: fmt.Sprint(index), Authorizer: slowRefusalAuthorizer{runtime}}
		}
		startedAt := runtime.Now()
		f.gateway.DeleteMany(deletions)
		if elapsed := runtime.Now().Sub(startedAt); elapsed > 3*deleteRetryTimeout {
			t.Errorf("elapsed=%v, expected at most %v", elapsed, 3*deleteRetryTimeout)
		}
		checkCode(t, deletions[999].Err, CodeSlowDown)
	})
}
