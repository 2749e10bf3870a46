"""Checks SSE-KMS. Takes the URL and root token of Vault, and five S3 endpoints. The last one has no Vault."""

import io
import json
import os
import sys
from collections.abc import Callable
from typing import Any

import boto3
import urllib3
from botocore.client import BaseClient
from botocore.exceptions import ClientError

VAULT_URL, TOKEN, *ENDPOINTS = sys.argv[1:]
BUCKET = "hot"
writer, reader, late_reader, unused_reader, without_vault = (
    boto3.client("s3", endpoint_url=f"http://{address}") for address in ENDPOINTS
)


def call_vault(path: str, method: str = "POST", **parameters: object) -> None:
    # The retries wait for the start of the server.
    retries = urllib3.Retry(total=8, backoff_factor=0.2, status_forcelist=[403, 500, 503], allowed_methods=None)
    response = urllib3.request(
        method, f"{VAULT_URL}/v1/{path}", json=parameters, headers={"X-Vault-Token": TOKEN}, retries=retries
    )
    assert response.status < 300, response.data


def expect_error(expected_code: str, operation: Callable[..., Any], **parameters: object) -> None:
    try:
        operation(Bucket=BUCKET, **parameters)
    except ClientError as error:
        assert error.response["Error"]["Code"] == expected_code and VAULT_URL not in str(error), error
    else:
        raise AssertionError(f"{operation.__name__} succeeded, expected {expected_code}")


def check_object(client: BaseClient, key: str, expected_body: bytes, expected_key_id: str | None) -> None:
    response = client.get_object(Bucket=BUCKET, Key=key)
    assert response["Body"].read() == expected_body, key
    assert response["ServerSideEncryption"] == ("aws:kms" if expected_key_id else "AES256"), response
    assert response.get("SSEKMSKeyId") == expected_key_id, response


def make_arguments(key_id: str) -> dict[str, str]:
    return {"ServerSideEncryption": "aws:kms", "SSEKMSKeyId": key_id}


def make_default(key_id: str) -> dict[str, Any]:
    rule = {"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": key_id}}
    return {"ServerSideEncryptionConfiguration": {"Rules": [rule]}}


tenant_id = int(writer.list_buckets()["Owner"]["ID"])
call_vault("sys/mounts/transit", type="transit")
for name in (f"{tenant_id}-reels", f"{tenant_id}-dailies", f"{tenant_id + 1}-foreign"):
    call_vault(f"transit/keys/tenant-{name}")

master = os.urandom(9 << 20)
assert writer.put_object(Bucket=BUCKET, Key="small", Body=b"small", **make_arguments("reels"))["SSEKMSKeyId"] == "reels"
writer.upload_fileobj(io.BytesIO(master), BUCKET, "master", make_arguments("reels"))
call_vault(f"transit/keys/tenant-{tenant_id}-reels/rotate")
reader.copy_object(Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/master", **make_arguments("dailies"))
check_object(reader, "small", b"small", "reels")
check_object(reader, "master", master, "reels")
check_object(writer, "copy", master, "dailies")

expect_error("KMS.NotFoundException", writer.put_object, Key="small", **make_arguments("foreign"))
expect_error("InvalidArgument", writer.put_object, Key="small", **make_arguments("alias/reels"))
expect_error("KMS.NotFoundException", writer.put_bucket_encryption, **make_default("foreign"))
expect_error("ServiceUnavailable", without_vault.get_object, Key="small")

writer.put_bucket_encryption(Bucket=BUCKET, **make_default("dailies"))
reader.put_object(Bucket=BUCKET, Key="default", Body=b"default")
reader.put_object(Bucket=BUCKET, Key="explicit", Body=b"explicit", ServerSideEncryption="AES256")
check_object(late_reader, "default", b"default", "dailies")
expect_error("NotImplemented", without_vault.put_object, Key="default")

upload = {"Key": "open", "UploadId": reader.create_multipart_upload(Bucket=BUCKET, Key="open")["UploadId"]}
call_vault(f"transit/keys/tenant-{tenant_id}-dailies/config", deletion_allowed=True)
call_vault(f"transit/keys/tenant-{tenant_id}-dailies", method="DELETE")
call_vault(f"transit/keys/tenant-{tenant_id}-dailies")
expect_error("SlowDown", reader.put_object, Key="default")
expect_error("KMS.InvalidStateException", reader.upload_part, PartNumber=1, **upload)
reader.put_object(Bucket=BUCKET, Key="default", Body=b"recreated")
check_object(late_reader, "default", b"recreated", "dailies")

condition = {"StringNotEquals": {"s3:x-amz-server-side-encryption-aws-kms-key-id": "reels"}}
statement = {
    "Effect": "Deny",
    "Principal": "*",
    "Action": "s3:PutObject",
    "Resource": f"arn:aws:s3:::{BUCKET}/*",
    "Condition": condition,
}
writer.put_bucket_policy(Bucket=BUCKET, Policy=json.dumps({"Statement": statement}))
expect_error("AccessDenied", writer.put_object, Key="small", **make_arguments("dailies"))
writer.upload_fileobj(io.BytesIO(master), BUCKET, "allowed", make_arguments("reels"))

call_vault("sys/seal")
check_object(reader, "small", b"small", "reels")
check_object(unused_reader, "explicit", b"explicit", None)
expect_error("ServiceUnavailable", unused_reader.get_object, Key="small")
expect_error("SlowDown", unused_reader.put_object, Key="small", **make_arguments("reels"))
assert unused_reader.head_object(Bucket=BUCKET, Key="small")["SSEKMSKeyId"] == "reels"
