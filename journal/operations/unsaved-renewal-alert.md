# The certificate alert was silent while the renewed file could not be saved

**Found by** a model tester. On a full filesystem `ringstore_certificate_renewal_due` stayed 0. The PEM file expired, and the gateway could not restart.

**Cause.** The gauge described only the certificate in memory, which a renewal replaces before it writes the file.

**Fix.** A renewal stays due until the file is written, also while that write hangs. The expiry gauge still describes the certificate in use.

**Cost.** None.

**Tests.** `TestRenewalStaysDueUntilTheCertificateIsSaved`.
