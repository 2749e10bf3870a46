package controlapi

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file traffic_messages.go -io=false -tests=false
//msgp:vartuple Traffic TenantTraffic KeyUse
//msgp:limit arrays:1048576 maps:64

// The methods of rpc.GateTrafficAccounting.
var (
	ReportTrafficMethod = rpc.NewMethod[TrafficReport, rpc.Empty](rpc.ControllerMethods+96, "control.report_traffic",
		rpc.RoleNode|rpc.RoleGateway)
	GetTrafficMethod  = rpc.NewMethod[TrafficQuery, TrafficTotals](rpc.ControllerMethods+97, "control.get_traffic", rpc.OperatorRoles)
	ListKeyUsesMethod = rpc.NewMethod[KeyUseQuery, KeyUseList](rpc.ControllerMethods+98, "control.list_key_uses", rpc.OperatorRoles)
)

// Day is the number of UTC days since 1970-01-01.
type Day int64

const secondsPerDay = 24 * 60 * 60

// GetDay returns the day that contains moment.
func GetDay(moment time.Time) Day { return Day(moment.Unix() / secondsPerDay) }

// String returns the form 2006-01-02.
func (d Day) String() string { return time.Unix(int64(d)*secondsPerDay, 0).UTC().Format(time.DateOnly) }

// Traffic counts finished S3 requests and the bytes of their bodies.
type Traffic struct {
	ReadCount     int64 `json:"read_requests"`
	WriteCount    int64 `json:"write_requests"`
	DeleteCount   int64 `json:"delete_requests"`
	ListCount     int64 `json:"list_requests"`
	OtherCount    int64 `json:"other_requests"`
	ReceivedBytes int64 `json:"received_bytes"`
	SentBytes     int64 `json:"sent_bytes"`
}

// Add returns the sum of t and other.
func (t Traffic) Add(other Traffic) Traffic {
	return Traffic{
		t.ReadCount + other.ReadCount, t.WriteCount + other.WriteCount, t.DeleteCount + other.DeleteCount, t.ListCount + other.ListCount,
		t.OtherCount + other.OtherCount, t.ReceivedBytes + other.ReceivedBytes, t.SentBytes + other.SentBytes,
	}
}

// TenantTraffic is the Traffic for which one tenant pays.
type TenantTraffic struct {
	Tenant  catalog.TenantID
	Traffic Traffic
}

// KeyUse is the latest authenticated request of an access key.
type KeyUse struct {
	ID string
	// UsedAt is in Unix seconds, rounded down to a minute.
	UsedAt int64
}

// TrafficReport holds what one gateway process has counted since its previous report. The process repeats a report unchanged until
// it is acknowledged, and only then sends the next.
type TrafficReport struct {
	// Reporter is random for each process.
	Reporter uint64
	// Sequence rises with each report of Reporter, and is at least its reference time in Unix milliseconds.
	Sequence int64
	Day      Day
	Tenants  []TenantTraffic
	Keys     []KeyUse
}

// TrafficQuery selects the days from FirstDay through LastDay.
type TrafficQuery struct{ FirstDay, LastDay Day }

// TrafficTotals holds the tenants that had traffic, in order of ID. Its encoding also stores one day in the controllers' state.
type TrafficTotals struct {
	Tenants []TenantTraffic
	// OldestDay is the first day that the controllers hold, or 0.
	OldestDay Day `msg:",omitempty"`
}

// KeyUseQuery selects the keys of Tenant, or all if it is 0.
type KeyUseQuery struct{ Tenant catalog.TenantID }

// KeyUseList holds the keys that have been used, in any order.
type KeyUseList struct{ Keys []KeyUse }

// ReportTraffic returns nil once report is committed. It may be repeated.
func (c *Client) ReportTraffic(report *TrafficReport) error {
	_, err := callLeader(c, ReportTrafficMethod, report, queryAttemptTimeout)
	return err
}

// GetTraffic sums the reports that were committed before the call.
func (c *Client) GetTraffic(query TrafficQuery) (*TrafficTotals, error) {
	return callLeader(c, GetTrafficMethod, &query, changeAttemptTimeout)
}

// ListKeyUses returns the last use of the keys of tenant, or of all keys if it is 0.
func (c *Client) ListKeyUses(tenant catalog.TenantID) (*KeyUseList, error) {
	return callLeader(c, ListKeyUsesMethod, &KeyUseQuery{tenant}, changeAttemptTimeout)
}
