package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const maxPrintedViolations = 5

// errorSummary counts the well-formed requests that failed with one error code.
type errorSummary struct {
	count               int
	firstTime, lastTime int64
}

type report struct {
	operationCount, keyCount, acknowledgedWriteCount int
	outcomeCounts                                    map[string]map[outcome]int
	errors                                           map[string]errorSummary
	listings                                         []string
	// violations holds the messages of each failed check.
	violations map[string][]string
}

func summarizeHistory(recorded *history) *report {
	result := &report{
		operationCount: len(recorded.operations),
		outcomeCounts:  map[string]map[outcome]int{},
		errors:         map[string]errorSummary{},
		violations:     map[string][]string{},
	}
	for _, current := range recorded.operations {
		label := string(current.Kind)
		if current.RequiredDigest != nil {
			label = "conditional-" + label
		}
		if current.Kind == kindChange {
			label = current.Variant
		}
		if result.outcomeCounts[label] == nil {
			result.outcomeCounts[label] = map[outcome]int{}
		}
		result.outcomeCounts[label][current.Outcome]++
		if current.Outcome == outcomeSuccess && slices.Contains([]operationKind{kindPut, kindMultipart, kindDelete}, current.Kind) {
			result.acknowledgedWriteCount++
		}
		if current.ErrorCode != "" && !current.isInvalid() && current.Kind != kindChange {
			summary := result.errors[current.ErrorCode]
			summary.count++
			if summary.count == 1 {
				summary.firstTime = current.EndTime
			}
			summary.lastTime = current.EndTime
			result.errors[current.ErrorCode] = summary
		}
	}
	return result
}

func (r *report) addViolation(check string, name objectName, format string, arguments ...any) {
	r.violations[check] = append(r.violations[check], name.Bucket+"/"+name.Key+": "+fmt.Sprintf(format, arguments...))
}

func formatTimestamp(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.TimeOnly)
}

func (r *report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "operation_count=%d key_count=%d acknowledged_write_count=%d failed_check_count=%d\n",
		r.operationCount, r.keyCount, r.acknowledgedWriteCount, len(r.violations))
	for _, label := range slices.Sorted(maps.Keys(r.outcomeCounts)) {
		fmt.Fprintf(&text, "  outcomes %s %s\n", label, strings.TrimPrefix(fmt.Sprint(r.outcomeCounts[label]), "map"))
	}
	for _, code := range slices.Sorted(maps.Keys(r.errors)) {
		summary := r.errors[code]
		fmt.Fprintf(&text, "  error %q count=%d %s-%s\n", code, summary.count, formatTimestamp(summary.firstTime),
			formatTimestamp(summary.lastTime))
	}
	for _, listing := range r.listings {
		fmt.Fprintf(&text, "  listing %s\n", listing)
	}
	for _, check := range slices.Sorted(maps.Keys(r.violations)) {
		messages := r.violations[check]
		fmt.Fprintf(&text, "  FAILED %s count=%d\n    %s\n", check, len(messages),
			strings.Join(messages[:min(len(messages), maxPrintedViolations)], "\n    "))
	}
	return text.String()
}
