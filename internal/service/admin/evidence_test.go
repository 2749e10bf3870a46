package admin

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

func TestLocationCountsTheIncompleteKindWithTheLowerMargin(t *testing.T) {
	for _, testCase := range []struct{ replicaCount, fragmentCount, expectedCount int }{
		{3, 12, 12}, {1, 10, 1}, {2, 10, 2}, {2, 8, 8}, {3, 11, 11}, {2, 12, 2}, {0, 8, 0}, {1, 7, 7},
	} {
		var location ObjectLocation
		location.recordCopyCount(ring.Hot, testCase.replicaCount)
		location.recordCopyCount(ring.Cold, testCase.fragmentCount)
		if location.VerifiedCopyCount != testCase.expectedCount {
			t.Errorf("%+v: verified_copies=%d", testCase, location.VerifiedCopyCount)
		}
	}
}

func TestUnconfirmedCatalogDoesNotImproveTheHealth(t *testing.T) {
	if report := Assess(&controlapi.Status{Revision: 1, IsUnconfirmed: true}, catalog.NewMap()); report.Health != HealthCritical {
		t.Errorf("health=%v, expected critical", report.Health)
	}
}

func TestReportNamesThePartitionsThatHaveLostTheirQuorum(t *testing.T) {
	var report Report
	report.addLostQuorums([]Partition{{ID: 7, HasQuorum: true, PossibleLoss: register.LossAnyRecord}})
	if !slices.Equal(report.LostPartitions, []ring.PartitionID{7}) {
		t.Errorf("lost_partitions=%v, expected hot/7", report.LostPartitions)
	}
}

func TestRemovalQuerySelectsEveryBucketOfItsName(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 1})
	deleted := *m.FindBucket(catalogtest.HotBucket)
	recreated := deleted
	deleted.State, recreated.ID = catalog.BucketDeleted, 1000
	m = catalogtest.Apply(m, catalog.Delta{Buckets: []*catalog.Bucket{&deleted, &recreated}})
	queries := testutil.MustSucceed(RemovalQuery{Bucket: deleted.Name, Key: "key", Limit: 1}.resolveNames(m))
	if len(queries) != 2 || queries[0].Key.Bucket() != deleted.ID || queries[1].Key.Bucket() != recreated.ID {
		t.Errorf("queries=%+v, expected one for each bucket", queries)
	}
}

func TestRevokedNodeNeedsNoDaemon(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 1})
	revoked := *m.FindNode(1)
	revoked.IsRevoked = true
	if needsDaemon(m, &revoked) || !needsDaemon(m, m.FindNode(2)) {
		t.Error("expected a daemon only for the node that is not revoked")
	}
}
