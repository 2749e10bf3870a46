package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	checkDurability      = "P1 durability"
	checkLinearizability = "P2 linearizability"
	checkWholeBytes      = "P2 whole bytes"
	checkMalformed       = "P4 malformed request"
	checkListing         = "P5 listing"
	checkRefusedWrite    = "P6 refused write"
	checkErrorStatus     = "P6 error status"
	checkRevocation      = "key revocation"
	checkVersioning      = "versioning change"
	checkInconclusive    = "inconclusive"

	searchTimeout = time.Minute
)

// registerModel is the sequential specification of one key. Its state is the digest of the object.
var registerModel = porcupine.Model{
	Init: func() any { return absentDigest },
	Step: func(state, input, _ any) (bool, any) {
		step := input.(*operation)
		isConditionMet := step.RequiredDigest == nil || *step.RequiredDigest == state
		switch {
		case step.isRead():
			return step.Digest == state, state
		case step.Outcome == outcomeConditionFailed:
			return !isConditionMet, state
		case isConditionMet:
			return true, step.Digest
		}
		return step.Outcome == outcomeUnknown, state
	},
}

func checkHistory(recorded *history, listingTimeout time.Duration) *report {
	result := summarizeHistory(recorded)
	for name, operations := range recorded.groupByObject() {
		result.keyCount++
		result.checkResponses(operations)
		if result.checkReadSources(operations) {
			result.checkOrder(name, operations)
		}
	}
	result.checkListings(recorded, listingTimeout)
	if result.acknowledgedWriteCount == 0 {
		result.addViolation(checkInconclusive, objectName{}, "no write succeeded")
	}
	for _, variant := range []string{variantVersioning, variantRevocation} {
		if counts := result.outcomeCounts[variant]; counts != nil && counts[outcomeSuccess] == 0 {
			result.addViolation(checkInconclusive, objectName{}, "no change of variant=%s succeeded", variant)
		}
	}
	return result
}

func (r *report) checkResponses(operations []operation) {
	for _, recorded := range operations {
		switch {
		case recorded.Kind == kindMalformed && recorded.Outcome == outcomeSuccess:
			r.addViolation(checkMalformed, recorded.objectName, "variant=%s succeeded", recorded.Variant)
		case recorded.Kind == kindRevoked && recorded.Outcome == outcomeSuccess:
			r.addViolation(checkRevocation, recorded.objectName, "variant=%s succeeded at endpoint=%s", recorded.Variant, recorded.Endpoint)
		case recorded.Variant == variantVersioning && recorded.Outcome == outcomeSuccess &&
			(recorded.VersionID == "" || recorded.VersionID == "null"):
			r.addViolation(checkVersioning, recorded.objectName, "endpoint=%s returned version_id=%q", recorded.Endpoint, recorded.VersionID)
		case recorded.ErrorCode == "404 NoSuchBucket":
			r.addViolation(checkLinearizability, recorded.objectName, "endpoint=%s returned NoSuchBucket", recorded.Endpoint)
		case strings.HasPrefix(recorded.ErrorCode, "500"):
			r.addViolation(checkErrorStatus, recorded.objectName, "kind=%s expected 503, got %s: %s", recorded.Kind,
				recorded.ErrorCode, recorded.ErrorMessage)
		}
	}
}

// checkReadSources requires each read to return all bytes of one write that was not refused.
func (r *report) checkReadSources(operations []operation) (isValid bool) {
	writes := map[string]operation{}
	for _, write := range operations {
		if !write.isRead() {
			writes[write.Digest] = write
		}
	}
	for _, read := range operations {
		if !read.isRead() || read.Outcome != outcomeSuccess || read.Digest == absentDigest {
			continue
		}
		switch write, isKnown := writes[read.Digest]; {
		case !isKnown:
			r.addViolation(checkWholeBytes, read.objectName, "no write has digest=%s", read.Digest)
		case write.Kind == kindMalformed:
			r.addViolation(checkMalformed, read.objectName, "variant=%s digest=%s is visible", write.Variant, read.Digest)
		case write.Kind == kindRevoked:
			r.addViolation(checkRevocation, read.objectName, "digest=%s is visible", read.Digest)
		case write.Outcome == outcomeRefused || write.Outcome == outcomeConditionFailed:
			r.addViolation(checkRefusedWrite, read.objectName, "digest=%s is visible after outcome=%s %s", read.Digest,
				write.Outcome, write.ErrorCode)
		default:
			continue
		}
		return false
	}
	return true
}

// checkOrder attributes a violation to P1 if only the final reads show it, and otherwise to P2.
func (r *report) checkOrder(name objectName, operations []operation) {
	isFinalRead := func(read operation) bool { return read.Kind == kindFinalGet && read.Outcome == outcomeSuccess }
	if !slices.ContainsFunc(operations, isFinalRead) {
		r.addViolation(checkDurability, name, "no final GET succeeded")
	}
	switch result := searchLinearization(operations); {
	case result == porcupine.Ok:
	case result == porcupine.Unknown:
		r.addViolation(checkInconclusive, name, "the search exceeded timeout=%s", searchTimeout)
	case searchLinearization(slices.DeleteFunc(slices.Clone(operations), isFinalRead)) == porcupine.Ok:
		r.addViolation(checkDurability, name, "a final GET contradicts the acknowledged operations")
	default:
		r.addViolation(checkLinearizability, name, "operation_count=%d has no linearization", len(operations))
	}
}

func searchLinearization(operations []operation) porcupine.CheckResult {
	var steps []porcupine.Operation
	for _, recorded := range operations {
		if recorded.isInvalid() || recorded.Outcome == outcomeRefused || recorded.isRead() && recorded.Outcome != outcomeSuccess {
			continue
		}
		step := porcupine.Operation{Input: &recorded, Call: recorded.StartTime, Return: recorded.EndTime}
		if recorded.Outcome == outcomeUnknown {
			// A write that never takes effect is linearized after all other operations.
			step.Return = math.MaxInt64
		}
		steps = append(steps, step)
	}
	return porcupine.CheckOperationsTimeout(registerModel, steps, searchTimeout)
}

// checkListings compares each listing with the last final GET of each key that precedes it.
func (r *report) checkListings(recorded *history, timeout time.Duration) {
	etags := map[objectName]string{}
	for _, current := range recorded.operations {
		if current.Kind == kindFinalGet && current.Outcome == outcomeSuccess {
			etags[current.objectName] = current.ETag
		}
		if current.Kind != kindListing {
			continue
		}
		elapsed := time.Duration(current.EndTime - current.StartTime)
		summary := fmt.Sprintf("bucket=%s key_count=%d seconds_after_healing=%.1f", current.Bucket, len(current.ListedETags), elapsed.Seconds())
		r.listings = append(r.listings, summary)
		if differences := findListingDifferences(current, etags); len(differences) > 0 || current.Outcome != outcomeSuccess || elapsed > timeout {
			r.addViolation(checkListing, current.objectName, "%s error=%q difference_count=%d examples=%v",
				summary, current.ErrorCode, len(differences), differences[:min(3, len(differences))])
		}
	}
	if len(r.listings) == 0 {
		r.addViolation(checkInconclusive, objectName{}, "the history has no listing")
	}
}
