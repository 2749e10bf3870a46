# `target set` discarded backlogs without asking, and dropped the CA file

- **Found by** a model tester.
- **Symptom.** `--tenant` replaced the list, which discarded the other tenants' events. After `--webhook URL`, deliveries failed with an x509 error.
- **Cause.** The command had no confirmation. The certificate authority is part of the sealed address, which the command replaces and cannot read.
- **Fix.** Removing a tenant needs the confirmation of `target remove`, and the change fails if it would remove a tenant that was not confirmed.
  Without `--ca-file`, the leading controller copies the earlier authority before it seals the new address. `--ca-file ""` selects the system's.
- **Cost.** Scripts that remove a tenant need `--yes`. A leader of an earlier release still drops the authority.
- **Test.** `TestTargetSetKeepsItsAuthorityAndConfirmsRemovedTenants`.
