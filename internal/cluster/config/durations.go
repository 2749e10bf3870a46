package config

import (
	"cmp"
	"time"
)

const minCertificateLifetime = 3 * time.Second

// parseDuration returns 0 for text that validation refuses.
func parseDuration(text string) time.Duration {
	duration, _ := time.ParseDuration(text)
	return duration
}

func (v *validator) checkDuration(key, text string, minimum time.Duration) {
	duration, err := time.ParseDuration(text)
	v.checkValue(text == "" || err == nil && duration >= minimum, key,
		"%q is not a duration, such as 30s or 720h, of at least %v", text, minimum)
}

// GetCertificateLifetime returns the key certificate_lifetime, or 0 for the default.
func (c *Controller) GetCertificateLifetime() time.Duration {
	return parseDuration(c.CertificateLifetime)
}

// GetShutdownDelay returns the key shutdown_delay or its default, which exceeds the 6 s of HAProxy's default health check.
func (s *S3) GetShutdownDelay() time.Duration { return parseDuration(cmp.Or(s.ShutdownDelay, "10s")) }

// GetShutdownTimeout returns the key shutdown_timeout or its default.
func (s *S3) GetShutdownTimeout() time.Duration {
	return parseDuration(cmp.Or(s.ShutdownTimeout, "1m"))
}
