package pki

import (
	"time"

	"ringstore/internal/base/telemetry"
)

// CollectMetrics adds the state of the certificate to samples.
func (c *Credentials) CollectMetrics(samples telemetry.Samples) {
	samples.AddGauge("certificate_expiry_timestamp_seconds", "Unix time at which the cluster certificate of this process expires.",
		float64(c.ExpiresAt().Unix()))
	samples.AddFlag("certificate_renewal_due", "Whether the cluster certificate of this process is due for renewal.",
		c.IsRenewalDue(time.Now()))
}
