# Behind the example nginx, ffmpeg lost a segment after every 1,000 requests

**Found by** a model tester, without a fault. A live stream with `-http_persistent 1` lacked the segment of request 1,001, and ffmpeg exited with 0.

**Cause.** By default nginx ends a client's connection after 1,000 requests or an hour. ffmpeg does not parse `Connection: close`, and sends its next upload to the closing socket.

**Fix.** The example raises `keepalive_requests` and `keepalive_time`, and the rules for other balancers say so.

**Cost.** A busy connection can last for a year. A reload of nginx still ends it.

**Test.** `TestLiveStreamOutlastsDefaultRequestLimitOfNginx`. No test covers the hour.
