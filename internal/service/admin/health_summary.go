package admin

import "fmt"

// Summarize says in one sentence whether the data of the cluster is safe.
func (r *Report) Summarize() string {
	if r.Health == HealthOK && r.FaultTolerance != nil && r.FaultTolerance.HasUnconfirmedObjects {
		return fmt.Sprintf("data survives the loss of any %d nodes, but recent objects are not yet confirmed to survive that of a zone.",
			r.FaultTolerance.NodeCount)
	}
	if r.Health == HealthOK && r.FaultTolerance != nil && len(r.FaultTolerance.RequiredZones)+len(r.FaultTolerance.RequiredSites) > 0 {
		return "every partition is confirmed fully redundant; the layout survives " + r.FaultTolerance.String() + "."
	}
	return [...]string{
		HealthOK:        "data is safe; every partition is confirmed fully redundant.",
		HealthAttention: "no copy is known to be missing, but see the findings.",
		HealthDegraded:  "data is available, but some of it is not confirmed fully redundant.",
		HealthCritical:  "some data may be unavailable or lost.",
	}[r.Health]
}
