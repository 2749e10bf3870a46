# The console's data and sessions

The alternatives below were reasoned about, not built. Measured costs are in `docs/monitoring.md`.

## Where request rates come from

The console must work with only the administrator's file.

| Option | Assessment |
|---|---|
| Query Prometheus | Needs a second system before the first chart. |
| Scrape `metrics_address` | The address is optional and is not in the catalog. |
| Add counts to heartbeats | Costs every cluster 108 counters per node and second, and the charts stop when the controllers do. |
| Ask each node over RPC (chosen) | One call per node every 2 s, only while a console runs. The charts continued with all three controllers killed. |

Gateway processes accept no calls, so they forward increases to a node. The counts are read from the Prometheus
histograms, so a request is counted once.

## Sessions

A `SameSite` cookie is the usual choice, but cookies ignore ports. The S3 gateway on the same host serves tenants' HTML,
which is then same-site with the console. A bearer token in `sessionStorage` is bound to the origin. The cost is one login
per tab. A link with the permanent token would stay in the terminal's scrollback and reach the browser's process arguments,
so the link carries a single-use code.

## Access log

The log drops lines and does not block: a full log disk must not stop the object store. At 100,000 lines/s one mutex
around one buffer costs 0.14 cores with the writes, so it is not sharded. Keys are percent-encoded because JSON escapes
protect only the file: `jq -r .key` would print a newline or a terminal escape again.

## What running it changed

- Any refused removal seemed worth an alert. A rebalance of under a minute caused 92 refusals in 75 ring epochs in one
  run, and 24 in 98 in another, one of each injected. The alert therefore requires a stable ring.
- The daemons' metrics had a label `job`, which Prometheus renames to `exported_job`. It is now `job_name`, and a test
  refuses `job` and `instance`.
- A screenshot showed an error rate of 0 as a red line along the axis. A series that is always 0 is no longer drawn.
