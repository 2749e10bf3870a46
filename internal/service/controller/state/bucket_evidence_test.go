package state_test

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
)

// reportEvidence reports whether evidence has needed a command.
func reportEvidence(d *statetest.Driver, document string, evidence ...catalog.BucketEvidence) bool {
	report := &controlapi.EvidenceReport{Evidence: evidence, VersioningDocument: []byte(document)}
	reduced := d.ReduceReport(1, &controlapi.Report{Evidence: report})
	if reduced != nil {
		d.Execute(state.Command{Node: 1, Report: reduced}, 0)
	}
	return reduced != nil
}

func startLink(d *statetest.Driver, bucket catalog.BucketID) {
	link := makeImportStart(bucket, "address")
	link.ChangeImport.Start.Link = &catalog.Link{ID: "link"}
	d.Administer(link, 0)
}

func TestEvidenceRepeatsLostChanges(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	tenant := d.CreateTenant("studio")
	buckets := []catalog.BucketID{d.CreateBucket(tenant, "imported"), d.CreateBucket(tenant, "linked-1"), d.CreateBucket(tenant, "linked-2")}
	d.Administer(makeImportStart(buckets[0], "address"), 0)
	startLink(d, buckets[1])
	startLink(d, buckets[2])
	backup := d.Snapshot().Encode()
	var evidence []catalog.BucketEvidence
	for _, bucket := range buckets {
		d.Administer(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: bucket, Finishes: true}}, 0)
		evidence = append(evidence, catalog.BucketEvidence{Bucket: bucket}, d.Map().FindBucket(bucket).DescribeImport())
	}
	restoreUnconfirmed(d, backup, time.Hour)
	if !reportEvidence(d, "enabled", evidence...) || reportEvidence(d, "other", evidence...) {
		t.Error("expected a command for the first report only")
	}
	for _, id := range buckets {
		bucket := confirmBucket(d, id)
		if document := bucket.Configurations[catalog.VersioningDocument]; bucket.Import.IsOpen() || !bytes.Equal(document, []byte("enabled")) {
			t.Errorf("import=%+v versioning=%q, expected a finished import and the reported document", bucket.Import, document)
		}
	}
	if targets := d.Map().ListActiveTargets(); len(targets) != 0 {
		t.Errorf("target_count=%d, expected no queue of an ended link", len(targets))
	}
}

func TestEvidenceOfAbortedLinkEndsNoLaterOne(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	bucket := createImportedBucket(d)
	startLink(d, bucket)
	d.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: bucket}}, 0)
	aborted := d.Map().FindBucket(bucket).DescribeImport()
	d.Administer(controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Bucket: bucket}}, 0)
	startLink(d, bucket)
	if reportEvidence(d, "", aborted) {
		t.Errorf("evidence=%+v has changed the later link", aborted)
	}
}
