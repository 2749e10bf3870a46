# A running console kept an expired certificate

**Found by:** a model tester.

**How it showed.** Once a console had outlived its first certificate and a controller restarted, its overview and its pause of removals failed with `tls: expired certificate`.

**Cause.** `admin.Client` loaded its credentials twice, and renewed only the copy with which it calls the nodes.

**Fix.** Both endpoints share one copy. It costs nothing.

**Test.** The renewal case of `TestBinary`.
