package access

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/transport/rpc"
)

const expectedDateFormat = "an ISO 8601 date such as 2030-03-04, a time with its time zone such as 2030-03-04T12:00:00Z, or Unix time in seconds"

// parseRequestDate returns the Unix seconds of a condition key's value. A release below cluster version 6 reads policies with it.
func parseRequestDate(text string) (int64, error) {
	for _, layout := range [...]string{time.RFC3339, time.DateOnly} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed.Unix(), nil
		}
	}
	return strconv.ParseInt(text, 10, 64)
}

// parsePolicyDate adds the other W3C profiles of ISO 8601, which Amazon documents, and their unambiguous variants.
func parsePolicyDate(text string) (int64, error) {
	if seconds, err := parseRequestDate(text); err == nil {
		return seconds, nil
	}
	layouts := []string{"2006-01"}
	for _, dateTime := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04", "20060102T150405", "20060102T1504"} {
		layouts = append(layouts, dateTime+"Z07:00", dateTime+"Z0700", dateTime+"Z07")
	}
	normalized := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range layouts {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			return parsed.Unix(), nil
		}
	}
	return 0, strconv.ErrSyntax
}

// checkDate takes a text that parsePolicyDate accepts.
func checkDate(text string, clusterVersion rpc.ClusterVersion) error {
	// These have the digit count of a year, a compact date, a compact time or Unix milliseconds.
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil && (seconds >= 1e3 && seconds < 1e8 || seconds >= 1e11) {
		return fmt.Errorf("value=%.64q is ambiguous, because as Unix time it is in the year %d: expected %s",
			text, time.Unix(seconds, 0).UTC().Year(), expectedDateFormat)
	}
	if _, err := parseRequestDate(text); err != nil && !clusterVersion.Permits(rpc.GateVersion6) {
		return fmt.Errorf("value=%.64q requires cluster version 6: expected %s", text, expectedDateFormat)
	}
	return nil
}

// ValidateDates refuses a date that is ambiguous, or that a gateway of clusterVersion may not be able to parse. It is for new
// policies only, so that a stored one keeps its meaning.
func (p *Policy) ValidateDates(clusterVersion rpc.ClusterVersion) error {
	for index := range p.statements {
		for _, c := range p.statements[index].conditions {
			for _, text := range c.dates {
				if err := checkDate(text, clusterVersion); err != nil {
					return fmt.Errorf("statement_index=%d: condition key=%q: %w", index, c.key.Name, err)
				}
			}
		}
	}
	return nil
}

// ValidateDates is Policy.ValidateDates.
func (p *SessionPolicy) ValidateDates(clusterVersion rpc.ClusterVersion) error {
	return p.policy.ValidateDates(clusterVersion)
}
