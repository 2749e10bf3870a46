package s3xml

// LoggingShape is the document of PutBucketLogging.
var LoggingShape = makeStructure(makeOptional("LoggingEnabled", makeStructure(
	makeRequired("TargetBucket", tokenShape), makeRequired("TargetPrefix", textShape),
	makeOptional("TargetGrants", makeStructure(makeList("Grant", grantShape, 0, unlimitedCount))),
	makeOptional("TargetObjectKeyFormat", &Shape{isChoice: true, members: []member{
		makeOptional("SimplePrefix", makeStructure()),
		makeOptional("PartitionedPrefix", makeStructure(makeOptional("PartitionDateSource", tokenShape))),
	}}),
)))
