package mutation_test

// statedTermGroups makes commands and errors state what is not true.
var statedTermGroups = []mutationGroup{
	{[]string{"internal/service/admin"}, []mutation{
		{"verdict-counts-single-primaries", "service/admin", "computeStopVerdict", "verdict.SinglePrimaryCount++", ""},
		{"single-primary-counts-down-devices", "service/admin", "lacksSecondPrimary", " && !m.IsDeviceDown(id)", ""},
		{"status-names-single-primaries", "service/admin", "assessPlacements", "lacksSecondPrimary(m, placement, m.IsDeviceDown)", "false"},
	}},
	{[]string{"internal/app/cli"}, []mutation{
		{"can-stop-states-single-primaries", "app/cli", "writeStopVerdict", "verdict.SinglePrimaryCount > 0", "false"},
		{"device-stop-states-single-primaries", "app/cli", "writeDeviceStop", "result.SinglePrimaryCount > 0", "false"},
		{"repeated-purge-omits-new-terms", "app/cli", "isPurgeRepeated", "len(plan.Buckets) > 0", "false"},
		{"repeated-purge-states-earlier-terms", "app/cli", "writePurgePlan", "else if !bucket.PurgeAfter.IsZero()", "else if false"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"survey-of-parts-is-work", "replication/register", "confirmCopies", "len(referenced) > 0", "false"},
		{"revoked-process-is-unavailable", "domain/object", "convertError", "Code: CodeServiceUnavailable", "Code: CodeInternalError"},
	}},
	{[]string{"internal/service/s3"}, []mutation{
		{"append-only-if-match-is-denied", "service/s3", "parseAuthorizedConditions", "u.requester.credential.IsAppendOnly", "false"},
	}},
	{[]string{"test/cluster"}, []mutation{
		{"observer-cannot-verify", "app/cli", "newVerifyCommand", `in.client.RequireAdministrator("read the copies of objects")`, "error(nil)"},
	}},
}

func init() { groups = append(groups, statedTermGroups...) }
