"""Imports buckets of a real MinIO, and compares all that S3 reveals of both sides.

Usage: check_import.py MINIO_URL MINIO_ACCESS_KEY MINIO_SECRET_KEY RINGSTORE_URL RINGSTORE_BINARY HISTORY_LENGTH
AWS_* holds the credentials of ringstore, and RINGSTORE_CONFIG the file of its administrator.
"""

import datetime
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
import botocore.config
from botocore.exceptions import ClientError

# boto3 has no types.
Client = Any
Document = dict[str, Any]
# The elements are the key, the version ID, IsLatest, LastModified, the ETag and the size.
Entry = tuple[Any, ...]

SOURCE_URL, SOURCE_ACCESS_KEY, SOURCE_SECRET_KEY, TARGET_URL, BINARY, HISTORY_LENGTH = sys.argv[1:]
CONFIG = botocore.config.Config(request_checksum_calculation="when_required", max_pool_connections=16)
SOURCE = boto3.client(
    "s3",
    endpoint_url=SOURCE_URL,
    aws_access_key_id=SOURCE_ACCESS_KEY,
    aws_secret_access_key=SOURCE_SECRET_KEY,
    config=CONFIG,
)
TARGET = boto3.client("s3", endpoint_url=TARGET_URL, config=CONFIG)
PART_SIZE = 5 << 20
LOCK_END_TIMEOUT_SECONDS = 20
COMPARED_PREFIXES = ("ETag", "LastModified", "Content", "CacheControl", "Expires", "Metadata", "ObjectLock")


def run_command(
    *arguments: str, expected_code: int = 0, secret_key: str = SOURCE_SECRET_KEY, stdin: str = ""
) -> Document:
    environment = os.environ | {"AWS_ACCESS_KEY_ID": SOURCE_ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": secret_key}
    result = subprocess.run(
        [BINARY, *arguments, "--json"], env=environment, input=stdin, capture_output=True, text=True, check=False
    )
    assert result.returncode == expected_code, (arguments, result)
    return dict(json.loads(result.stdout))


def run_import(bucket: str, *flags: str, expected_code: int = 0, secret_key: str = SOURCE_SECRET_KEY) -> Document:
    return run_command(
        "import",
        bucket,
        "--source-endpoint",
        SOURCE_URL,
        "--source-bucket",
        bucket,
        "--wait",
        *flags,
        expected_code=expected_code,
        secret_key=secret_key,
    )


def check_counts(result: Document, **expected: int) -> None:
    counts = result["report"]["counts"]
    actual = {
        name: count
        for name, count in counts.items()
        if count and name not in ("keys", "transferred_bytes", "unchanged")
    }
    assert actual == expected, result


def list_versions(client: Client, bucket: str) -> dict[str, list[Entry]]:
    """Small pages also exercise the markers."""
    listed: dict[str, list[Entry]] = {"Versions": [], "DeleteMarkers": []}
    for page in client.get_paginator("list_object_versions").paginate(Bucket=bucket, PaginationConfig={"PageSize": 97}):
        for kind, entries in listed.items():
            fields = ("Key", "VersionId", "IsLatest", "LastModified", "ETag", "Size")
            entries.extend(tuple(entry.get(field) for field in fields) for entry in page.get(kind, []))
    return listed


def describe_version(client: Client, bucket: str, entry: Entry) -> object:
    selector = {"Bucket": bucket, "Key": entry[0], "VersionId": entry[1]}
    response = client.get_object(**selector, ChecksumMode="ENABLED")
    assert client is SOURCE or response["ServerSideEncryption"] == "AES256", response
    tags = {tag["Key"]: tag["Value"] for tag in client.get_object_tagging(**selector)["TagSet"]}
    first_part_size = client.head_object(**selector, PartNumber=1)["ContentLength"] if "-" in entry[4] else None
    # ringstore adds a CRC64NVME, and this MinIO states no checksum type.
    prefixes = (*COMPARED_PREFIXES, "ChecksumCRC32", "ChecksumSHA")
    response["Metadata"] = {name.lower(): value for name, value in response["Metadata"].items()}
    fields = {name: value for name, value in response.items() if name.startswith(prefixes)}
    return (
        fields,
        tags,
        first_part_size,
        hash(response["Body"].read()),
    )


def compare_buckets(bucket: str) -> int:
    expected, actual = list_versions(SOURCE, bucket), list_versions(TARGET, bucket)
    for kind in expected:
        assert sorted(expected[kind], key=lambda entry: entry[0]) == actual[kind], set(expected[kind]) ^ set(
            actual[kind]
        )

    def compare_version(entry: Entry) -> None:
        descriptions = [describe_version(client, bucket, entry) for client in (SOURCE, TARGET)]
        assert descriptions[0] == descriptions[1], (entry, descriptions)

    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                compare_version,
                [entry for index, entry in enumerate(expected["Versions"]) if entry[0] != "long" or index % 50 == 0],
            )
        )
    return len(expected["Versions"]) + len(expected["DeleteMarkers"])


