package admin

// Summary says in one sentence whether the data of a cluster with this health is safe.
func (h Health) Summary() string {
	return [...]string{
		HealthOK:        "data is safe; no node reports a missing copy.",
		HealthAttention: "no node reports a missing copy, but the cluster needs an operator.",
		HealthDegraded:  "data is available, but some of it is short of full redundancy.",
		HealthCritical:  "some data may be unavailable or lost.",
	}[h]
}
