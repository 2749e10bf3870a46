"""Checks boto3 with its default settings against one gateway.

Usage: check_boto3.py ENDPOINT CERTIFICATE BUCKET/PREFIX INPUT_DIRECTORY OUTPUT_DIRECTORY
"""

import base64
import hashlib
import os
import sys
from pathlib import Path

import boto3
import urllib3
from botocore.client import BaseClient

OPAQUE_KEYS = ["a//b", "/a", "a/", ".", "a/../b", "dir1", "dir1/entry", "a b+c;d"]


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{name}={actual!r}, expected {expected!r}")


def transfer_files(client: BaseClient, bucket: str, prefix: str, input_directory: Path, output_directory: Path) -> None:
    for path in input_directory.rglob("*"):
        if path.is_file():
            client.upload_file(str(path), bucket, f"{prefix}/original/{path.relative_to(input_directory)}")
    paginator = client.get_paginator("list_objects_v2")
    pages = paginator.paginate(Bucket=bucket, Prefix=f"{prefix}/original/", PaginationConfig={"PageSize": 2})
    for key in pages.search("Contents[].Key"):
        name = key.removeprefix(f"{prefix}/original/")
        client.copy({"Bucket": bucket, "Key": key}, bucket, f"{prefix}/copy/{name}")
        (output_directory / name).parent.mkdir(parents=True, exist_ok=True)
        client.download_file(bucket, f"{prefix}/copy/{name}", str(output_directory / name))


def check_opaque_keys(client: BaseClient, bucket: str, prefix: str) -> None:
    keys = sorted(prefix + name for name in OPAQUE_KEYS)
    for key in keys:
        client.put_object(Bucket=bucket, Key=key, Body=key.encode())
    for key in keys:
        check_equal("body", client.get_object(Bucket=bucket, Key=key)["Body"].read(), key.encode())
        # boto3 verifies any checksum in the response against the partial body.
        ranged = client.get_object(Bucket=bucket, Key=key, Range="bytes=1-2")
        check_equal("range", ranged["Body"].read(), key.encode()[1:3])
    for list_objects in (client.list_objects, client.list_objects_v2):
        check_equal("keys", [entry["Key"] for entry in list_objects(Bucket=bucket, Prefix=prefix)["Contents"]], keys)
    client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
    check_equal("key_count", client.list_objects_v2(Bucket=bucket, Prefix=prefix)["KeyCount"], 0)


def check_presigned_requests(client: BaseClient, bucket: str, key: str, http: urllib3.PoolManager) -> None:
    """In us-east-1, boto3 signs URLs and forms with Signature Version 2."""
    put_url = client.generate_presigned_url("put_object", {"Bucket": bucket, "Key": key})
    get_url = client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key})
    check_equal("put_status", http.request("PUT", put_url, body=b"presigned").status, 200)
    check_equal("body", http.request("GET", get_url).data, b"presigned")
    check_equal("unsigned_status", http.request("GET", get_url.partition("?")[0]).status, 403)
    copy_headers = {"x-amz-copy-source": f"{bucket}/other"}
    check_equal("copy_status", http.request("PUT", put_url, headers=copy_headers).status, 403)
    form = client.generate_presigned_post(bucket, key)
    fields = {**form["fields"], "file": ("form.txt", b"form")}
    check_equal("post_status", http.request("POST", form["url"], fields=fields).status, 204)
    check_equal("body", http.request("GET", get_url).data, b"form")


def check_customer_key(client: BaseClient, bucket: str, key: str, http: urllib3.PoolManager) -> None:
    """Posts a form with an SSE-C key, changes the key by a copy, and reads a range."""
    first_key, second_key, content = os.urandom(32), os.urandom(32), os.urandom(3 << 20)
    fields = {
        "x-amz-server-side-encryption-customer-algorithm": "AES256",
        "x-amz-server-side-encryption-customer-key": base64.b64encode(first_key).decode(),
        "x-amz-server-side-encryption-customer-key-md5": base64.b64encode(hashlib.md5(first_key).digest()).decode(),
    }
    form = client.generate_presigned_post(bucket, key, fields, [{name: value} for name, value in fields.items()])
    response = http.request("POST", form["url"], fields={**form["fields"], "file": ("form.bin", content)})
    check_equal("post_status", response.status, 204)
    target = {"Bucket": bucket, "Key": key, "SSECustomerAlgorithm": "AES256", "SSECustomerKey": second_key}
    client.copy_object(
        **target,
        CopySource={"Bucket": bucket, "Key": key},
        CopySourceSSECustomerAlgorithm="AES256",
        CopySourceSSECustomerKey=first_key,
    )
    check_equal("is_body_equal", client.get_object(**target)["Body"].read() == content, True)
    check_equal("range", client.get_object(**target, Range="bytes=65530-65540")["Body"].read(), content[65530:65541])


def main() -> None:
    endpoint, certificate_path, path, input_directory, output_directory = sys.argv[1:]
    bucket, prefix = path.split("/")
    client = boto3.client("s3", endpoint_url=endpoint, verify=certificate_path)
    transfer_files(client, bucket, prefix, Path(input_directory), Path(output_directory))
    check_opaque_keys(client, bucket, f"{prefix}/opaque/")
    http = urllib3.PoolManager(ca_certs=certificate_path)
    check_presigned_requests(client, bucket, f"{prefix}/a b+é", http)
    if endpoint.startswith("https:"):
        check_customer_key(client, bucket, f"{prefix}/encrypted", http)


if __name__ == "__main__":
    main()
