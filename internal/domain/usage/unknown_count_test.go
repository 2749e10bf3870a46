package usage

import (
	"errors"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/repair"
)

type fakeReporter struct {
	repair.Reporter
	onReport func(controlapi.Report) error
}

func (f fakeReporter) Report(report controlapi.Report) error { return f.onReport(report) }

func TestBucketThatWasNeverCountedIsNotReportedEmpty(t *testing.T) {
	m, reportCount := catalogtest.NewMap(catalogtest.Options{}), 0
	dependencies := Dependencies{
		Environment: catalog.Environment{Runtime: sched.System{}},
		GetUsage:    func(catalog.BucketID) (listing.Usage, error) { return listing.Usage{}, errors.New("no quorum") },
		Controller: fakeReporter{onReport: func(report controlapi.Report) error {
			reportCount++
			if buckets := report.ObjectCounts.Buckets; len(buckets) > 0 {
				t.Errorf("reported_counts=%v, expected none", buckets)
			}
			return nil
		}},
	}
	var failureCount int
	for node := range m.AllNodes() {
		if _, err := (&objectCounter{Dependencies: dependencies, node: node.ID}).RunStep(m); err != nil {
			failureCount++
		}
	}
	if reportCount == 0 || failureCount == 0 {
		t.Errorf("report_count=%d failure_count=%d, expected both above 0", reportCount, failureCount)
	}
}
