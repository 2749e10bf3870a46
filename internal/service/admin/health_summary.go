package admin

// Summary says in one sentence whether the data of a cluster with this health is safe.
func (h Health) Summary() string {
	return [...]string{
		HealthOK:        "data is safe; every partition is confirmed fully redundant.",
		HealthAttention: "no copy is known to be missing, but see the findings.",
		HealthDegraded:  "data is available, but some of it is not confirmed fully redundant.",
		HealthCritical:  "some data may be unavailable or lost.",
	}[h]
}
