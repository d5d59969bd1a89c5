# An app's child got the archive's keys

**Found by** a model's reading of the code.

**How it showed.** Any package of an app could find, in its environment, keys that delete the site's backups.

**Cause.** A child had its host's whole environment.

**Fix.** A server with an archive in S3 leaves those variables out.

**Cost.** An app that used the same variables needs its own. A child runs as its host's user, so this stops accidents and not an attack.

**Tests.** `child.TestAChildDoesNotGetWithheldVariables`.
