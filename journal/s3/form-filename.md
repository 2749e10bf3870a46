# The filename variable of forms was unbounded and incomplete

A model tester crashed a node with unsigned forms whose key expanded to 21 MB, and found that other fields kept `${filename}` and that a Windows path
stayed in the key.

**Cause.** Only the key was expanded, before its length was checked, and an unread error response retained it.

**Fix.** Every field is expanded with the text after the last slash or backslash. The size is computed first, and limited to 32 KiB in all.

**Cost.** A form policy sees the expanded fields.

**Test.** `TestGateway/form-filename`.