def upload_parts(bucket: str, key: str, sizes: dict[int, int], **options: object) -> None:
    upload = {
        "Bucket": bucket,
        "Key": key,
        "UploadId": SOURCE.create_multipart_upload(Bucket=bucket, Key=key, **options)["UploadId"],
    }
    algorithm = {name: value for name, value in options.items() if name == "ChecksumAlgorithm"}
    parts = []
    for number, size in sizes.items():
        response = SOURCE.upload_part(**upload, PartNumber=number, Body=os.urandom(size), **algorithm)
        parts.append(
            {"PartNumber": number}
            | {name: value for name, value in response.items() if name.startswith(("ETag", "Checksum"))}
        )
    SOURCE.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def get_error_code(operation: Callable[..., object], **arguments: object) -> str:
    try:
        operation(**arguments)
    except ClientError as error:
        return str(error.response["Error"]["Code"])
    return ""


def check_history() -> None:
    bucket = "history"
    for client in (SOURCE, TARGET):
        client.create_bucket(Bucket=bucket)
    SOURCE.put_object(Bucket=bucket, Key="mixed", Body=b"null version")
    SOURCE.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    for index in range(40):
        SOURCE.put_object(Bucket=bucket, Key="mixed", Body=b"%d" % index, Tagging=f"index={index}&b=c d")
        if index % 3 == 0:
            SOURCE.delete_object(Bucket=bucket, Key="mixed")
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                lambda index: SOURCE.put_object(Bucket=bucket, Key=f"many/{index}", Body=b"%d" % index), range(300)
            )
        )
    for index in range(int(HISTORY_LENGTH)):
        SOURCE.put_object(Bucket=bucket, Key="long", Body=b"%d" % index)
    for key in ("a b+c%20&<d>", "ü/日本", "directory/", "empty"):
        SOURCE.put_object(Bucket=bucket, Key=key, Body=b"")
    SOURCE.put_object(
        Bucket=bucket,
        Key="headers",
        Body=os.urandom(3 << 20),
        ContentType="video/mp4",
        ContentEncoding="gzip",
        CacheControl="no-cache",
        ContentDisposition="inline",
        ContentLanguage="de",
        Expires=datetime.datetime(2040, 1, 1),
        Metadata={"Camera": "A 7", "reel": "3"},
    )
    for algorithm in ("CRC32", "SHA1", "SHA256"):
        SOURCE.put_object(Bucket=bucket, Key="checksum", Body=os.urandom(100), ChecksumAlgorithm=algorithm)
    upload_parts(bucket, "parts", {1: PART_SIZE + 1, 2: PART_SIZE + 77, 3: 5}, Metadata={"a": "b"}, Tagging="a=b")
    upload_parts(bucket, "parts", {1: PART_SIZE, 2: 9}, ChecksumAlgorithm="SHA256")
    upload_parts(bucket, "parts", {1: PART_SIZE, 2: 9}, ChecksumAlgorithm="CRC32")
    upload_parts(bucket, "parts", {1: 1000})
    assert "SignatureDoesNotMatch" in run_import(bucket, expected_code=1, secret_key="incorrect")["error"]
    result = run_import(bucket)
    check_counts(result, imported=compare_buckets(bucket))
    check_counts(run_import(bucket, "--verify"))

    deleted = [entry for entry in list_versions(TARGET, bucket)["Versions"] if entry[0] in ("mixed", "many/7")]
    TARGET.delete_objects(
        Bucket=bucket, Delete={"Objects": [{"Key": entry[0], "VersionId": entry[1]} for entry in deleted]}
    )
    assert get_error_code(TARGET.get_object, Bucket=bucket, Key="many/7", VersionId=deleted[0][1]) == "NoSuchVersion"
    SOURCE.put_object(Bucket=bucket, Key="many/8", Body=b"changed")
    SOURCE.delete_object(Bucket=bucket, Key="many/9")
    SOURCE.put_object_tagging(Bucket=bucket, Key="headers", Tagging={"TagSet": [{"Key": "state", "Value": "final"}]})
    SOURCE.delete_object(
        Bucket=bucket, Key="empty", VersionId=SOURCE.head_object(Bucket=bucket, Key="empty")["VersionId"]
    )
    check_counts(
        run_import(bucket, "--verify", expected_code=1),
        missing=2,
        different=1,
        deleted_here=len(deleted),
        absent_at_source=1,
    )
    check_counts(
        run_import(bucket, expected_code=1), imported=2, updated=1, deleted_here=len(deleted), absent_at_source=1
    )
    check_counts(run_import(bucket, "--accept-differences"), deleted_here=len(deleted), absent_at_source=1)
    assert TARGET.get_object(Bucket=bucket, Key="many/8")["Body"].read() == b"changed"
    for key in ("many/7", "many/9", "mixed"):
        assert get_error_code(TARGET.get_object, Bucket=bucket, Key=key) == "NoSuchKey"


