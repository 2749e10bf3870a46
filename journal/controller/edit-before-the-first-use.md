# An unused machine ignored an edit of `controllers`

A model tester found this on the unchanged binary of 98c747e1. A spare administrator's machine dialled only removed controllers, also after its
configuration was corrected.

## Cause

A join stored the list without the configuration that it had written, so the first run took the edited one for that.

## Fix

A join or `credentials` that writes the configuration also stores its list.

## Cost

None.

## Test

`TestDirectoryKeepsTheNewestSetUnlessTheConfigurationIsEdited`.
