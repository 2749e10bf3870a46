package cli

import (
	"fmt"
	"strconv"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

func listDroppedBuckets(in *invocation) error {
	buckets, err := in.client.ListDroppedBuckets(in.Context())
	if err != nil {
		return err
	}
	return printList(in.Command, "buckets", buckets, "ID\tPOLICY\tONE OF ITS KEYS", func(bucket admin.DroppedBucket) []any {
		return []any{bucket.ID, bucket.Policy, strconv.Quote(bucket.Key)}
	})
}

func recoverBucket(in *invocation) error {
	id, err := strconv.ParseUint(in.arguments[0], 10, 64)
	if err != nil {
		return newUsageError("id=%q is no ID from `ringstore bucket dropped`", in.arguments[0])
	}
	recovery, err := in.client.PlanBucketRecovery(in.Context(), catalog.BucketID(id), in.arguments[1], in.arguments[2])
	if err != nil {
		return err
	}
	return in.applyChange(controlapi.AdminChange{RecoverBucket: recovery}, fmt.Sprintf(
		"Recovered. Set the Object Lock, policy and other configuration of %s, and then run `ringstore controller confirm %[1]s`.", recovery.Name))
}
