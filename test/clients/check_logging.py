"""Turns logging on for a bucket with boto3, and reads the delivered lines."""

import json
import re
import sys
import time

import boto3

DELIVERY_TIMEOUT_SECONDS = 180
FIELD_PATTERN = re.compile(r'\[[^]]*\]|"[^"]*"|\S+')
SOURCE, TARGET, PREFIX = "boto3-source", "boto3-logs", "access/"

client = boto3.client("s3", endpoint_url=sys.argv[1])


def read_lines() -> list[list[str]]:
    lines = []
    for entry in client.list_objects_v2(Bucket=TARGET).get("Contents", []):
        assert re.fullmatch(rf"{PREFIX}\d+/[^/]+/{SOURCE}/\d{{4}}/\d\d/\d\d/[\d-]{{11}}00-00-00-\w+", entry["Key"]), (
            entry
        )
        content = client.get_object(Bucket=TARGET, Key=entry["Key"])["Body"].read().decode("ascii")
        lines += [FIELD_PATTERN.findall(line) for line in content.splitlines()]
    return lines


for bucket in (SOURCE, TARGET):
    client.create_bucket(Bucket=bucket)
owner = client.get_bucket_acl(Bucket=SOURCE)["Owner"]["ID"]
statement = {
    "Effect": "Allow",
    "Principal": {"Service": "logging.s3.amazonaws.com"},
    "Action": "s3:PutObject",
    "Resource": f"arn:aws:s3:::{TARGET}/{PREFIX}*",
    "Condition": {"ArnLike": {"aws:SourceArn": f"arn:aws:s3:::{SOURCE}"}, "StringEquals": {"aws:SourceAccount": owner}},
}
client.put_bucket_policy(Bucket=TARGET, Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]}))
key_format = {"PartitionedPrefix": {"PartitionDateSource": "EventTime"}}
configuration = {"TargetBucket": TARGET, "TargetPrefix": PREFIX, "TargetObjectKeyFormat": key_format}
client.put_bucket_logging(Bucket=SOURCE, BucketLoggingStatus={"LoggingEnabled": configuration})
assert client.get_bucket_logging(Bucket=SOURCE)["LoggingEnabled"] == configuration

responses = {
    "REST.PUT.OBJECT": client.put_object(Bucket=SOURCE, Key="reel 1", Body=b"content"),
    "REST.HEAD.OBJECT": client.head_object(Bucket=SOURCE, Key="reel 1"),
}
expected = {
    (owner, SOURCE, response["ResponseMetadata"]["RequestId"], operation, "reel%201", "200", "7")
    for operation, response in responses.items()
}
deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
while not expected <= {tuple(line[index] for index in (0, 1, 5, 6, 7, 9, 12)) for line in read_lines()}:
    assert time.monotonic() < deadline, (expected, read_lines())
    time.sleep(1)
assert {len(line) for line in read_lines()} == {26}

client.put_bucket_logging(Bucket=SOURCE, BucketLoggingStatus={})
assert "LoggingEnabled" not in client.get_bucket_logging(Bucket=SOURCE)
