package jobs

import (
	"slices"

	"ringstore/internal/cluster/budget"
	"ringstore/internal/transport/rpc"
)

// CollectionJobs follow the writes of clients. The packages that implement them have constants for these names.
var CollectionJobs = []Name{"retirements", "garbage", "trash", "records", "parts", "anchors", "log", "object-counts"}

// SelectClass returns the class of the budget from which the job takes its time.
func (n Name) SelectClass() rpc.Class {
	if slices.Contains(CollectionJobs, n) {
		return budget.Collection
	}
	return budget.Maintenance
}
