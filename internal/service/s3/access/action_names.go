package access

import (
	"fmt"
	"slices"
	"strings"
)

// The action names that a policy may use, in lowercase.
var (
	// enforcedActions authorize requests.
	enforcedActions = splitNames(`
		AbortMultipartUpload BypassGovernanceRetention CreateBucket DeleteBucket DeleteBucketPolicy
		DeleteObject DeleteObjectTagging DeleteObjectVersion DeleteObjectVersionTagging
		GetBucketAcl GetBucketCORS GetBucketLocation GetBucketObjectLockConfiguration GetBucketOwnershipControls GetBucketPolicy
		GetBucketPolicyStatus GetBucketPublicAccessBlock GetBucketTagging GetBucketUsage GetBucketVersioning GetLifecycleConfiguration
		GetAccelerateConfiguration GetBucketLogging GetBucketNotification GetBucketRequestPayment GetBucketWebsite
		GetEncryptionConfiguration GetReplicationConfiguration
		GetObject GetObjectAcl GetObjectLegalHold GetObjectRetention GetObjectTagging GetObjectVersion GetObjectVersionAcl GetObjectVersionTagging
		ListAllMyBuckets ListBucket ListBucketMultipartUploads ListBucketVersions ListMultipartUploadParts
		PutBucketAcl PutBucketCORS PutBucketLogging PutBucketObjectLockConfiguration PutBucketOwnershipControls PutBucketPolicy
		PutBucketPublicAccessBlock PutBucketTagging PutBucketVersioning PutEncryptionConfiguration PutLifecycleConfiguration
		PutObject PutObjectAcl PutObjectLegalHold PutObjectRetention PutObjectTagging PutObjectVersionAcl PutObjectVersionTagging
		PutReplicationConfiguration ReplicateDelete ReplicateObject ReplicateTags`)

	// unimplementedActions belong to operations of Amazon S3 that are refused for everyone, so a Deny of one holds.
	unimplementedActions = splitNames(`
		DeleteBucketWebsite GetAnalyticsConfiguration GetIntelligentTieringConfiguration GetInventoryConfiguration GetMetricsConfiguration
		GetObjectTorrent GetObjectVersionForReplication GetObjectVersionTorrent
		PutBucketNotification PutBucketRequestPayment PutBucketWebsite
		PutAccelerateConfiguration PutAnalyticsConfiguration PutIntelligentTieringConfiguration
		PutInventoryConfiguration PutMetricsConfiguration
		InitiateReplication ObjectOwnerOverrideToBucketOwner RestoreObject`)

	// impliedActions are never evaluated, because GetObject or GetObjectVersion authorizes their operation.
	impliedActions = splitNames(`GetObjectAttributes GetObjectVersionAttributes`)

	// bucketPolicyActions omits the actions that name no existing bucket, which no bucket policy governs.
	bucketPolicyActions = slices.DeleteFunc(slices.Concat(enforcedActions, unimplementedActions, impliedActions), func(name string) bool {
		return name == "createbucket" || name == "listallmybuckets"
	})
	// otherObjectActions are the actions on an object whose names do not say so.
	otherObjectActions = splitNames(`
		AbortMultipartUpload BypassGovernanceRetention ListMultipartUploadParts InitiateReplication ReplicateDelete ReplicateTags`)
)

func splitNames(text string) []string { return strings.Fields(strings.ToLower(text)) }

// isObjectAction reports whether the resource of the action with the lowercase name is an object, and not a bucket.
func isObjectAction(name string) bool {
	return strings.Contains(name, "object") && !strings.Contains(name, "objectlock") || slices.Contains(otherObjectActions, name)
}

// checkActionPattern refuses a pattern that matches no action, and a denial that would have no effect.
func checkActionPattern(pattern string, isDenied bool) error {
	lowercase := strings.ToLower(pattern)
	isMatch := func(name string) bool { return MatchWildcard(lowercase, name) }
	switch {
	case slices.ContainsFunc(enforcedActions, isMatch), slices.ContainsFunc(unimplementedActions, isMatch):
		return nil
	case !slices.ContainsFunc(impliedActions, isMatch):
		return fmt.Errorf("action=%.128q matches no known action", "s3:"+pattern)
	case isDenied:
		return fmt.Errorf("action=%.128q cannot be denied on its own; deny s3:GetObject and s3:GetObjectVersion", "s3:"+pattern)
	}
	return nil
}
