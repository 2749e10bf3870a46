# Paced, resumable verification with a fixity report

## Problem

`verify` read the whole cluster at full speed, printed totals, and lost everything when it was interrupted. An archive is asked
about one collection: which versions were read, when, and with what result. At 1.2 billion objects a run takes days.

## Where it runs

| Option | For | Against |
|---|---|---|
| A job in the daemons, with progress in the controllers | Survives the operator's host | A new replicated format, and the report needs a location in the cluster |
| In the command, with a state file (chosen) | No server or wire change; the nodes already do the reading | The operator restarts it |

Only the second was built. Keys come from range scans of the records in every partition of the bucket's policy. The listing index would
skip the empty partitions, but it is derived and may lag, and an object that it lacks is what a fixity check must not miss.

## Pacing

A page of 256 records can be 1.25 TiB, and one key can have 10,000 parts, so a wait per page or per key bounds nothing. The inspector
charges repair's token bucket before each group of blobs of about 16 MiB. One blob is never split, so a 5 GiB PUT is still one burst.

176 objects of 1 MiB on 5 nodes, on a shared 32-core machine with a warm page cache, three alternating runs:

| Rate | Seconds | Expected after the 16 MiB burst |
|---|---|---|
| 32 MiB/s | 5.10, 5.07, 5.06 | 5.0 |
| default, 80 MiB/s | 2.06, 2.07, 2.05 | 2.0 |
| unlimited | 0.12, 0.11, 0.18 | |

The default grows with the device count, because no constant suits both 5 and 1,000 nodes. 16 MiB/s per device is 48 MiB/s of reads
for hot objects: a judgement of what a hard disk can spare, not a measurement. The effect on client latency was not measured.

## Resumption

Counts, cursors and rows advance under one mutex. A save syncs the report, then replaces the state, which holds the report's length.
A resumption truncates to that length, so SIGKILL neither repeats nor drops a row. The state holds a count of started partitions and the cursors of the
unfinished ones, so its size does not grow with the partition count while the cluster is readable. Unsent repair orders are in it too.

## Format

| Option | Outcome |
|---|---|
| CSV | A spreadsheet executes the key `=1+1` and turns `00123` into a number. A leading apostrophe changes the key |
| CSV with percent-encoded keys | Still leaves `-1` and `1e5` to the spreadsheet, and every reader must decode |
| JSON Lines (chosen) | Exact keys. `encoding/json` leaves DEL, C1 controls and bidirectional overrides raw, so a second pass escapes them |

The report does not compute MD5 or the S3 checksum again. That would move every byte to one host and read only one replica or 8 fragments,
whereas the nodes check all copies against digests from the same upload. The manual says so.

## A wrong guess

The first test of a lost version overwrote a 26-byte part in the nodes' files, and `verify` found nothing. The nodes keep blobs of up to 256 bytes in
their index, and answered from there. With a part of 256 KiB the version is reported lost. `verify` reads what a GET would read: it does not bypass
the index's caches or the page cache.
