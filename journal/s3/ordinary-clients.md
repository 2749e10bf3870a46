# Serving ordinary clients

## Which unknown fields to refuse

Every unlisted parameter and `x-amz-*` header got 501, which broke Terraform, `?v=4.0.3` on a font, and SDKs that repeat `x-amz-acl` on parts.

| Option | Result |
|---|---|
| Extend the lists of each operation | Rejected: an application's own parameters cannot be listed. |
| Ignore all but a list of known features | Rejected as it stands: `DELETE /bucket?futureFeature` would delete the bucket, and `?versionid=X` the current version. |
| The same, but a write also refuses a parameter without a value and a selector in another letter case | Chosen. |

Ignored fields are removed from the request. Otherwise `GET /private?prefix=public/` satisfies an `Allow` of `s3:*` with a condition on `s3:prefix`.

A wrong guess: echoing the transition header was thought to be all that Terraform needs. With it, `tofu apply` still polled until it was
stopped after 170 s, because the provider sends `<Prefix></Prefix>` and waits for a read that equals its request. Rules now record an empty prefix,
an `And` of one condition and an explicit `false`. The apply then took 55 s.

## A checksum that only the completion names

Parts of an upload without an algorithm had no CRC to combine. Accepting the value unchecked drops a check that the client asked for, and
reading the object again takes minutes. So such parts get all three CRCs. Their cost was not measured; they run beside MD5, which bounds an upload.
The manifest omits them.

## Long copies

| Option | Result |
|---|---|
| 200 and whitespace at once | Rejected: every copy would lose its error status and its version ID header. |
| Interim 1xx responses | Not built. They keep the headers, but clients and proxies differ in how they treat them, and a timeout for the response headers still fires. |
| 200 and whitespace after 20 s | Chosen. Only slow copies lose the version ID header, because the commit assigns the ID. |

With a starved gateway, boto3 with its default 60 s read timeout finished a cold copy of 5 GiB after 112 s.

## Slow downloads

A socket becomes writable when a third of its send buffer, up to 4 MiB, is free. So completed writes hide any reader below about 40 KB/s.
Acknowledged bytes show more, but a receiver reopens its window in steps of 64 KiB or more: four minutes at the minimum rate. A check of each
30 s would still cut such a client off. So acknowledged bytes earn time. The credit ends at 256 KiB, or 16 minutes: more would
serve larger receive buffers, but a paused player holds its reservation for as long.

## Reservations

All large transfers reserved 24 MiB. From the windows in package blob, a hot download holds 3 MiB, a cold one 24, a hot upload 14 and a cold one 34.
Each now reserves its own bound, so one tenant's large cold uploads per gateway fall from 64 to 46 while hot downloads rise to 512.

## An upload that cannot fit

Freeing a failed upload quickly was not enough. A PUT of 4.9 GiB filled devices of 2 GiB for a moment, and 5 of another tenant's 18,000 requests got 503.
Each extent now states how much follows, and a device refuses it unless that fits in 7/8 of its free space. The same run then had no error, also
without a declared size. A check at the gateway was rejected, because it has no current figure of the free space. Uploads that fit one by one
can still fill a device together; quotas govern that.
