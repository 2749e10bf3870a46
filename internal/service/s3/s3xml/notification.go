package s3xml

import "ringstore/internal/domain/event"

// NotificationShape is the document of PutBucketNotificationConfiguration.
var NotificationShape = makeStructure(
	makeNotificationRules("Queue"), makeNotificationRules("Topic"), makeNotificationRules("CloudFunction"),
	makeOptional("EventBridgeConfiguration", textShape),
)

func makeNotificationRules(destination string) member {
	filterRule := makeStructure(makeRequired("Name", tokenShape), makeRequired("Value", textShape))
	return makeList(destination+"Configuration", makeStructure(
		makeOptional("Id", textShape), makeRequired(destination, tokenShape), makeList("Event", tokenShape, 1, unlimitedCount),
		makeOptional("Filter", makeStructure(makeOptional("S3Key", makeStructure(makeList("FilterRule", filterRule, 0, unlimitedCount))))),
	), 0, event.MaxRuleCount)
}
