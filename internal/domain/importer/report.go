package importer

import (
	"cmp"
	"fmt"
	"slices"

	"ringstore/internal/domain/object"
)

// The kinds of a Finding are the JSON names of their counts.
const (
	kindFailed      = "failed"
	kindConflicting = "conflicting"
	kindMissing     = "missing"
	kindDifferent   = "different"
	kindVanished    = "changed_during_run"
	kindExtra       = "absent_at_source"
)

// maxFindingCount keeps a Progress with the longest names within the size of a record.
const maxFindingCount = 20

var kindsBySeverity = []string{kindFailed, kindConflicting, kindMissing, kindDifferent, kindVanished, kindExtra}

// CountProblems returns the number of versions that the source has, and that the bucket lacks or holds differently for no intended reason.
func (c *Counts) CountProblems() int64 { return c.Failed + c.Conflicting + c.Missing + c.Different }

// CountDifferences adds the versions that only the bucket has.
func (c *Counts) CountDifferences() int64 { return c.CountProblems() + c.Extra }

func (c *Counts) listFields() []*int64 {
	return []*int64{
		&c.Failed, &c.Conflicting, &c.Missing, &c.Different, &c.Vanished, &c.Extra,
		&c.KeyCount, &c.ByteCount, &c.Imported, &c.Unverified, &c.Unchanged, &c.Updated, &c.Deleted,
	}
}

// addReport leaves the Findings of earlier copies of r unchanged.
func (r *Report) addReport(other Report) {
	added := other.Counts.listFields()
	for index, count := range r.Counts.listFields() {
		*count += *added[index]
	}
	if len(other.Findings) == 0 {
		return
	}
	r.Findings = slices.Concat(r.Findings, other.Findings)
	slices.SortStableFunc(r.Findings, func(a, b Finding) int {
		return cmp.Compare(slices.Index(kindsBySeverity, a.Kind), slices.Index(kindsBySeverity, b.Kind))
	})
	r.Findings = r.Findings[:min(len(r.Findings), maxFindingCount)]
}

// makeFindingReport counts one version. cause may be nil.
func makeFindingReport(kind, name string, id object.VersionID, cause error) Report {
	finding := Finding{Kind: kind, Name: truncateText(name, 1024), VersionID: truncateText(string(id), 128)}
	if cause != nil {
		finding.Message = truncateText(fmt.Sprint(cause), 400)
	}
	report := Report{Findings: []Finding{finding}}
	*report.Counts.listFields()[slices.Index(kindsBySeverity, kind)] = 1
	return report
}

func truncateText(text string, maxSize int) string { return text[:min(len(text), maxSize)] }