def check_locks() -> None:
    bucket = "locked"
    SOURCE.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    TARGET.create_bucket(Bucket=bucket)
    now = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
    locks: dict[str, Document] = {
        "compliance": {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": now + datetime.timedelta(days=9)},
        "ended": {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": now + datetime.timedelta(seconds=2)},
        "hold": {"ObjectLockLegalHoldStatus": "ON"},
        "later": {},
    }
    for key, options in locks.items():
        SOURCE.put_object(Bucket=bucket, Key=key, Body=b"contents", ChecksumAlgorithm="CRC32", **options)
    time.sleep(2)
    check_counts(run_import(bucket), imported=4)
    SOURCE.put_object_legal_hold(Bucket=bucket, Key="later", LegalHold={"Status": "ON"})
    check_counts(run_import(bucket), updated=1)
    compare_buckets(bucket)
    version_ids = {key: version_id for key, version_id, *_ in list_versions(TARGET, bucket)["Versions"]}

    def delete_version(key: str) -> str:
        return get_error_code(TARGET.delete_object, Bucket=bucket, Key=key, VersionId=version_ids[key])

    # A retention ends by cluster time, which a node receives only with each poll of the controllers.
    deadline = time.monotonic() + LOCK_END_TIMEOUT_SECONDS
    while (code := delete_version("ended")) == "AccessDenied" and time.monotonic() < deadline:
        time.sleep(0.2)
    codes = {"ended": code} | {key: delete_version(key) for key in locks if key != "ended"}
    expected = dict.fromkeys(locks, "AccessDenied") | {"ended": ""}
    assert codes == expected, f"the error codes of DELETE by key are {codes}, expected {expected}"


def check_cut_over() -> None:
    bucket = "plain"
    for client in (SOURCE, TARGET):
        client.create_bucket(Bucket=bucket)
    for key in ("deleted", "overwritten", "replaced", "unchanged"):
        SOURCE.put_object(Bucket=bucket, Key=key, Body=b"first")
    # MinIO does not reveal the sizes of parts whose numbers have gaps.
    upload_parts(bucket, "gaps", {2: PART_SIZE, 5: PART_SIZE + 3, 9: 10})
    run_import(bucket)
    assert list_versions(SOURCE, bucket) == list_versions(TARGET, bucket)
    assert (
        SOURCE.get_object(Bucket=bucket, Key="gaps")["Body"].read()
        == TARGET.get_object(Bucket=bucket, Key="gaps")["Body"].read()
    )
    for key in ("deleted", "overwritten", "replaced"):
        SOURCE.put_object(Bucket=bucket, Key=key, Body=b"second")
    for key in ("deleted", "unchanged"):
        TARGET.delete_object(Bucket=bucket, Key=key)
    TARGET.put_object(Bucket=bucket, Key="overwritten", Body=b"local")
    # Two clocks cannot order the source's second PUT of "deleted" and the target's DELETE, so that is a conflict too.
    check_counts(run_import(bucket, expected_code=1), imported=1, deleted_here=1, conflicting=2)
    for key in ("deleted", "unchanged"):
        assert get_error_code(TARGET.get_object, Bucket=bucket, Key=key) == "NoSuchKey"
    assert [TARGET.get_object(Bucket=bucket, Key=key)["Body"].read() for key in ("overwritten", "replaced")] == [
        b"local",
        b"second",
    ]
    rules = [{"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}]
    TARGET.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})
    assert len(TARGET.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"]) == 1
    assert "Expiration" not in TARGET.head_object(Bucket=bucket, Key="replaced")
    assert "--accept-differences" in run_command("imports", "finish", bucket, "--yes", expected_code=1)["error"]
    assert "Expiration" not in TARGET.head_object(Bucket=bucket, Key="replaced")
    run_command("imports", "finish", bucket, "--yes", "--accept-differences")
    assert "Expiration" in TARGET.head_object(Bucket=bucket, Key="replaced")
    assert "has ended" in run_import(bucket, expected_code=1)["error"]


def check_existing_credentials() -> None:
    tenant = run_command("tenant", "list")["tenants"][0]["name"]
    creation = ("key", "create", tenant, "--access-key", SOURCE_ACCESS_KEY, "--secret-file", "/dev/stdin")
    assert "secret_key" not in run_command(*creation, stdin=SOURCE_SECRET_KEY + "\n")
    client = boto3.client(
        "s3", endpoint_url=TARGET_URL, aws_access_key_id=SOURCE_ACCESS_KEY, aws_secret_access_key=SOURCE_SECRET_KEY
    )
    client.head_bucket(Bucket="plain")
    run_command("key", "revoke", SOURCE_ACCESS_KEY)
    assert "was revoked" in run_command(*creation, stdin=SOURCE_SECRET_KEY, expected_code=1)["error"]


check_history()
check_locks()
check_cut_over()
check_existing_credentials()
