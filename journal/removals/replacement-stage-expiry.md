# Certificates expired during stage 1 of an authority replacement

**Found.** By a model tester, on real processes with `certificate_lifetime = "30s"`. A node that restarted into stage 1 exited, no token could be created, and PUTs got `SlowDown`.

**Cause.** Stage 1 kept the holder's certificate, and controllers renew nothing during a replacement.

**Fix.** If a certificate has under 30 days left, `replace-authority` signs stage 1 for a year with the authority of the administrator's configuration.
Without that authority it refuses the file.

**Rejected.** Always requiring the old key: the command would need it with the default lifetime too.

**Cost.** With a short lifetime, the command needs `authority.pem`.

**Test.** `TestNoReplacementStageHasShortLivedCertificate`.
