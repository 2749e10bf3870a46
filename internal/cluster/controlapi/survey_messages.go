package controlapi

import (
	"cmp"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file survey_messages.go -io=false -tests=false
//msgp:limit arrays:4096 maps:64
//msgp:vartuple IncompleteCounts Survey SurveyReport SurveyExchange SurveyList

const (
	// SurveyInterval is the period, in cluster time, of the surveys that no event has caused.
	SurveyInterval = 7 * 24 * time.Hour
	// MaxSurveyListLength is the limit of each list of a SurveyExchange.
	MaxSurveyListLength = 4096
)

// ExchangeSurveysMethod commits the valid reports, and then returns the queried surveys in order.
var ExchangeSurveysMethod = rpc.NewMethod[SurveyExchange, SurveyList](
	rpc.ControllerMethods+40, "control.exchange_surveys", rpc.RoleNode|rpc.RoleAdmin)

// IncompleteCounts holds numbers of objects that some primary lacks. Degraded includes the unavailable ones.
type IncompleteCounts struct{ Misplaced, Degraded, Lost int64 }

// Survey is the controllers' evidence on the redundancy of one partition: the result of the latest comparison of all
// its records with the copies on its devices. Its field names are part of the disk format.
type Survey struct {
	// Epoch and LossSum are the placement epoch and the ComputeLossSum for which the evidence holds. Epoch is 0 if none does.
	Epoch   ring.Epoch
	LossSum uint64
	// Sequence increases with each result and each request, so that a survey from before either is refused.
	Sequence uint32
	// SurveyedAt is a cluster time in Unix milliseconds.
	SurveyedAt int64
	// Incomplete is kept up to date by Writer. It stays when the evidence becomes obsolete, until the next result.
	Incomplete IncompleteCounts
	// Writer identifies the daemon process that has counted Incomplete, and holds the keys of those objects.
	Writer uint64
	// IsOfNextList means that the verification of a move has found every copy on the next list.
	IsOfNextList bool
	// IsRequested means that an administrator has asked for a new survey.
	IsRequested bool
	// ComparedAt is the cluster time of the latest SurveyRecordsCompared or, before the first, the SurveyedAt of an earlier
	// survey. It is 0 before rpc.ClusterVersion3.
	ComparedAt int64
}

// GetComparedAt returns the cluster time after which a weekly slot makes a comparison of the records due, or 0 without a survey.
func (s *Survey) GetComparedAt() int64 { return cmp.Or(s.ComparedAt, s.SurveyedAt) }

// ComputeLossSum increases whenever a device that should store copies of placement may have lost some.
func ComputeLossSum(m *catalog.Map, placement ring.Placement) (sum uint64) {
	for _, list := range []ring.List{placement.Current, placement.Next} {
		for _, device := range list[:min(len(list), placement.Partition.Policy().CopyCount())] {
			sum += uint64(m.Devices[device].GetSurveyIncarnation())
		}
	}
	return sum
}

// IsCurrent reports whether no event that could have cost placement a copy has followed the start of s.
func (s *Survey) IsCurrent(m *catalog.Map, placement ring.Placement) bool {
	return s.Epoch == placement.Epoch && s.LossSum == ComputeLossSum(m, placement)
}

// SurveyReportKind selects the effect of a SurveyReport.
type SurveyReportKind uint8

// The kinds that a node reports for a partition of which it is a record primary.
const (
	// SurveyFinished is the result of a survey that began under the Epoch, LossSum and Sequence of the report.
	SurveyFinished SurveyReportKind = iota + 1
	// SurveyOfNextListFinished is the result of the verification of a move. It ignores Sequence.
	SurveyOfNextListFinished
	// SurveyCountsChanged replaces only Incomplete and Writer.
	SurveyCountsChanged
	// SurveyRecordsCompared sets only ComparedAt, from rpc.ClusterVersion3.
	SurveyRecordsCompared
)

// The kinds that an administrator reports. They ignore SurveyReport.Survey.
const (
	// SurveyRequested asks for a new survey.
	SurveyRequested SurveyReportKind = iota + 64
	// SurveyRefuted also ends the current evidence, because a copy was found missing or corrupt.
	SurveyRefuted
)

// SurveyReport changes the Survey of one partition. A stale report is ignored.
type SurveyReport struct {
	Kind      SurveyReportKind
	Partition ring.PartitionID
	Survey    Survey
}

// SurveyExchange is the request of ExchangeSurveysMethod.
type SurveyExchange struct {
	Reports []SurveyReport
	Queries []ring.PartitionID
}

// SurveyList is the reply of ExchangeSurveysMethod.
type SurveyList struct{ Surveys []Survey }

// RepairState is what a node knows of the daemons that work for it.
type RepairState struct {
	// SilentRoles holds the roles for which the node's own daemon has stopped polling.
	SilentRoles []string `json:"silent_daemon_roles,omitempty"`
	// UnservedRoles holds those of SilentRoles that no other daemon has taken over.
	UnservedRoles []string `json:"unserved_daemon_roles,omitempty"`
	// InspectedRevision is a catalog revision, or 0. In each partition of which the node is a primary, and whose primaries
	// are up, a checkpoint covers the writes from before the last change of one of its devices up to that revision.
	InspectedRevision    catalog.Revision `json:"inspected_revision"`
	MisplacedObjectCount int64            `json:"misplaced_objects"`
}

// RedundancyStatus sums up the surveys of all partitions.
type RedundancyStatus struct {
	// UnsurveyedPartitionCount counts the partitions without current evidence.
	UnsurveyedPartitionCount int64 `json:"unsurveyed_partitions"`
	// OverduePartitionCount counts the other partitions whose survey is older than twice SurveyInterval.
	OverduePartitionCount int64 `json:"overdue_partitions"`
	MisplacedObjectCount  int64 `json:"misplaced_objects"`
	// IsDegradedCountEstimated means that Statistics.DegradedObjectCount follows from the object counts of the buckets, because
	// repair has found fewer. An earlier release skips it.
	IsDegradedCountEstimated bool `json:"degraded_objects_estimated" msg:",omitempty"`
	// DeviceRevision is at or above the revision of the last change of a node or device.
	DeviceRevision catalog.Revision `json:"device_revision"`
}

// ExchangeSurveys calls ExchangeSurveysMethod.
func (c *Client) ExchangeSurveys(exchange *SurveyExchange) (*SurveyList, error) {
	return callLeader(c, ExchangeSurveysMethod, exchange, queryAttemptTimeout)
}
