# Credentials issued without tokens ignored `certificate_lifetime`

**Found.** By a model: `node add` and `replace-authority` always issued certificates for a year.

**Cause.** They sign on the administrator's machine, which lacks the controllers' configuration.

**Fix.** `node add`, `cluster init` and `credentials` use the lifetime of the administrator's certificate, which the controllers renew.

**Cost.** Such files must be installed within that lifetime. A changed lifetime reaches them only after the next renewal.

**Rejected.** The same for `replace-authority`. Nothing is renewed during its first two rolling restarts, so a short lifetime could expire the whole cluster.

**Test.** `TestIssuerUsesCertificateLifetimeOfCluster`.
